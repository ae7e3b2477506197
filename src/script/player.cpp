#include "script/player.hpp"

#include <ranges>

#include "base/check.hpp"
#include "script/notices.hpp"

namespace lc::script {

namespace {

using Verdict = Outs::Verdict;

Body body_of(const Play& play, const Row& row, const Outcome& outcome) {
  const bool has_body = !row.sends.empty() && outcome.content.bytes > 0;
  return {has_body ? play.buffers->bytes_of(outcome) : ByteView(), outcome.place};
}

// From a position in a queue whose row is claimed. A queue's first folds are claimed in order and
// are never dormant, so a few probes spare a player the lines of all that others have played.
uint32_t last_of_claimed_folds(const Play& play, QueueId queue, uint32_t position) {
  const std::span<const RowId> folds = play.script->first_folds(queue);
  for (const uint32_t stride : {32, 8, 2}) {
    while (position + stride < folds.size() && !play.board.is_free(folds[position + stride]))
      position += stride;
  }
  return position;
}

// A pass over a body empties the nearest cache and takes microseconds. These two begin, before it,
// to fetch the lines that the player will want afterwards.
void prefetch_links(const Row& row) {
  prefetch_lines<1>(row.followers.data());
  if (row.sends.empty()) return;
  prefetch(row.sends.data(), row.sends.size_bytes());
  prefetch(row.send_guards.data(), row.send_guards.size_bytes());
}

// Of a queue, in which a fold may have a twin for a node that is out.
void prefetch_next(const Play& play, std::span<const RowId> rest) {
  for (const RowId id : rest | std::views::take(2)) {
    prefetch(&play.script->rows()[id], sizeof(Row));
    play.board.prefetch_for_claim(id);
  }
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
  // Or its board would still be an earlier play's. A single node's commits may lag.
  LC_CHECK(play.seq <= ledger_.committed() + protocol::kWindow ||
           play.seq <= ledger_.last_decided_alone() + protocol::kWindow);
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

void Player::warm_up() {
  for (const std::unique_ptr<Progress>& progress : plays_) {
    const Play& play = progress->play;
    if (play.script->topic() != Topic::kAgreement || !play.operation.is_bulk() || has_ended(play))
      continue;
    play.script->prefetch();
    play.board.prefetch(play.script->rows().size());
    return play.buffers->rehearse();
  }
}

std::optional<Action> Player::play(Reach reach) {
  const std::optional<Claim> claimed = claim(reach);
  if (!claimed) return std::nullopt;
  const Action action = claimed->row().action;
  if (const std::optional<Outcome> outcome = make(*claimed)) finish(*claimed, *outcome);
  return action;
}

// ---- Finding a row ----

std::optional<Player::Claim> Player::claim(Reach reach) {
  for (const std::unique_ptr<Progress>& progress : plays_) {
    const Play& play = progress->play;
    if (play.script->has_long_end() && has_ended(play)) continue;
    std::optional<RowId> id = claim_follower(*progress);
    if (!id && reach == Reach::kOwnFolds) id = claim_own_fold(*progress);
    if (!id && reach > Reach::kOwnFolds) id = claim_in_queues(*progress, reach);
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

// The link of a node that is out has no time to spare.
std::optional<RowId> Player::claim_own_fold(Progress& progress) const {
  const Script& script = *progress.play.script;
  if (queue_ >= script.queue_count()) return std::nullopt;
  const std::span<const RowId> folds = script.first_folds(queue_);
  if (progress.passed[queue_] >= folds.size() ||
      progress.outs.judge(progress.play, script.rows()[folds.front()].guard) != Verdict::kHolds)
    return std::nullopt;
  return claim_first(progress, queue_, folds.size());
}

std::optional<RowId> Player::claim_in_queues(Progress& progress, Reach reach) const {
  const size_t count = progress.passed.size();
  // The player may have passed a stand-in's rows while those were dormant.
  if (const std::optional<RowId> summons = progress.play.script->summons();
      summons && !progress.is_summoned && progress.play.board.is_done(*summons)) {
    progress.is_summoned = true;
    std::ranges::fill(progress.passed, 0);
  }
  // A look at a long end takes the line of each row that has been done since from another core.
  const Script& script = *progress.play.script;
  const size_t before_end = script.queue(kCommonQueue).size() - script.has_long_end();
  std::optional<RowId> id = claim_first(progress, kCommonQueue, before_end);
  if (!id && reach == Reach::kAllQueues) id = claim_neglected(progress);
  if (!id && queue_ < count && queue_ != kCommonQueue) id = claim_first(progress, queue_);
  for (size_t step = 1; !id && reach == Reach::kAllQueues && step <= count; ++step) {
    const QueueId other = (queue_ + step) % count;
    if (other != kCommonQueue && other != queue_) id = claim_first(progress, other);
  }
  return !id && script.has_long_end() ? claim_first(progress, kCommonQueue) : id;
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

// Among the queue's rows before `end`.
std::optional<RowId> Player::claim_first(Progress& progress, QueueId queue, size_t end) const {
  const Board& board = progress.play.board;
  const std::span<const RowId> rows = progress.play.script->queue(queue);
  for (uint32_t& passed = progress.passed[queue]; passed < std::min(end, rows.size()); ++passed) {
    const RowId id = rows[passed];
    const Verdict verdict =
        progress.outs.judge(progress.play, progress.play.script->rows()[id].guard);
    if (verdict == Verdict::kDormant || verdict == Verdict::kVoid) continue;
    if (!board.is_free(id)) {
      if (queue != queue_) passed = last_of_claimed_folds(progress.play, queue, passed);
      continue;
    }
    if (!is_ready(progress, id)) return std::nullopt;
    if (!board.claim(id)) continue;
    if (queue == queue_) prefetch_next(progress.play, rows.subspan(passed + 1));
    return id;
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
    if (row.action == Action::kDecide) return !play.buffers->lags() || may_step_out(play);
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
  if (row.action == Action::kNotice) return !closes || close_notices(play);
  const Verdict verdict = progress.outs.judge(play, row.guard);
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
  if (action == Action::kReport)
    return ledger_.may_acknowledge(play.seq, play.operation.small_result_bytes());
  if (action != Action::kVote) return true;
  const protocol::Ledger::Promises promises = ledger_.promises();
  return promises.voted + 1 == play.seq && promises.acked >= play.seq;
}

// ---- Playing it ----

std::optional<Outcome> Player::make(const Claim& claim) {
  const Play& play = claim.play();
  const Row& row = claim.row();
  LC_CHECK(!row.is_message());
  if (row.forwards()) return play.board.outcome(row.needs.front());
  if (row.action == Action::kDecide) return Outcome{.ranks = may_step_out(play) ? row.ranks : 0};
  if (!row.reduces()) return Outcome{};
  if (ledger_.frozen()) return std::nullopt;
  prefetch_links(row);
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
  if (row.action == Action::kDecide && outcome.ranks > 0)
    ledger_.mechanisms().count(protocol::Mechanism::kSteppingOut);
  if (row.action == Action::kReport)
    return ledger_.acknowledge(play.seq, play.operation.small_result_bytes());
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
    if (id == play.script->last_row() && play.script->has_long_end()) continue;
    const Row& next = play.script->rows()[id];
    // In another's queue, a sum would wait behind all of that rank's folds.
    const bool is_sum = next.reduces() && !next.reads_inputs();
    if ((is_sum || next.queue == kCommonQueue || next.queue == queue_) &&
        is_ready(*claim.progress, id))
      claim.progress->followers.push_back(id);
  }
  // On a late node many addends wait, and it would take them all before it looked at a queue.
  const std::optional<RowId> decision = play.script->decision();
  if (decision && play.board.is_free(*decision) && may_step_out(play))
    claim.progress->followers.push_back(*decision);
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
  prefetch(&row, sizeof row);
  play.board.prefetch_for_claim(*id);
  const bool may_be_short = play.script->notice_count() > 0 && !row.yields_result();
  if ((may_be_short ? head.ranks == 0 || head.ranks > row.ranks : head.ranks != row.ranks) ||
      head.votes != row.votes || (row.action == Action::kNotice && head.content.bytes > 0))
    return {Answer::kMalformed};
  if (found->outs.judge(play, row.guard) == Verdict::kVoid) return {Answer::kUnwanted};
  if (!play.board.claim(*id)) return {play.board.is_done(*id) ? Answer::kUnwanted : Answer::kLater};

  const Claim claim{found, *id};
  prefetch_links(row);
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
