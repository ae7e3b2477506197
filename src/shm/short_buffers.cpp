#include "shm/short_buffers.hpp"

#include <cstring>

#include "base/cache.hpp"
#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/inplace_vector.hpp"
#include "script/agreement_script.hpp"
#include "shm/exchange.hpp"

namespace lc::shm {

using script::Outcome;
using script::Row;
using script::Timing;

namespace {

constexpr uint32_t kSeenBytes = sizeof(protocol::Observation);
static_assert(offsetof(Timing, at) == kSeenBytes && sizeof(Timing) == kSeenBytes + sizeof(Time));

Outcome value_of(Outcome outcome) {
  outcome.content.bytes -= kSeenBytes;
  return outcome;
}

}  // namespace

ShortBuffers::ShortBuffers(CommMemory& memory, const CommInfo& info, Seq seq,
                           const protocol::Operation& operation, const script::Play* pieces,
                           RowSums& sums, Rooms& rooms)
    : memory_(memory),
      info_(info),
      operation_(operation),
      sums_(sums),
      rooms_(rooms),
      entries_(memory, seq) {
  if (pieces == nullptr) return;
  pieces_board_ = pieces->board;
  last_of_pieces_ = pieces->script->last_row();
}

// The pieces may end before all local ranks have entered, if the node gives nothing.
bool ShortBuffers::has_inputs(const Row& /*row*/) {
  if (last_of_pieces_)
    return pieces_board_.is_done(*last_of_pieces_) && entries_.count() == memory_.local_ranks();
  return entries_.have_inputs(0) && (operation_.call.kind != protocol::Kind::kHalo ||
                                     exchanges_are_done(memory_.slot(entries_.seq())));
}

std::optional<Outcome> ShortBuffers::reduce(script::RowId /*id*/, const Row& row,
                                            std::span<const Outcome> addends) {
  entries_.show_order();
  // Other cores have taken them.
  for (const Outcome& addend : addends)
    prefetch(bytes_of(addend).data(), std::min<size_t>(addend.content.bytes, 4 * kCacheLineBytes));
  script::TimingSum timings;
  InplaceVector<Outcome, script::kMostReports> values;
  for (const Outcome& addend : addends) {
    timings.add(timing_of(addend));
    values.push_back(value_of(addend));
  }
  const ByteView made =
      operation_.small_result_bytes() == 0 ? ByteView() : sums_.reduce(entries_, row, values);
  const Time now = monotonic_now();
  const Outcome outcome =
      take_room({static_cast<uint32_t>(made.size() + kSeenBytes), RowSums::form_of(row)});
  copy_bytes(made, bytes_of(outcome).data());
  const Timing timing = row.reads_inputs() ? time_own_report(now) : timings.at(now);
  std::memcpy(room_of_timing(outcome).data(), &timing, sizeof timing);
  return outcome;
}

Timing ShortBuffers::time_own_report(Time now) {
  protocol::Arrivals arrivals = memory_.arrivals(entries_.seq());
  arrivals.rank = info_.local_ranks()[arrivals.rank];
  const Time entered = entries_.at(memory_.local_ranks() - 1).entered;
  Timing timing = script::time_report(now, entered, arrivals, memory_.ledger());
  if (std::atomic<NodeId>& by = memory_.header().damaged_by; by.load() != 0)
    timing.seen.damaged = {by.exchange(0) - 1, info_.node()};
  return timing;
}

std::optional<uint64_t> ShortBuffers::place_for(script::RowId /*id*/, const Row& row,
                                                const script::Content& content) {
  if (!script::has_timing(row)) return content.bytes == 0 ? std::optional(0) : std::nullopt;
  if (content.bytes < kSeenBytes) return std::nullopt;
  const script::Content value = value_of({content}).content;
  if (operation_.small_result_bytes() == 0 ? value.bytes > 0 : !sums_.fits(operation_, row, value))
    return std::nullopt;
  const Outcome outcome = take_room(content);
  const Time came = content.came == Time() ? monotonic_now() : content.came;
  std::memcpy(&room_of_timing(outcome)[kSeenBytes], &came, sizeof came);
  return outcome.place;
}

// See script::kAgreementsKept.
Outcome ShortBuffers::take_room(const script::Content& content) {
  const Seq until = entries_.seq() + protocol::kWindow;
  return {content, place_of(rooms_.take(content.bytes + sizeof(Time), until))};
}

std::span<std::byte> ShortBuffers::bytes_of(const Outcome& outcome) {
  return memory_.at(address_of(outcome.place), outcome.content.bytes);
}

std::span<std::byte> ShortBuffers::room_of_timing(const Outcome& outcome) {
  return memory_.at(address_of(outcome.place) + value_of(outcome).content.bytes, sizeof(Timing));
}

Timing ShortBuffers::timing_of(const Outcome& outcome) {
  Timing timing;
  std::memcpy(&timing, room_of_timing(outcome).data(), sizeof timing);
  return timing;
}

std::optional<ByteView> ShortBuffers::decide(const Row& row, const Outcome& outcome) {
  if (outcome.content.form != sum::Form::kRaw)
    throw Error(LC_ERR_FAILED, "a vote without a result was received");
  if (row.action == script::Action::kCommit) {
    const Seq seq = entries_.seq();
    const Timing report = timing_of(memory_.board_of_agreement(seq).outcome(script::kReportRow));
    script::time_commit(monotonic_now(), seq, row, report, timing_of(outcome), memory_.ledger());
  }
  return bytes_of(value_of(outcome));
}

}  // namespace lc::shm
