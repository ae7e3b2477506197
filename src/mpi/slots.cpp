#include "mpi/slots.hpp"

#include <memory>

#include "sum/block.hpp"
#include "sum/exact_sum.hpp"
#include "sum/unaligned.hpp"

namespace lc::mpi {

namespace {

using sum::kBlockElements;

struct Header {
  uint32_t bytes;  // That are used.
  uint16_t count;
  uint8_t type;
  sum::Form form;

  sum::Reduction reduction() const { return {type == LC_FLOAT32 ? LC_FLOAT32 : LC_FLOAT64}; }
  bool fits(ByteView body) const {
    return count <= kBlockElements && bytes <= body.size() - sizeof(Header);
  }
  sum::Operand operand(ByteView body) const {
    return {form == sum::Form::kRaw ? form : sum::Form::kPartial,
            body.subspan(sizeof(Header), bytes)};
  }
};

size_t body_bytes_for(lc_type type, uint64_t count, int ranks, std::optional<Exponents> exponents) {
  const int spread = exponents ? exponents->spread() : 2 * sum::kHighestBit<double>;
  const size_t room = sum::exact_capacity_bytes(type, count, ranks, spread);
  const size_t raw = count * sum::element_bytes(type);
  return round_up(sizeof(Header) + std::max(room, raw), sizeof(double));
}

bool add_partials(ByteView term, std::span<std::byte> sum) {
  const auto added = sum::load<Header>(term.data());
  auto header = sum::load<Header>(sum.data());
  if (!added.fits(term) || !header.fits(sum)) return false;
  const size_t room = sum.size() - sizeof(Header);
  const auto partial = std::make_unique_for_overwrite<std::byte[]>(room);
  const sum::Operand operands[] = {added.operand(term), header.operand(sum)};
  const std::optional<size_t> bytes = sum::combine(header.reduction(), header.count, operands,
                                                   sum::Form::kPartial, {partial.get(), room});
  if (!bytes) return false;
  header.bytes = *bytes;
  header.form = sum::Form::kPartial;
  sum::store(header, sum.data());
  std::memcpy(sum.data() + sizeof(Header), partial.get(), *bytes);
  return true;
}

}  // namespace

Slots::Slots(lc_type type, uint64_t count, int ranks, std::optional<Exponents> exponents,
             size_t most_bytes)
    : Slots(kBlockElements, type, count, ranks, exponents) {
  for (uint64_t fewer = kBlockElements / 2; fewer > 0 && bytes_each() > most_bytes; fewer /= 2)
    *this = Slots(fewer, type, count, ranks, exponents);
}

Slots::Slots(uint64_t block_count, lc_type type, uint64_t count, int ranks,
             std::optional<Exponents> exponents)
    : SlotLayout(format_of(type), count, block_count,
                 body_bytes_for(type, std::min(count, block_count), ranks, exponents)) {}

void Slots::add(ByteView term, std::span<std::byte> sum) { add_by(add_partials, term, sum); }

void Slots::fill_body(ByteView block, std::byte* body) const {
  const uint32_t bytes = block.size();
  const uint16_t count = bytes / format().bytes;
  const uint8_t type = format().bytes == kSingle.bytes ? LC_FLOAT32 : LC_FLOAT64;
  sum::store(Header{bytes, count, type, sum::Form::kRaw}, body);
  std::memcpy(body + sizeof(Header), block.data(), bytes);
}

bool Slots::round_body(ByteView body, std::span<std::byte> block) const {
  const auto header = sum::load<Header>(body.data());
  if (!header.fits(body)) return false;
  const sum::Operand total[] = {header.operand(body)};
  return sum::combine(header.reduction(), header.count, total, sum::Form::kRaw, block).has_value();
}

}  // namespace lc::mpi
