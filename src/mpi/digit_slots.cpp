#include "mpi/digit_slots.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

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

Number load_number(FloatFormat format, const std::byte* from) {
  Bits bits = 0;
  std::memcpy(&bits, from, format.bytes);
  const Bits top = bits >> format.exponent_shift();
  return {(top >> format.exponent_bits & 1) != 0,
          static_cast<int>(top & format.infinite_exponent()),
          bits % power_of_two(format.fraction_bits)};
}

void store_number(FloatFormat format, const Number& number, std::byte* to) {
  const Bits top = (number.negative ? power_of_two(format.exponent_bits) : 0) | number.exponent;
  Bits bits = top << format.exponent_shift() | number.fraction;
  if (format.stores_leading_bit && number.exponent != 0) bits |= power_of_two(format.fraction_bits);
  std::memcpy(to, &bits, format.bytes);
}

// By ascending place. False if the body cannot hold as many as it says.
bool append_digits(ByteView body, std::vector<Digit>& digits) {
  const size_t count = sum::load<Header>(body.data()).digits;
  if (sizeof(Header) + count * sizeof(Digit) > body.size()) return false;
  for (size_t i = 0; i < count; ++i) digits.push_back(sum::load<Digit>(&body[sizeof(Header)], i));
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
    if (exponent >= format.infinite_exponent())
      return Number{negative_, format.infinite_exponent(), 0};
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

size_t body_bytes_for(FloatFormat format, int ranks, std::optional<Exponents> exponents) {
  const int spread = exponents ? exponents->spread() : format.infinite_exponent();
  const int digits =
      std::min(ranks * kDigitsOfANumber, (spread + format.fraction_bits) / kDigitBits + 2);
  return sizeof(Header) + digits * sizeof(Digit);
}

bool add_digits(ByteView term, std::span<std::byte> sum) {
  const auto added = sum::load<Header>(term.data());
  const auto before = sum::load<Header>(sum.data());
  std::vector<Digit> digits;
  digits.reserve(added.digits + before.digits);
  if (!append_digits(term, digits) || !append_digits(sum, digits)) return false;
  std::ranges::sort(digits, {}, [](Digit one) { return +one.place; });
  Header header{0, static_cast<uint16_t>(added.seen | before.seen)};
  for (size_t i = 0; i < digits.size(); ++i) {
    Digit digit = digits[i];
    if (i + 1 < digits.size() && digits[i + 1].place == digit.place)
      digit.value += digits[++i].value;
    const size_t at = sizeof(Header) + header.digits++ * sizeof(Digit);
    if (at + sizeof(Digit) > sum.size()) return false;
    sum::store(digit, &sum[at]);
  }
  sum::store(header, sum.data());
  return true;
}

}  // namespace

DigitSlots::DigitSlots(FloatFormat format, uint64_t count, int ranks,
                       std::optional<Exponents> exponents)
    : SlotLayout(format, count, 1, body_bytes_for(format, ranks, exponents)) {}

void DigitSlots::add(ByteView term, std::span<std::byte> sum) { add_by(add_digits, term, sum); }

void DigitSlots::fill_body(ByteView block, std::byte* body) const {
  const auto [negative, exponent, fraction] = load_number(format(), block.data());
  Header header{0, negative ? uint16_t{0} : kPlusSign};
  if (exponent == format().infinite_exponent()) {
    header.seen = negative ? kMinusInfinity : kPlusInfinity;
    if (fraction != 0) header.seen = kNan;
    return sum::store(header, body);
  }
  Bits rest = exponent == 0 ? fraction : fraction | power_of_two(format().fraction_bits);
  const int lowest_bit = std::max(exponent - 1, 0);
  int shift = lowest_bit % kDigitBits;
  for (uint64_t place = lowest_bit / kDigitBits; rest != 0; ++place, shift = 0) {
    const int64_t value = static_cast<uint32_t>(rest << shift);
    sum::store(Digit{place, negative ? -value : value},
               body + sizeof(Header) + header.digits++ * sizeof(Digit));
    rest >>= kDigitBits - shift;
  }
  sum::store(header, body);
}

bool DigitSlots::round_body(ByteView body, std::span<std::byte> block) const {
  const auto header = sum::load<Header>(body.data());
  std::vector<Digit> digits;
  if (!append_digits(body, digits)) return false;
  const Number zero{(header.seen & kPlusSign) == 0, 0, 0};
  Number total = Total(digits).rounded_to(format()).value_or(zero);
  if (const int special = header.seen & kNan; special != 0) {
    total = {special == kMinusInfinity, format().infinite_exponent(),
             special == kNan ? power_of_two(format().fraction_bits - 1) : 0};
  }
  store_number(format(), total, block.data());
  return true;
}

}  // namespace lc::mpi
