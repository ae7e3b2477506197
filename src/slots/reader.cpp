#include "slots/reader.hpp"

#include "base/check.hpp"
#include "sum/work_timer.hpp"

namespace lc::slots {

namespace {

using Answer = script::Player::Admission::Answer;

// So a body that stays damaged is hashed once in about a thousand looks.
constexpr uint32_t kMostDoublings = 10;
// Of a busy player's looks, one in so many takes in the others' addends and spare streams.
constexpr uint64_t kLooksPerWideLook = 16;

// The slot must not be read before this, nor be taken from an earlier read.
Seq seq_before(std::byte* end) {
  return std::atomic_ref(*reinterpret_cast<Seq*>(end - sizeof(Seq))).load();
}

bool is_piece(const script::Head& head) { return head.label.topic == script::Topic::kPieces; }

}  // namespace

void Reader::join(const script::Play& play, Set set) {
  drop_ended();
  if (count_ == plays_.size()) plays_.emplace_back();
  Watched& watched = plays_[count_];
  watched.seq = play.seq;
  watched.call = {play.comm, play.operation, set};
  watched.chart = charts_.get({play.operation, play.script->topic()}, [&] {
    return Chart{streams_of(*play.script, play.operation, area_.bytes_of(set)),
                 keys_.tag_of(play.comm, play.operation)};
  });
  for (std::vector<Watch>& list : watched.lists) list.clear();
  std::byte* start = &area_.sets()[area_.start_of(set)];
  for (uint16_t number = 0; const Stream& stream : watched.chart->streams) {
    const auto list = static_cast<size_t>(list_for(stream.need, number));
    watched.lists[list].push_back({start + stream.end_of(0), number++});
  }
  // Readers begin at different streams, or all would race for each message.
  for (std::vector<Watch>& list : watched.lists)
    std::ranges::rotate(list, list.begin() + list.size() * options_.turn / options_.turns);
  ++count_;
}

Reader::List Reader::list_for(Need need, uint32_t stream) const {
  const bool is_own = stream % options_.turns == options_.turn;
  if (need == Need::kOfSums) return is_own ? List::kOwnAddends : List::kAddends;
  if (need == Need::kOfRanks) return is_own ? List::kOwnResults : List::kResults;
  if (need == Need::kSpare) return is_own ? List::kOwnSpare : List::kSpare;
  return List::kOnward;
}

// A node acknowledges only when it has all of its pieces.
bool Reader::has_ended(Seq seq, bool is_pieces) const {
  return seq <= (is_pieces ? ledger_.promises().acked : ledger_.committed());
}

void Reader::drop_ended() {
  size_t kept = 0;
  for (Watched& watched : std::span(plays_).first(count_)) {
    if (has_ended(watched.seq, watched.call.set.is_long())) continue;
    if (Watched& place = plays_[kept++]; &place != &watched) std::swap(place, watched);
  }
  count_ = kept;
  std::erase_if(unfinished_, [&](const Unfinished& each) {
    const Landed& landed = each.landed;
    if (!has_ended(landed.head.seq, is_piece(landed.head))) return false;
    if (is_damaged(landed)) options_.on_damage(landed.from);
    return true;
  });
}

// A later write may have taken the slot while this reader was paused.
bool Reader::is_damaged(const Landed& landed) const {
  return is_piece(landed.head) && !landed.body.empty() &&
         digest_of(keys_.bodies, landed.body) != landed.head.content.digest &&
         ledger_.promises().acked == landed.head.seq;
}

void Reader::warm_up() const {
  for (const Watched& watched : std::span(plays_).first(count_)) {
    if (watched.call.set.is_long() || !watched.call.operation.is_bulk()) continue;
    const std::span streams(watched.chart->streams);
    prefetch(streams.data(), streams.size_bytes());
    return prefetch(area_.cursors(watched.call.set).data(), streams.size() * sizeof(Cursor));
  }
}

// ---- Finding ----

std::optional<Reader::Landed> Reader::find(Haste haste) {
  if (haste == Haste::kUrgent) {
    ++looks_;
    drop_ended();
    if (std::optional<Landed> landed = find_finished()) return landed;
  }
  const Seq acked = ledger_.promises().acked;
  Seq with_pieces = 0;
  for (Watched& watched : std::span(plays_).first(count_)) {
    if (watched.call.set.follows > acked) continue;
    // The reports for a long operation are not urgent before its last pieces.
    const bool can_wait = watched.seq == with_pieces;
    if (watched.call.set.is_long()) with_pieces = watched.seq;
    std::optional<Landed> landed;
    if ((haste == Haste::kUrgent) != can_wait) landed = find_in(watched, Haste::kUrgent);
    if (!landed && haste == Haste::kIdle) landed = find_in(watched, Haste::kIdle);
    if (landed) return landed;
  }
  return std::nullopt;
}

// A look at another's stream takes its lines from that core, so a busy player seldom makes one.
std::optional<Reader::Landed> Reader::find_in(Watched& watched, Haste haste) {
  std::optional<Landed> landed;
  const auto look = [&](List list, uint64_t period = 1) {
    if (!landed && looks_ % period == 0) landed = find_in(watched, list);
  };
  if (haste == Haste::kUrgent) {
    look(List::kOnward);
    look(List::kOwnSpare);
    look(List::kOwnAddends);
    look(List::kAddends, kLooksPerWideLook);
    look(List::kSpare, kLooksPerWideLook);
  } else {
    for (const List list : {List::kOwnResults, List::kAddends, List::kResults, List::kSpare})
      look(list);
  }
  return landed;
}

// Until something lands, this reads only lines that no other core writes.
std::optional<Reader::Landed> Reader::find_in(Watched& watched, List list) {
  std::vector<Watch>& watches = watched.lists[static_cast<size_t>(list)];
  for (auto watch = watches.begin(); watch != watches.end();) {
    if (seq_before(watch->end) != watched.seq) {
      ++watch;
      continue;
    }
    std::optional<Landed> landed = claim_next(watched, *watch);
    watch = watch->end == nullptr ? watches.erase(watch) : watch + 1;
    if (landed) return landed;
  }
  return std::nullopt;
}

// It moves the watch on, and past the stream's last slot to null.
std::optional<Reader::Landed> Reader::claim_next(const Watched& watched, Watch& watch) {
  const Stream& stream = watched.chart->streams[watch.stream];
  Cursor& cursor = area_.cursors(watched.call.set)[watch.stream];
  const auto move_to = [&](uint32_t slot) {
    watch.end =
        slot < stream.slots ? watch.end + uint64_t{slot - watch.slot} * stream.slot_bytes : nullptr;
    watch.slot = slot;
  };
  move_to(cursor.next(watched.seq));
  if (watch.end == nullptr || seq_before(watch.end) != watched.seq) return std::nullopt;

  Trailer copy;
  std::memcpy(&copy, watch.end - sizeof copy, sizeof copy);
  // Or the compiler might read the slot twice.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const Gist& gist = copy.gist;
  if (gist.seq != watched.seq || gist.bytes > stream.slot_bytes - sizeof copy ||
      gist.is_agreement() == watched.call.set.is_long() || !stream.has_sender(gist.from) ||
      keys_.seal_of(gist, watched.chart->tag, options_.node) != copy.seal ||
      !cursor.claim(watched.seq, watch.slot))
    return std::nullopt;
  const ByteView body(watch.end - sizeof copy - gist.bytes, gist.bytes);
  prefetch(body.data(), std::min<size_t>(body.size(), 4 * kCacheLineBytes));
  move_to(watch.slot + 1);
  if (watch.end != nullptr) prefetch_lines<1>(watch.end - sizeof(Seq));
  Landed landed{gist.head_in(watched.call.comm, watched.call.operation), body, gist.from};
  if (is_veiled(landed.head)) landed.head.content.digest ^= keys_.pad_of(gist);
  return landed;
}

// A piece is hashed where it lies, since each claim keeps other copies from the row and costs a
// room.
std::optional<Reader::Landed> Reader::find_finished() {
  const auto due = std::ranges::find_if(
      unfinished_, [&](const Unfinished& each) { return each.next_look <= looks_; });
  if (due == unfinished_.end()) return std::nullopt;
  const Landed landed = due->landed;
  unfinished_.erase(due);
  if (is_veiled(landed.head) || landed.body.empty() ||
      digest_of(keys_.bodies, landed.body) == landed.head.content.digest)
    return landed;
  look_later(landed);
  return std::nullopt;
}

void Reader::look_later(Landed landed) {
  const uint64_t wait = uint64_t{1} << std::min(landed.tries++, kMostDoublings);
  unfinished_.push_back({landed, looks_ + wait});
}

// ---- Taking. A head that no script has is left to the reliable way, which complains of it. ----

bool Reader::take(const Landed& landed, script::Player& player) {
  return is_veiled(landed.head) ? take_short(landed, player) : take_piece(landed, player);
}

bool Reader::take_piece(const Landed& landed, script::Player& player) {
  const script::Player::Admission admission = player.admit(landed.head);
  if (admission.answer == Answer::kLater) look_later(landed);
  if (admission.answer != Answer::kWanted) return false;
  LC_CHECK(admission.room.size() == landed.body.size());
  const auto copy = [&] {
    const CachePath path = options_.path_for(landed.body.size());
    const sum::WorkTimer timer(sum::TimedWork::kTake, landed.body.size());
    return copy_and_digest(keys_.bodies, landed.body, admission.room.data(), path);
  };
  if (!landed.body.empty() && copy() != landed.head.content.digest) {
    player.release(admission.claim);
    look_later(landed);
    return false;
  }
  player.finish(admission.claim, admission.outcome);
  return true;
}

bool Reader::take_short(const Landed& landed, script::Player& player) {
  std::array<std::byte, kShortSlotBytes> room;
  keys_.veil(Gist::of(landed.head), landed.body, room.data());
  const ByteView copy(room.data(), landed.body.size());
  if (digest_of(keys_.bodies, copy) != landed.head.content.digest) return look_later(landed), false;
  const script::Player::Admission admission = player.admit(landed.head);
  if (admission.answer == Answer::kLater) look_later(landed);
  if (admission.answer != Answer::kWanted) return false;
  copy_bytes(copy, admission.room.data());
  player.finish(admission.claim, admission.outcome);
  return true;
}

}  // namespace lc::slots
