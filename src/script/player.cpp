#include "script/player.hpp"

#include <ranges>

#include "base/check.hpp"

#include "runtime/probe.hpp"
namespace lc::script {

namespace {

using Verdict = Outs::Verdict;

Body body_of(const Play& play, const Row& row, const Outcome& outcome) {
  const bool has_body = !row.sends.empty() && outcome.content.bytes > 0;
  return {has_body ? play.buffers->bytes_of(outcome) : ByteView(), outcome.place};
}

// Of all rows that are done. With `notice`, only what that row has brought into force.
void send_from_board(const Play& play, Outs& outs, Carrier& carrier, std::optional<RowId> notice) {
  const std::span<const Row> rows = play.script->rows();
  const auto is_woken = [&](const Guard& guard) {
    return guard.waits_for(*notice) && outs.judge(play, guard) == Verdict::kHolds;
  };
  for (RowId id = 0; id < rows.size(); ++id) {
    const Row& row = rows[id];
    if (notice ? std::ranges::none_of(row.send_guards, is_woken) : row.sends.empty()) continue;
    if (const std::optional<Outcome> outcome = play.board.find_outcome(id))
      outs.send(play, row, *outcome, body_of(play, row, *outcome), carrier, notice);
  }
}

}  // namespace

void Player::join(Play play) {
  LC_CHECK(play.seq >= last_joined_ && play.board.size() >= play.script->rows().size());
  drop_ended();
  if (spares_.empty()) spares_.push_back(std::make_unique<Progress>());
  spares_.reserve(spares_.size() + plays_.size());  // So that dropping cannot fail.
  Progress& progress = *spares_.back();
  progress.needs_done.assign(play.script->rows().size(), 0);
  progress.passed.assign(play.script->queue_count(), 0);
  progress.followers.clear();
  progress.followers.reserve(play.script->rows().size());
  progress.outs.reset(*play.script);
  progress.is_summoned = false;
  progress.play = std::move(play);
  plays_.push_back(std::move(spares_.back()));
  spares_.pop_back();
  last_joined_ = progress.play.seq;
}

bool Player::has_ended(const Play& play) const {
  return play.board.is_done(play.script->last_row()) &&
         (play.script->topic() != Topic::kAgreement || ledger_.committed() >= play.seq);
}

void Player::drop_ended() {
  for (std::unique_ptr<Progress>& progress : plays_) {
    if (has_ended(progress->play)) spares_.push_back(std::move(progress));
  }
  std::erase(plays_, nullptr);
}

bool Player::is_busy() {
  drop_ended();
  return !plays_.empty();
}

std::optional<Action> Player::play(Reach reach) {
  const std::optional<Claim> claimed = claim(reach);
  if (!claimed) return std::nullopt;
  const Action action = claimed->row().action;
  probe(32+int(action));
  struct End { int id; ~End() { probe(id); } } end{64+int(action)};
  if (const std::optional<Outcome> outcome = make(*claimed)) finish(*claimed, *outcome);
  return action;
}

// ---- Finding a row ----

std::optional<Player::Claim> Player::claim(Reach reach) {
  for (const std::unique_ptr<Progress>& progress : plays_) {
    std::optional<RowId> id = claim_follower(*progress);
    if (!id && reach != Reach::kFollowers) id = claim_in_queues(*progress, reach);
    if (id) return Claim{progress.get(), *id};
  }
  return std::nullopt;
}

// Of two players that finish a row's last needs at once, at least one sees the other's.
std::optional<RowId> Player::claim_follower(Progress& progress) const {
  while (!progress.followers.empty()) {
    const RowId id = progress.followers.back();
    progress.followers.pop_back();
    if (is_ready(progress, id) && progress.play.board.claim(id)) return id;
  }
  return std::nullopt;
}

std::optional<RowId> Player::claim_in_queues(Progress& progress, Reach reach) const {
  const size_t count = progress.passed.size();
  // The player may have passed a stand-in's rows while those were dormant.
  if (const std::optional<RowId> summons = progress.play.script->summons();
      summons && !progress.is_summoned && progress.play.board.is_done(*summons)) {
    progress.is_summoned = true;
    std::ranges::fill(progress.passed, 0);
  }
  std::optional<RowId> id;
  if (reach != Reach::kOwnQueueAlone) id = claim_first(progress, kCommonQueue);
  if (!id && reach == Reach::kAllQueues) id = claim_neglected(progress);
  if (!id && queue_ < count) id = claim_first(progress, queue_);
  for (size_t step = 1; !id && reach == Reach::kAllQueues && step <= count; ++step)
    id = claim_first(progress, (queue_ + step) % count);
  return id;
}

// A rank that is busy with the link neglects its queue, and every sum waits for a row of it. So in
// each round a player looks at one line of another queue, a different one for each player.
std::optional<RowId> Player::claim_neglected(Progress& progress) const {
  constexpr uint32_t kRoundsBehind = 2;  // See journal/scripts-in-the-simulator.md.
  const size_t ranks = progress.passed.size() - 1;
  if (queue_ == kCommonQueue || queue_ > ranks || ranks == 1) return std::nullopt;
  const uint32_t round = progress.passed[queue_];
  if (round < kRoundsBehind) return std::nullopt;
  const QueueId other = queue_of_rank((queue_ + round % (ranks - 1)) % ranks);
  const std::span<const RowId> rows = progress.play.script->queue(other);
  const uint32_t due = round - kRoundsBehind;
  if (due >= rows.size() || !progress.play.board.is_free(rows[due]) ||
      progress.outs.judge(progress.play, progress.play.script->rows()[rows[due]].guard) !=
          Verdict::kHolds)
    return std::nullopt;
  return claim_first(progress, other);
}

std::optional<RowId> Player::claim_first(Progress& progress, QueueId queue) const {
  const Board& board = progress.play.board;
  const std::span<const RowId> rows = progress.play.script->queue(queue);
  for (uint32_t& passed = progress.passed[queue]; passed < rows.size(); ++passed) {
    const RowId id = rows[passed];
    const Verdict verdict =
        progress.outs.judge(progress.play, progress.play.script->rows()[id].guard);
    if (verdict == Verdict::kDormant || verdict == Verdict::kVoid || !board.is_free(id)) continue;
    if (!is_ready(progress, id)) return std::nullopt;
    if (board.claim(id)) return id;
  }
  return std::nullopt;
}

bool Player::is_ready(Progress& progress, RowId id) const {
  const Play& play = progress.play;
  const Row& row = play.script->rows()[id];
  if (progress.outs.judge(play, row.guard) != Verdict::kHolds) return false;
  for (uint32_t& done = progress.needs_done[id]; done < row.needs.size(); ++done) {
    if (!play.board.is_done(row.needs[done]) &&
        !is_settled(progress, row.needs[done], id == play.script->last_row()))
      return false;
  }
  if (play.script->notice_count() > 0) {
    if (row.action == Action::kDecide) return decide(play, row).has_value();
    if (row.action == Action::kRound && count_ranks(play, row) != row.ranks) return false;
  }
  return (!row.reads_inputs() || play.buffers->has_inputs(row)) && ledger_allows(play, row.action);
}

// Whether a row that is not done can be done without. A message that nobody needs may still be
// under way, so the last row *closes* the row of such a message, and waits if that is being filled.
bool Player::is_settled(Progress& progress, RowId need, bool closes) {
  const Play& play = progress.play;
  if (play.script->notice_count() == 0) return false;
  const Row& row = play.script->rows()[need];
  const Verdict verdict =
      row.action == Action::kNotice ? Verdict::kVoid : progress.outs.judge(play, row.guard);
  if (verdict != Verdict::kVoid) return verdict == Verdict::kDormant;
  if (!closes || !row.is_message()) return true;
  if (!play.board.claim(need)) return play.board.is_done(need);
  play.board.publish(need, {});
  return true;
}

// Each of the ledger's numbers moves by one, so the claim on a row makes its player the only
// writer.
bool Player::ledger_allows(const Play& play, Action action) const {
  if (action == Action::kCommit) return ledger_.committed() + 1 == play.seq;
  if (action != Action::kReport && action != Action::kVote) return true;
  const protocol::Ledger::Promises promises = ledger_.promises();
  if (action == Action::kVote) return promises.voted + 1 == play.seq && promises.acked >= play.seq;

  const Seq committed = ledger_.committed();
  if (promises.acked + 1 != play.seq || play.seq > committed + protocol::kWindow) return false;
  uint32_t unconfirmed_bytes = 0;
  for (const std::unique_ptr<Progress>& progress : plays_) {
    const Play& other = progress->play;
    if (other.seq > committed && other.seq <= play.seq)
      unconfirmed_bytes += protocol::window_share(other.operation.small_result_bytes());
  }
  return unconfirmed_bytes <= protocol::kWindowResultBytes;
}

// ---- Playing it ----

std::optional<Outcome> Player::make(const Claim& claim) {
  const Play& play = claim.play();
  const Row& row = claim.row();
  LC_CHECK(!row.is_message());
  if (row.forwards()) return play.board.outcome(row.needs.front());
  if (row.action == Action::kDecide) return decide(play, row).value_or(Outcome{});
  if (!row.reduces()) return Outcome{};
  if (ledger_.frozen()) return std::nullopt;
  addends_.clear();
  uint32_t ranks = 0;
  for (const RowId need : row.needs) {
    // It is not in force, and may have been closed.
    if (!play.board.is_done(need) || play.board.outcome(need).ranks == 0) continue;
    ranks += addends_.emplace_back(play.board.outcome(need)).ranks;
  }
  if (row.reads_inputs()) ranks = row.ranks;
  LC_CHECK(row.yields_result() ? ranks == row.ranks : ranks <= row.ranks);
  std::optional<Outcome> outcome = play.buffers->reduce(claim.id, row, addends_);
  if (outcome) outcome->ranks = ranks;
  return outcome;
}

// Returns whether the outcome counts. A rank may overwrite its input once it has its error, and the
// ledger freezes before any error. So a sum counts only if the ledger is not frozen after it is
// made.
bool Player::record(const Play& play, const Row& row, const Outcome& outcome) {
  if (row.reduces() && ledger_.frozen()) return false;
  if (row.yields_result()) play.buffers->keep(row, outcome);
  if (row.action == Action::kReport) return ledger_.acknowledge(play.seq);
  if (row.action != Action::kVote && row.action != Action::kCommit) return true;

  const std::optional<ByteView> result = play.buffers->decide(row, outcome);
  if (!result) return false;
  // A witness recorded it when it voted, and recovery may be reading that record.
  if (row.action == Action::kVote || !play.script->votes())
    ledger_.record_result(play.seq, *result);
  return row.action == Action::kCommit || ledger_.vote(play.seq);
}

// The operation may end as soon as the row is published, so nothing of it is written after that.
void Player::finish(const Claim& claim, const Outcome& outcome) {
  const Play& play = claim.play();
  const Row& row = claim.row();
  if (!record(play, row, outcome)) return;
  const Body body = body_of(play, row, outcome);
  play.board.publish(claim.id, outcome);
  if (row.action == Action::kCommit) ledger_.commit(play.seq);
  Outs& outs = claim.progress->outs;
  outs.send(play, row, outcome, body, *play.carrier);
  // Of two players that finish a notice and a row at once, at least one sees the other's.
  if (row.action == Action::kNotice) send_from_board(play, outs, *play.carrier, claim.id);

  for (const RowId id : std::views::reverse(row.followers)) {
    const Row& next = play.script->rows()[id];
    // In another's queue, a sum would wait behind all of that rank's folds.
    const bool is_sum = next.reduces() && !next.reads_inputs();
    if ((is_sum || next.queue == kCommonQueue || next.queue == queue_) &&
        is_ready(*claim.progress, id))
      claim.progress->followers.push_back(id);
  }
}

// ---- Messages ----

Player::Admission Player::admit(const Head& head) {
  using Answer = Admission::Answer;
  if (head.seq <= ledger_.committed()) return {Answer::kUnwanted};
  // A peer is at most a window ahead of its commits, and those at most a window ahead of ours.
  if (head.seq > ledger_.committed() + 2 * protocol::kWindow) return {Answer::kMalformed};
  if (head.seq > last_joined_) return {Answer::kLater};
  Progress* found = nullptr;
  for (const std::unique_ptr<Progress>& progress : plays_) {
    if (progress->play.seq != head.seq) continue;
    if (progress->play.operation != head.operation) return {Answer::kOtherCall};
    if (progress->play.script->topic() == head.label.topic) found = progress.get();
  }
  if (found == nullptr) return {Answer::kUnwanted};

  const Play& play = found->play;
  const std::optional<RowId> id = play.script->find_message(head.label);
  if (!id) return {Answer::kMalformed};
  const Row& row = play.script->rows()[*id];
  const bool may_be_short = play.script->notice_count() > 0 && !row.yields_result();
  if ((may_be_short ? head.ranks == 0 || head.ranks > row.ranks : head.ranks != row.ranks) ||
      head.votes != row.votes || (row.action == Action::kNotice && head.content.bytes > 0))
    return {Answer::kMalformed};
  if (found->outs.judge(play, row.guard) == Verdict::kVoid) return {Answer::kUnwanted};
  if (!play.board.claim(*id)) return {play.board.is_done(*id) ? Answer::kUnwanted : Answer::kLater};

  const Claim claim{found, *id};
  if (row.action == Action::kNotice) return {Answer::kWanted, claim, {.ranks = head.ranks}};
  const std::optional<uint64_t> place = play.buffers->place_for(*id, row, head.content);
  if (!place) {
    release(claim);
    return {Answer::kMalformed};
  }
  const Outcome outcome{head.content, *place, head.ranks};
  return {Answer::kWanted, claim, outcome, play.buffers->bytes_of(outcome)};
}

void Player::release(const Claim& claim) {
  LC_CHECK(claim.row().is_message());
  claim.play().board.release(claim.id);
}

void send_again(const Play& play, Carrier& carrier) {
  Outs outs;
  outs.reset(*play.script);
  send_from_board(play, outs, carrier, std::nullopt);
}

}  // namespace lc::script
