#include "shm/short_buffers.hpp"

#include "base/error.hpp"

namespace lc::shm {

using script::Outcome;
using script::Row;

ShortBuffers::ShortBuffers(CommMemory& memory, Seq seq, const protocol::Operation& operation,
                           const script::Play* pieces, RowSums& sums, Rooms& rooms)
    : memory_(memory), operation_(operation), sums_(sums), rooms_(rooms), entries_(memory, seq) {
  if (pieces == nullptr) return;
  pieces_board_ = pieces->board;
  last_of_pieces_ = pieces->script->last_row();
}

// The pieces cannot end unless all local ranks agree.
bool ShortBuffers::has_inputs(const Row& /*row*/) {
  return last_of_pieces_ ? pieces_board_.is_done(*last_of_pieces_) : entries_.have_inputs(0);
}

std::optional<Outcome> ShortBuffers::reduce(script::RowId /*id*/, const Row& row,
                                            std::span<const Outcome> addends) {
  if (operation_.small_result_bytes() == 0) return Outcome{};
  const ByteView made = sums_.reduce(entries_, row, addends);
  const Outcome outcome{{static_cast<uint32_t>(made.size()), RowSums::form_of(row)},
                        take_room(made.size())};
  copy_bytes(made, bytes_of(outcome).data());
  return outcome;
}

std::optional<uint64_t> ShortBuffers::place_for(script::RowId /*id*/, const Row& row,
                                                const script::Content& content) {
  const bool is_empty = operation_.small_result_bytes() == 0 || row.ranks == 0;
  if (is_empty ? content.bytes > 0 : !sums_.fits(operation_, row, content)) return std::nullopt;
  return is_empty ? 0 : take_room(content.bytes);
}

// See script::kAgreementsKept.
uint64_t ShortBuffers::take_room(uint64_t bytes) {
  return place_of(rooms_.take(bytes, entries_.seq() + protocol::kWindow));
}

std::span<std::byte> ShortBuffers::bytes_of(const Outcome& outcome) {
  return memory_.at(address_of(outcome.place), outcome.content.bytes);
}

std::optional<ByteView> ShortBuffers::decide(const Row& /*row*/, const Outcome& outcome) {
  if (outcome.content.form != sum::Form::kRaw)
    throw Error(LC_ERR_FAILED, "a vote without a result was received");
  return bytes_of(outcome);
}

}  // namespace lc::shm
