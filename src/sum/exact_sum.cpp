// One element at a time, in an integer wide enough for any sum of doubles. On the wire an element
// is its flags, and the digits of its magnitude from the lowest non-zero one to the highest.

#include "sum/exact_sum.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "base/wire.hpp"
#include "sum/unaligned.hpp"

namespace lc::sum {
namespace {

constexpr int kDigitBits = 32;
constexpr int kDigits = 69;
constexpr int kLowestExponent = -1074;
enum Flags : uint8_t { kPlusInfinity = 1, kMinusInfinity = 2, kNotMinusZero = 4, kNegative = 8 };

class Superaccumulator {
 public:
  void add(double value) {
    if (value != 0 || !std::signbit(value)) flags_ |= kNotMinusZero;
    if (!std::isfinite(value)) {
      flags_ |= (value < 0 ? 0 : kPlusInfinity) | (value > 0 ? 0 : kMinusInfinity);
      return;
    }
    const auto bits = std::bit_cast<uint64_t>(value);
    const int biased = static_cast<int>(bits >> 52) & 0x7ff;
    const int position = std::max(biased - 1, 0);
    __uint128_t rest = (bits << 12 >> 12) | (uint64_t{biased != 0} << 52);
    rest <<= position % kDigitBits;
    for (int i = position / kDigitBits; rest != 0; ++i, rest >>= kDigitBits) {
      digits_[i] += (value < 0 ? -1 : 1) * int64_t{static_cast<uint32_t>(rest)};
    }
  }

  bool add(WireReader& in) {
    const auto [flags, first, count] = in.get<std::array<uint8_t, 3>>();
    if (first + count > kDigits) return false;
    flags_ |= flags & (kNegative - 1);
    for (int i = first; i < first + count; ++i) {
      digits_[i] += ((flags & kNegative) != 0 ? -1 : 1) * int64_t{in.get<uint32_t>()};
    }
    return in.ok();
  }

  void take_magnitude() {
    carry();
    if (digits_.back() < 0) {
      flags_ |= kNegative;
      for (int64_t& digit : digits_) digit = -digit;
      carry();
    }
    while (end_ > 0 && digits_[end_ - 1] == 0) --end_;
    while (first_ < end_ && digits_[first_] == 0) ++first_;
  }

  template <typename T>
  T rounded() const {
    constexpr T kInfinity = std::numeric_limits<T>::infinity();
    if ((flags_ & 3) == 3) return std::numeric_limits<T>::quiet_NaN();
    if ((flags_ & 3) != 0) return (flags_ & kPlusInfinity) != 0 ? kInfinity : -kInfinity;
    if (end_ == 0) return (flags_ & kNotMinusZero) != 0 ? T{0} : -T{0};
    const int low = std::max(end_ - 3, 0);
    __uint128_t top = 0;
    for (int i = end_ - 1; i >= low; --i) top = top << kDigitBits | digits_[i];
    top |= first_ < low ? 1 : 0;
    const T magnitude = std::ldexp(static_cast<T>(top), low * kDigitBits + kLowestExponent);
    return (flags_ & kNegative) != 0 ? -magnitude : magnitude;
  }

  bool encode(std::span<std::byte>& out) const {
    const size_t bytes = 3 + 4 * (end_ - first_);
    if (out.size() < bytes) return false;
    store(std::array<uint8_t, 3>{flags_, first_, static_cast<uint8_t>(end_ - first_)}, out.data());
    for (int i = first_; i < end_; ++i) store<uint32_t>(digits_[i], &out[3], i - first_);
    out = out.subspan(bytes);
    return true;
  }

 private:
  void carry() {
    for (int i = 0; i + 1 < kDigits; ++i) {
      digits_[i + 1] += digits_[i] >> kDigitBits;
      digits_[i] = static_cast<uint32_t>(digits_[i]);
    }
  }

  std::array<int64_t, kDigits> digits_{};
  uint8_t flags_ = 0;
  uint8_t first_ = 0;
  uint8_t end_ = kDigits;
};

template <typename T>
std::optional<size_t> sum(size_t count, std::span<const Operand> operands, Form out_form,
                          std::span<std::byte> out) {
  std::vector<WireReader> readers;
  for (const Operand& operand : operands) readers.emplace_back(operand.bytes);
  std::span<std::byte> room = out;
  for (size_t i = 0; i < count; ++i) {
    Superaccumulator total;
    for (size_t k = 0; k < operands.size(); ++k) {
      if (operands[k].form == Form::kRaw) {
        total.add(load<T>(readers[k].get_raw(sizeof(T)).data()));
      } else if (!total.add(readers[k])) {
        return std::nullopt;
      }
    }
    total.take_magnitude();
    if (out_form == Form::kRaw) {
      store(total.rounded<T>(), out.data(), i);
    } else if (!total.encode(room)) {
      return std::nullopt;
    }
  }
  if (!std::ranges::all_of(readers, &WireReader::finished)) return std::nullopt;
  return out_form == Form::kRaw ? count * sizeof(T) : out.size() - room.size();
}

}  // namespace

size_t exact_capacity_bytes(lc_type type, size_t count, uint64_t /*ranks*/) {
  return count * (3 + 4 * (type == LC_FLOAT64 ? kDigits : 12));
}

std::optional<size_t> sum_exactly(lc_type type, size_t count, std::span<const Operand> operands,
                                  Form out_form, std::span<std::byte> out) {
  return type == LC_FLOAT64 ? sum<double>(count, operands, out_form, out)
                            : sum<float>(count, operands, out_form, out);
}

}  // namespace lc::sum
