#include "bootstrap/table.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace lc::bootstrap {
namespace {

constexpr size_t kWordBytes = 8;
constexpr size_t kLineBytes = 8 * kWordBytes;
// In place of a length, which then follows in four bytes.
constexpr uint8_t kLong = 255;

void make_room_for(size_t length, Bytes& latest) {
  if (latest.size() < length) latest.resize(round_up(length, kLineBytes));
}

}  // namespace

void Table::add(ByteView record) {
  ++size_;
  packed_.push_back(static_cast<std::byte>(std::min<size_t>(record.size(), kLong)));
  if (record.size() >= kLong) WireWriter(packed_).put(static_cast<uint32_t>(record.size()));
  make_room_for(record.size(), latest_);
  size_t line_mask = 0;  // These two are places in `packed_`.
  size_t word_mask = 0;
  for (size_t at = 0; at < record.size(); ++at) {
    if (at % kLineBytes == 0) {
      line_mask = packed_.size();
      packed_.emplace_back();
    }
    if (std::exchange(latest_[at], record[at]) == record[at]) continue;
    const std::byte word = std::byte{1} << at % kLineBytes / kWordBytes;
    if ((packed_[line_mask] & word) != word) {
      packed_[line_mask] |= word;
      word_mask = packed_.size();
      packed_.emplace_back();
    }
    packed_[word_mask] |= std::byte{1} << at % kWordBytes;
    packed_.push_back(record[at]);
  }
}

ByteView Table::unpack_next(WireReader& reader, Bytes& latest) {
  size_t length = reader.get<uint8_t>();
  if (length == kLong) length = reader.get<uint32_t>();
  if (length > reader.rest().size() * kLineBytes) reader.fail();
  if (!reader.ok()) return {};
  make_room_for(length, latest);
  for (size_t line = 0; line < length; line += kLineBytes) {
    for (unsigned words = reader.get<uint8_t>(); words != 0; words &= words - 1) {
      std::byte* word = &latest[line + std::countr_zero(words) * kWordBytes];
      for (unsigned bytes = reader.get<uint8_t>(); bytes != 0; bytes &= bytes - 1)
        word[std::countr_zero(bytes)] = reader.get<std::byte>();
    }
  }
  return ByteView(latest).first(reader.ok() ? length : 0);
}

void Table::encode(WireWriter& writer) const {
  writer.put(size_);
  writer.put_sized(packed_);
}

std::optional<Table> Table::decode(WireReader& reader) {
  Table table;
  table.size_ = reader.get<uint32_t>();
  const ByteView packed = reader.get_sized();
  if (table.size_ > packed.size()) return std::nullopt;
  table.packed_.assign(packed.begin(), packed.end());
  return table;
}

}  // namespace lc::bootstrap
