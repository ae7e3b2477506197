#include "mpi/digit_slots.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "base/hash.hpp"
#include "sum/unaligned.hpp"

namespace lc::mpi {

namespace {

using Bits = unsigned __int128;

constexpr int kDigitBits = 32;
constexpr int kDigitsOfANumber = 5;

// Both infinities together stand for NaN.
constexpr uint16_t kPlusInfinity = 1;
constexpr uint16_t kMinusInfinity = 2;
constexpr uint16_t kNan = kPlusInfinity | kMinusInfinity;
constexpr uint16_t kPlusSign = 4;

struct Header {
  uint32_t seal;  // Zero in a spoilt slot.
  uint16_t digits;
  uint16_t seen;  // Which of the above some term had.
};

// Has room for the sum of 2^20 ranks.
struct Digit {
  uint64_t place : 11;
  int64_t value : 53;
};

constexpr Bits power_of_two(int exponent) { return Bits{1} << exponent; }

// Laid out as in IEEE 754's interchange formats, which imply the leading bit.
struct Number {
  bool negative;
  int exponent;  // Biased.
  Bits fraction;
};

int infinite_exponent(FloatFormat format) { return (1 << format.exponent_bits) - 1; }
int exponent_shift(FloatFormat format) {
  return format.fraction_bits + (format.stores_leading_bit ? 1 : 0);
}

Number load_number(FloatFormat format, const std::byte* from) {
  Bits bits = 0;
  std::memcpy(&bits, from, format.bytes);
  const Bits top = bits >> exponent_shift(format);
  return {(top >> format.exponent_bits & 1) != 0, static_cast<int>(top & infinite_exponent(format)),
          bits % power_of_two(format.fraction_bits)};
}

void store_number(FloatFormat format, const Number& number, std::byte* to) {
  const Bits top = (number.negative ? power_of_two(format.exponent_bits) : 0) | number.exponent;
  Bits bits = top << exponent_shift(format) | number.fraction;
  if (format.stores_leading_bit && number.exponent != 0) bits |= power_of_two(format.fraction_bits);
  std::memcpy(to, &bits, format.bytes);
}

// By ascending place. False if the slot cannot hold as many as it says.
bool append_digits(ByteView slot, std::vector<Digit>& digits) {
  const size_t count = sum::load<Header>(slot.data()).digits;
  if (sizeof(Header) + count * sizeof(Digit) > slot.size()) return false;
  for (size_t i = 0; i < count; ++i) digits.push_back(sum::load<Digit>(&slot[sizeof(Header)], i));
  return true;
}

// The sum of some digits, as a sign and the bits of a magnitude.
class Total {
 public:
  explicit Total(const std::vector<Digit>& digits) {
    if (digits.empty()) return;
    int last_place = first_place_ = digits.front().place;
    for (const Digit digit : digits) {
      first_place_ = std::min<int>(first_place_, digit.place);
      last_place = std::max<int>(last_place, digit.place);
    }
    words_.resize(last_place - first_place_ + 2);
    for (const Digit digit : digits) words_[digit.place - first_place_] += digit.value;
    negative_ = carry_through() < 0;
    if (!negative_) return;
    for (int64_t& word : words_) word = -word;
    carry_through();
  }

  // Nothing if it is zero.
  std::optional<Number> rounded_to(FloatFormat format) const {
    const auto lowest = std::ranges::find_if(words_, std::identity());
    if (lowest == words_.end()) return std::nullopt;
    const int bottom = (first_place_ + (lowest - words_.begin())) * kDigitBits +
                       std::countr_zero<uint64_t>(*lowest);
    int top = (first_place_ + std::ssize(words_)) * kDigitBits - 1;
    while (bit(top) == 0) --top;
    const int dropped = std::max(top - format.fraction_bits, 0);
    Bits kept = 0;
    for (int at = top; at >= dropped; --at) kept = kept << 1 | bit(at);
    if (bit(dropped - 1) != 0 && (bottom < dropped - 1 || kept % 2 != 0)) ++kept;
    // The leading bit, and a carry out of it, each add one to the exponent.
    const int exponent = dropped + static_cast<int>(kept >> format.fraction_bits);
    if (exponent >= infinite_exponent(format))
      return Number{negative_, infinite_exponent(format), 0};
    return Number{negative_, exponent, kept % power_of_two(format.fraction_bits)};
  }

 private:
  int64_t carry_through() {
    int64_t carry = 0;
    for (int64_t& word : words_) {
      carry += word;
      word = static_cast<uint32_t>(carry);
      carry >>= kDigitBits;
    }
    return carry;
  }

  int bit(int at) const {
    at -= first_place_ * kDigitBits;
    return at < 0 ? 0 : words_[at / kDigitBits] >> at % kDigitBits & 1;
  }

  int first_place_ = 0;
  std::vector<int64_t> words_;
  bool negative_ = false;
};

}  // namespace

Exponents exponents_of(FloatFormat format, ByteView numbers) {
  Exponents found;
  for (size_t at = 0; at < numbers.size(); at += format.bytes) {
    const auto [negative, exponent, fraction] = load_number(format, &numbers[at]);
    if (exponent == infinite_exponent(format) || (exponent == 0 && fraction == 0)) continue;
    found = {std::max(found.negated_least, -exponent), std::max(found.greatest, exponent)};
  }
  return found;
}

DigitSlots::DigitSlots(FloatFormat format, uint64_t count, int ranks,
                       std::optional<Exponents> exponents)
    : format_(format), count_(count) {
  const int spread = exponents ? std::max(exponents->greatest + exponents->negated_least, 0)
                               : infinite_exponent(format);
  const int digits =
      std::min(ranks * kDigitsOfANumber, (spread + format.fraction_bits) / kDigitBits + 2);
  bytes_each_ = sizeof(Header) + digits * sizeof(Digit);
}

uint32_t DigitSlots::seal_of(uint64_t index) const {
  return mix(mix(mix(format_.fraction_bits) + count_) + index) | 1;
}

void DigitSlots::fill(uint64_t index, const std::byte* in, std::byte* slot) const {
  const auto [negative, exponent, fraction] = load_number(format_, in + index * format_.bytes);
  Header header{seal_of(index), 0, negative ? uint16_t{0} : kPlusSign};
  if (exponent == infinite_exponent(format_)) {
    header.seen = negative ? kMinusInfinity : kPlusInfinity;
    if (fraction != 0) header.seen = kNan;
    return sum::store(header, slot);
  }
  Bits rest = exponent == 0 ? fraction : fraction | power_of_two(format_.fraction_bits);
  const int lowest_bit = std::max(exponent - 1, 0);
  int shift = lowest_bit % kDigitBits;
  for (uint64_t place = lowest_bit / kDigitBits; rest != 0; ++place, shift = 0) {
    const int64_t value = static_cast<uint32_t>(rest << shift);
    sum::store(Digit{place, negative ? -value : value},
               slot + sizeof(Header) + header.digits++ * sizeof(Digit));
    rest >>= kDigitBits - shift;
  }
  sum::store(header, slot);
}

void DigitSlots::add(ByteView term, std::span<std::byte> sum) {
  const auto added = sum::load<Header>(term.data());
  const auto before = sum::load<Header>(sum.data());
  std::vector<Digit> digits;
  digits.reserve(added.digits + before.digits);
  const bool alike =
      added.seal == before.seal && append_digits(term, digits) && append_digits(sum, digits);
  sum::store(Header{}, sum.data());
  if (!alike) return;
  std::ranges::sort(digits, {}, [](Digit one) { return +one.place; });
  Header header{before.seal, 0, static_cast<uint16_t>(added.seen | before.seen)};
  for (size_t i = 0; i < digits.size(); ++i) {
    Digit digit = digits[i];
    if (i + 1 < digits.size() && digits[i + 1].place == digit.place)
      digit.value += digits[++i].value;
    const size_t at = sizeof(Header) + header.digits++ * sizeof(Digit);
    if (at + sizeof(Digit) > sum.size()) return;
    sum::store(digit, &sum[at]);
  }
  sum::store(header, sum.data());
}

bool DigitSlots::round(uint64_t index, const std::byte* slot, uint64_t offset,
                       std::span<std::byte> out) const {
  const uint64_t begin = index * format_.bytes;
  if (begin < offset || begin >= offset + out.size()) return true;
  const auto header = sum::load<Header>(slot);
  std::vector<Digit> digits;
  if (header.seal != seal_of(index) || !append_digits({slot, bytes_each_}, digits)) return false;
  const Number zero{(header.seen & kPlusSign) == 0, 0, 0};
  Number total = Total(digits).rounded_to(format_).value_or(zero);
  if (const int special = header.seen & kNan; special != 0) {
    total = {special == kMinusInfinity, infinite_exponent(format_),
             special == kNan ? power_of_two(format_.fraction_bits - 1) : 0};
  }
  store_number(format_, total, &out[begin - offset]);
  return true;
}

}  // namespace lc::mpi
