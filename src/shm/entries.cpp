#include "shm/entries.hpp"

#include <cstring>

#include "shm/mismatch.hpp"

namespace lc::shm {

using protocol::ElementRange;

uint32_t Entries::count() {
  while (agreeing_ < memory_.local_ranks() && !mismatch_) {
    const Entry& entry = at(agreeing_);
    if (entry.seq.load() != seq_) break;
    mismatch_ = entry.operation != operation();
    agreeing_ += !mismatch_;
  }
  return agreeing_;
}

std::optional<protocol::Complaint> Entries::mismatch(const CommInfo& info) const {
  if (!mismatch_) return std::nullopt;
  for (uint32_t ticket = 0; ticket < memory_.local_ranks(); ++ticket) {
    if (at(ticket).seq.load() != seq_) return std::nullopt;
  }
  std::vector<protocol::Operation> operations(memory_.local_ranks());
  for (uint32_t ticket = 0; ticket < memory_.local_ranks(); ++ticket)
    operations[at(ticket).local_index] = at(ticket).operation;
  return mismatch_among(info.local_ranks(), operations);
}

// The last to enter is the likeliest to lag, so it is asked first.
bool Entries::have_inputs(uint32_t position) {
  if (position < ready_pieces_) return true;
  if (count() < memory_.local_ranks()) return false;
  uint32_t least = UINT32_MAX;
  for (uint32_t ticket = memory_.local_ranks(); ticket-- > 0;) {
    least = std::min(least, at(ticket).ready_pieces.load());
    if (least <= position) return false;
  }
  ready_pieces_ = least;
  return true;
}

void Entries::gather(ElementRange range, std::span<std::byte> out) const {
  uint64_t covered = 0;
  for (uint32_t ticket = 0; ticket < memory_.local_ranks(); ++ticket)
    covered += (at(ticket).given & range).count;
  if (covered < range.count) std::memset(out.data(), 0, range.count);

  for (uint32_t ticket = 0; ticket < memory_.local_ranks(); ++ticket) {
    const Entry& entry = at(ticket);
    const ElementRange part = entry.given & range;
    if (part.count == 0) continue;
    const Address source = entry.input + (part.first - entry.given.first);
    std::memcpy(&out[part.first - range.first], memory_.at(source, part.count).data(), part.count);
  }
}

std::optional<protocol::Complaint> mismatch_in_script(CommMemory& memory, const CommInfo& info,
                                                      Seq seq) {
  if (!memory.is_open(seq) || !memory.is_scripted(seq)) return std::nullopt;
  Entries entries(memory, seq);
  entries.count();
  return entries.mismatch(info);
}

}  // namespace lc::shm
