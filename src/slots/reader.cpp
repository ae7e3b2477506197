#include "slots/reader.hpp"

#include "base/check.hpp"

namespace lc::slots {

namespace {

// So a body that stays damaged is hashed once in about a thousand looks.
constexpr uint32_t kMostDoublings = 10;

// The slot must not be read before this, nor be taken from an earlier read.
Seq seq_before(std::byte* end) {
  return std::atomic_ref(*reinterpret_cast<Seq*>(end - sizeof(Seq))).load();
}

}  // namespace

void Reader::join(const script::Play& play) {
  LC_CHECK(play.script->topic() == script::Topic::kPieces);
  const auto build = [&] { return streams_of(*play.script, play.operation, area_.set_bytes()); };
  plays_.push_back({play, streams_.get(play.operation, build)});
}

std::optional<Reader::Landed> Reader::find() {
  ++looks_;
  // A node acknowledges only when all its rows are done.
  const Seq over = ledger_.promises().acked;
  std::erase_if(plays_, [&](const Watched& each) { return each.play.seq <= over; });
  std::erase_if(unfinished_, [&](const Unfinished& each) { return each.landed.head.seq <= over; });
  if (std::optional<Landed> landed = find_finished()) return landed;
  for (const Watched& watched : plays_) {
    if (watched.play.seq > over + kSets) break;
    if (std::optional<Landed> landed = find_in(watched)) return landed;
  }
  return std::nullopt;
}

std::optional<Reader::Landed> Reader::find_in(const Watched& watched) {
  const Seq seq = watched.play.seq;
  std::byte* set = &area_.sets()[area_.start_of_set(seq)];
  Cursor* next_cursor = area_.cursors(seq).data();
  for (const Stream& stream : *watched.streams) {
    Cursor& cursor = *next_cursor++;
    const uint32_t slot = cursor.next(seq);
    if (slot >= stream.slots || seq_before(set + stream.end_of(slot)) != seq) continue;
    std::optional<Landed> landed = verify(watched.play, stream, set + stream.end_of(slot));
    if (landed && cursor.claim(seq, slot)) return landed;
  }
  return std::nullopt;
}

std::optional<Reader::Landed> Reader::verify(const script::Play& play, const Stream& stream,
                                             const std::byte* end) const {
  Trailer copy;
  std::memcpy(&copy, end - sizeof copy, sizeof copy);
  std::atomic_signal_fence(
      std::memory_order_seq_cst);  // Or the compiler might read the slot twice.
  const std::optional<script::RowId> id = play.script->find_message(copy.label);
  if (!id || copy.bytes > stream.slot_bytes - sizeof copy ||
      copy.form > static_cast<uint32_t>(sum::Form::kPartial))
    return std::nullopt;
  const script::Head head = play.head_of(play.script->rows()[*id], copy.content());
  if (trailer_of(keys_.seals, head, {stream.from, node_}).seal != copy.seal) return std::nullopt;
  return Landed{head, {end - sizeof copy - copy.bytes, copy.bytes}};
}

// It is hashed where it lies, since each claim keeps other copies from the row and costs a room.
std::optional<Reader::Landed> Reader::find_finished() {
  const auto due = std::ranges::find_if(
      unfinished_, [&](const Unfinished& each) { return each.next_look <= looks_; });
  if (due == unfinished_.end()) return std::nullopt;
  const Landed landed = due->landed;
  unfinished_.erase(due);
  if (digest_of(keys_.bodies, landed.body) == landed.head.content.digest) return landed;
  look_later(landed);
  return std::nullopt;
}

void Reader::look_later(Landed landed) {
  const uint64_t wait = uint64_t{1} << std::min(landed.tries++, kMostDoublings);
  unfinished_.push_back({landed, looks_ + wait});
}

// A head that no script has is left to the reliable way, which complains of it.
bool Reader::take(const Landed& landed, script::Player& player) {
  using Answer = script::Player::Admission::Answer;
  const script::Player::Admission admission = player.admit(landed.head);
  if (admission.answer == Answer::kLater) look_later(landed);
  if (admission.answer != Answer::kWanted) return false;
  LC_CHECK(admission.room.size() == landed.body.size());
  const Checksum of_copy = copy_and_digest(keys_.bodies, landed.body, admission.room.data());
  if (of_copy != landed.head.content.digest) {
    player.release(admission.claim);
    look_later(landed);
    return false;
  }
  player.finish(admission.claim, admission.outcome);
  return true;
}

}  // namespace lc::slots
