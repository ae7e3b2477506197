#include "base/digest.hpp"

#include <sodium.h>

#include <algorithm>

#include "base/check.hpp"

// This inline function of Highway's depends on the list of instruction sets, and src/sum has
// another list. Where it is not inlined, the linker would keep one copy for both.
#define GetIndex GetIndexForDigests  // NOLINT(readability-identifier-naming)

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/digest.cpp"
#include <hwy/foreach_target.h>
// This comes after foreach_target.h, which compiles this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace lc::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kUnitWords = kDigestUnitBytes / sizeof(uint64_t);
constexpr size_t kAheadBytes = 2560;
// x^128 in the field, whose elements are polynomials over GF(2) with bit i for x^i.
constexpr uint64_t kX128 = 0x87;

// Where wider vectors have no carry-less product, cutting them up costs more than they save.
using Words = hn::CappedTag<uint64_t, HWY_TARGET <= HWY_AVX3_DL ? 8 : 2>;
using Vector = hn::Vec<Words>;
using TwoWords = std::array<uint64_t, 2>;

#if HWY_TARGET == HWY_SCALAR

using Element = __uint128_t;

Element element_of(const TwoWords& words) { return Element{words[1]} << 64 | words[0]; }
TwoWords words_of(Element a) { return {static_cast<uint64_t>(a), static_cast<uint64_t>(a >> 64)}; }

// By integer products of every fifth bit, whose carries end in the gaps between those.
Element product(uint64_t a, uint64_t b) {
  constexpr uint64_t kFifths = 0x1084210842108421;
  constexpr Element kWideFifths = Element{kFifths} << 65 | kFifths;
  Element all = 0;
#pragma GCC unroll 5
  for (int k = 0; k < 5; ++k) {
    Element column = 0;
#pragma GCC unroll 5
    for (int i = 0; i < 5; ++i)
      column ^= Element{a & kFifths << i} * (b & kFifths << (5 + k - i) % 5);
    all |= column & kWideFifths << k;
  }
  return all;
}

Element low_product(Element a, Element b) { return product(a, b); }
Element high_product(Element a, Element b) { return product(a >> 64, b >> 64); }
Element swapped(Element a) { return a << 64 | a >> 64; }
Element shifted_up(Element a) { return a << 64; }

Element no_products(Words) { return 0; }
Element products_of(Vector a, Vector b) { return product(a.raw, b.raw); }
Element sum_of(Words, Element products) { return products; }

#else

using Pair = hn::FixedTag<uint64_t, 2>;
using Element = hn::Vec<Pair>;

Element element_of(const TwoWords& words) { return hn::LoadU(Pair(), words.data()); }
TwoWords words_of(Element a) {
  TwoWords words;
  hn::StoreU(a, Pair(), words.data());
  return words;
}

Element low_product(Element a, Element b) { return hn::CLMulLower(a, b); }
Element high_product(Element a, Element b) { return hn::CLMulUpper(a, b); }
Element swapped(Element a) { return hn::Shuffle01(a); }
Element shifted_up(Element a) { return hn::ShiftLeftBytes<8>(Pair(), a); }

// Products are several elements, side by side.
template <typename Tag>
hn::Vec<Tag> no_products(Tag words) {
  return hn::Zero(words);
}
Vector products_of(Vector a, Vector b) { return hn::CLMulLower(a, b) ^ hn::CLMulUpper(a, b); }

#if HWY_TARGET == HWY_AVX2
// Zen 3 and Alder Lake have that product for 256 bits, but Highway knows of it only with AVX-512.
using WideWords = hn::Full256<uint64_t>;

hn::Vec<WideWords> products_of(hn::Vec<WideWords> a, hn::Vec<WideWords> b) {
  hn::Vec<WideWords> low{};
  hn::Vec<WideWords> high{};
  asm("vpclmulqdq $0x00, %2, %1, %0" : "=x"(low.raw) : "x"(a.raw), "x"(b.raw));
  asm("vpclmulqdq $0x11, %2, %1, %0" : "=x"(high.raw) : "x"(a.raw), "x"(b.raw));
  return low ^ high;
}
#endif

template <typename Tag>
Element sum_of(Tag, hn::Vec<Tag> products) {
  if constexpr (hn::MaxLanes(Tag()) > 2) {
    const hn::Half<Tag> half;
    return sum_of(half, hn::LowerHalf(half, products) ^ hn::UpperHalf(half, products));
  } else {
    return products;
  }
}

#endif

HWY_INLINE Element times_x64(Element a) {
  return shifted_up(a) ^ high_product(a, element_of({kX128, kX128}));
}

HWY_INLINE Element times_point(Element a, const DigestKey& key) {
  const Element b = element_of(key.point);
  const Element middle = low_product(a, swapped(b)) ^ high_product(a, swapped(b));
  return low_product(a, b) ^ times_x64(middle ^ times_x64(high_product(a, b)));
}

enum class Copy : uint8_t { kNone, kThroughCache, kToMemory };

template <Copy kCopy, typename Tag>
HWY_INLINE void store(hn::Vec<Tag> vector, Tag words, uint64_t* to) {
  kCopy == Copy::kToMemory ? hn::Stream(vector, words, to) : hn::StoreU(vector, words, to);
}

template <Copy kCopy, typename Tag, typename Products>
HWY_INLINE void add_unit(Tag words, const std::byte* from, std::byte* to, const uint64_t* masks,
                         Products& products) {
  const auto* const in = reinterpret_cast<const uint64_t*>(from);
  constexpr size_t kLanes = hn::MaxLanes(words);
  constexpr size_t kVectors = kUnitWords / kLanes;
  hn::Vec<Tag> unit[kVectors];
  HWY_UNROLL(16)
  for (size_t v = 0; v < kVectors; ++v) unit[v] = hn::LoadU(words, in + v * kLanes);
  if constexpr (kCopy != Copy::kNone) {
    // Or the compiler might load them again for the products, after somebody has written there.
    asm volatile("" : : : "memory");
    HWY_UNROLL(16)
    for (size_t v = 0; v < kVectors; ++v)
      store<kCopy>(unit[v], words, reinterpret_cast<uint64_t*>(to) + v * kLanes);
  }
  HWY_UNROLL(16)
  for (size_t v = 0, w = kVectors / 2; w < kVectors; ++v, ++w) {
    products ^= products_of(unit[v] ^ hn::LoadU(words, masks + v * kLanes),
                            unit[w] ^ hn::LoadU(words, masks + w * kLanes));
  }
}

// `units` are whole.
template <Copy kCopy, typename Tag>
HWY_INLINE void pass_with(Tag words, const DigestKey& key, Digester::State& state, ByteView units,
                          std::byte* to) {
  Element value = element_of(state.value);
  for (size_t at = 0; at < units.size();) {
    const size_t in_stretch = (state.bytes + at) % kDigestStretchBytes;
    if (in_stretch == 0 && state.bytes + at > 0) value = times_point(value, key);
    const size_t end = std::min(units.size(), at + kDigestStretchBytes - in_stretch);
    const uint64_t* masks = &key.masks[in_stretch / sizeof(uint64_t)];
    auto products = no_products(words);
    for (; at < end; at += kDigestUnitBytes, masks += kUnitWords) {
      if (at + kAheadBytes < units.size()) {
        prefetch_far(units.data() + at + kAheadBytes);
        prefetch_far(units.data() + at + kAheadBytes + kCacheLineBytes);
        if (kCopy == Copy::kThroughCache)
          prefetch_for_writing(to + at + kAheadBytes, kDigestUnitBytes);
      }
      add_unit<kCopy>(words, units.data() + at, kCopy == Copy::kNone ? nullptr : to + at, masks,
                      products);
    }
    value ^= sum_of(words, products);
  }
  state = {words_of(value), state.bytes + units.size()};
}

template <Copy kCopy>
HWY_INLINE void pass(const DigestKey& key, Digester::State& state, ByteView units, std::byte* to) {
#if HWY_TARGET == HWY_AVX2
  if (__builtin_cpu_supports("vpclmulqdq"))
    return pass_with<kCopy>(WideWords(), key, state, units, to);
#endif
  pass_with<kCopy>(Words(), key, state, units, to);
}

}  // namespace

void add_units(const DigestKey& key, Digester::State& state, ByteView units) {
  pass<Copy::kNone>(key, state, units, nullptr);
}

void copy_units(const DigestKey& key, Digester::State& state, ByteView units, std::byte* to,
                CachePath cache_path) {
  const bool aligned = reinterpret_cast<uintptr_t>(to) % kCacheLineBytes == 0;
  if (bypasses_cache(cache_path) && aligned) return pass<Copy::kToMemory>(key, state, units, to);
  pass<Copy::kThroughCache>(key, state, units, to);
}

void join_part(const DigestKey& key, Digester::State& state, const DigestPart& part) {
  const uint64_t end = state.bytes + part.bytes;
  Element value = element_of(state.value);
  for (uint64_t at = round_up(state.bytes, kDigestStretchBytes); at > 0 && at < end;
       at += kDigestStretchBytes)
    value = times_point(value, key);
  value ^= element_of(part.value);
  state = {words_of(value), end};
}

}  // namespace lc::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace lc {
namespace {

ByteView whole_units(ByteView bytes) {
  return bytes.first(bytes.size() - bytes.size() % kDigestUnitBytes);
}

}  // namespace

HWY_EXPORT(add_units);
HWY_EXPORT(copy_units);
HWY_EXPORT(join_part);

DigestKey::DigestKey(ByteView seed) {
  LC_CHECK(seed.size() == crypto_stream_chacha20_KEYBYTES);
  std::array<unsigned char, crypto_stream_chacha20_NONCEBYTES> nonce{};
  const auto fill = [&](auto& part) {
    crypto_stream_chacha20(reinterpret_cast<unsigned char*>(part.data()), sizeof part, nonce.data(),
                           reinterpret_cast<const unsigned char*>(seed.data()));
    ++nonce[0];
  };
  fill(masks);
  fill(point);
  fill(finish);
}

void Digester::add(ByteView bytes) {
  LC_CHECK(bytes.empty() || state_.bytes % kDigestUnitBytes == 0);
  const ByteView units = whole_units(bytes);
  if (!units.empty()) HWY_DYNAMIC_DISPATCH(add_units)(*key_, state_, units);
  const ByteView rest = bytes.subspan(units.size());
  if (rest.empty()) return;
  std::array<std::byte, kDigestUnitBytes> padded{};
  copy_bytes(rest, padded.data());
  HWY_DYNAMIC_DISPATCH(add_units)(*key_, state_, padded);
  state_.bytes -= padded.size() - rest.size();
}

void Digester::copy(ByteView from, std::byte* to, CachePath cache_path) {
  LC_CHECK(from.empty() || state_.bytes % kDigestUnitBytes == 0);
  const ByteView units = whole_units(from);
  const ByteView rest = from.subspan(units.size());
  HWY_DYNAMIC_DISPATCH(copy_units)(*key_, state_, units, to, cache_path);
  if (!rest.empty()) add({to + units.size(), copy_bytes(rest, to + units.size())});
}

DigestPart Digester::part_of(const DigestKey& key, ByteView bytes, uint64_t offset) {
  const uint64_t first = round_up(offset, kDigestUnitBytes);
  const ByteView units = whole_units(bytes.subspan(std::min(first - offset, bytes.size())));
  Digester digester(key);
  digester.state_.bytes = first;
  digester.add(units);
  return {digester.state_.value, units.size(), offset};
}

void Digester::join(const DigestPart& part) {
  LC_CHECK((state_.bytes - round_up(part.offset, kDigestUnitBytes)) % kDigestStretchBytes == 0);
  HWY_DYNAMIC_DISPATCH(join_part)(*key_, state_, part);
}

Checksum Digester::finish() const {
  static_assert(sizeof(Checksum) == crypto_shorthash_siphash24_BYTES &&
                sizeof key_->finish == crypto_shorthash_siphash24_KEYBYTES);
  Checksum digest;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&digest),
                             reinterpret_cast<const unsigned char*>(&state_), sizeof state_,
                             key_->finish.data());
  return digest;
}

Checksum digest_of(const DigestKey& key, ByteView bytes) {
  Digester digester(key);
  digester.add(bytes);
  return digester.finish();
}

Checksum copy_and_digest(const DigestKey& key, ByteView from, std::byte* to, CachePath cache_path) {
  Digester digester(key);
  digester.copy(from, to, cache_path);
  const Checksum digest = digester.finish();
  finish_stores(cache_path);
  return digest;
}

}  // namespace lc
#endif
