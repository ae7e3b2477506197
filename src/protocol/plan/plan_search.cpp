#include "protocol/plan/plan_search.hpp"

#include <cstdlib>
#include <utility>

#include "base/hash.hpp"
#include "protocol/core/ledger.hpp"

namespace lc::protocol {

namespace {

// The budget: what each call adds, and the most it holds, which is about a trial of every rival.
constexpr int64_t kIncomePermille = 15;
constexpr int64_t kFullBudgetPermille = 300;

// A smaller gain is not worth a change.
constexpr int64_t kLeastGainPermille = 10;
constexpr size_t kPairsOfOneTrial = 2;
constexpr size_t kPairsOfTwoTrials = 4;
// Even a trial that loses nothing is a risk: it may need new connections, or fresh memory.
constexpr int64_t kLeastPricePermille = 30;

// Until a few calls have shown the real noise.
constexpr int64_t kFirstNoisePermille = 150;
constexpr int64_t kLeastNoiseSamples = 3;
// A few samples may agree by luck, so five of them count double.
constexpr int64_t kDoubt = 25;
constexpr int64_t kLeastNoisePermille = 5;

// A favourite whose time has moved by this much more than the noise is in a new regime.
constexpr int64_t kNewRegimePermille = 200;
// A rival's first dismissal lasts a call for each of so many thousandths that its trials have lost.
// Later ones last twice as long as the one before, up to a limit.
constexpr int64_t kLossPerCallPermille = 2;
constexpr uint64_t kShortestDismissalCalls = 32;
constexpr uint32_t kMostDoublings = 5;

}  // namespace

PlanSearch::PlanSearch(Shape start, RivalsOf rivals_of)
    : rivals_of_(std::move(rivals_of)),
      favourite_(start),
      rivals_(rivals_of_(start)),
      budget_permille_(kFullBudgetPermille),
      next_trial_call_(kCallsBeforeTrials) {}

void PlanSearch::set_favourite(Shape shape) {
  if (std::exchange(favourite_, shape) != shape) rivals_ = rivals_of_(shape);
}

Shape PlanSearch::observe(Shape shape, Duration time) {
  ++calls_;
  const Sample sample{shape, time};
  settle_trial(sample);
  times_[shape].add(time.count());
  if (shape == favourite_ || usual_ == Duration::zero()) usual_ = Duration(times_[shape].median());
  if (previous_ && previous_->shape == shape) {
    noise_permille_.add(std::abs(gap_permille(time, previous_->time)));
  } else if (previous_) {
    add_pair(sample, *previous_);
    add_pair(*previous_, sample);
    adopt_if_it_won(previous_->shape, shape);
  }
  previous_ = sample;

  const Shape before = favourite_;
  for (size_t i = 0; favourite_ == before && i < rivals_.size(); ++i) judge(rivals_[i]);
  return choose();
}

// The upper quartile of unsigned normal values is 1.15 standard deviations.
int64_t PlanSearch::noise_permille() const {
  const int64_t samples = noise_permille_.size();
  if (samples < kLeastNoiseSamples) return kFirstNoisePermille;
  const int64_t deviation = noise_permille_.percentile(75) * 100 / 115;
  return std::max(kLeastNoisePermille, deviation + deviation * kDoubt / (samples * samples));
}

void PlanSearch::add_pair(const Sample& sample, const Sample& other) {
  Contest& contest = contests_[{sample.shape, other.shape}];
  if (contest.comparison.pairs() == 0) contest.usual = Duration(times_[other.shape].median());
  contest.comparison.add(gap_permille(sample.time, other.time));
  if (contest.dismissed_until_call) --contest.dismissals;
  contest.dismissed_until_call.reset();
}

// The budget has paid the expected loss, and now pays the real one instead.
void PlanSearch::settle_trial(const Sample& sample) {
  // A choice that has not been used within a window never will be.
  while (!pending_.empty() && pending_.front().call + kWindow < calls_) pending_.pop_front();
  const auto trial = std::ranges::find(pending_, sample.shape, &Trial::shape);
  if (trial == pending_.end()) return;
  budget_permille_ += trial->paid_permille - gap_permille(sample.time, usual_);
  pending_.erase(trial);
}

// Trials of an earlier favourite's rivals go on for a window, and a winner among them is not lost.
void PlanSearch::adopt_if_it_won(Shape shape, Shape other) {
  if (shape == favourite_ || std::ranges::count(rivals_, shape) > 0) return;
  const PairedComparison& comparison = contests_[{shape, other}].comparison;
  if (comparison.pairs() >= kPairsOfOneTrial &&
      comparison.estimate(noise_permille()).gap_permille < -kLeastGainPermille) {
    rivals_.push_back(shape);
  }
}

void PlanSearch::reopen_if_stale(Contest& contest) const {
  if (contest.usual == Duration::zero()) return;
  const int64_t moved = std::abs(gap_permille(usual_, contest.usual));
  if (moved > kNewRegimePermille && moved > kNewRegimePermille + noise_permille()) {
    contest = {};
  } else if (contest.dismissed_until_call && *contest.dismissed_until_call <= calls_) {
    contest = {.usual = contest.usual, .dismissals = contest.dismissals};
  }
}

void PlanSearch::judge(Shape rival) {
  Contest& contest = contest_of(rival);
  reopen_if_stale(contest);
  if (contest.dismissed_until_call || contest.comparison.pairs() < kPairsOfOneTrial) return;
  const auto [gap, error] = contest.comparison.estimate(noise_permille());
  // A single trial may have slipped between two bursts.
  const int64_t margin = contest.comparison.pairs() < kPairsOfTwoTrials ? 3 * error : error / 2;
  if (gap + margin < -kLeastGainPermille) {
    usual_ = Duration(times_[rival].median());
    set_favourite(rival);
  } else if (gap - 3 * error / 2 > -kLeastGainPermille || contest.comparison.full()) {
    const uint64_t lost =
        std::max(gap, kLeastPricePermille) * contest.comparison.pairs() / kPairsOfOneTrial;
    const uint64_t first = std::max(kShortestDismissalCalls, lost / kLossPerCallPermille);
    contest.dismissed_until_call =
        calls_ + (first << std::min(contest.dismissals++, kMostDoublings));
  }
}

// The one that may gain most. In a quiet network one trial settles a rival, so each waits for that.
std::optional<Shape> PlanSearch::most_promising() {
  std::optional<Shape> best;
  int64_t best_hope = INT64_MAX;
  for (const Shape rival : rivals_) {
    const Contest& contest = contest_of(rival);
    if (contest.dismissed_until_call) continue;
    const auto [gap, error] = contest.comparison.estimate(noise_permille());
    const int64_t pending =
        std::ranges::count(pending_, rival, &Trial::shape) + (previous_->shape == rival);
    if (pending > 0 && gap > 0) continue;
    if (const int64_t hope = gap - 2 * error / (1 + pending); hope < best_hope) {
      best_hope = hope;
      best = rival;
    }
  }
  return best;
}

Shape PlanSearch::choose() {
  budget_permille_ = std::min(kFullBudgetPermille, budget_permille_ + kIncomePermille);
  if (calls_ < next_trial_call_) return favourite_;
  const std::optional<Shape> rival = most_promising();
  if (!rival) return favourite_;
  const int64_t gap = contest_of(*rival).comparison.estimate(noise_permille()).gap_permille;
  // In noise a trial tells little, and a short run would end before it had paid off.
  const int64_t reserve = std::min(noise_permille(), kFullBudgetPermille - kIncomePermille);
  if (gap > 0 && budget_permille_ <= reserve) return favourite_;

  const int64_t price = std::max(gap, kLeastPricePermille);
  budget_permille_ -= price;
  pending_.push_back({*rival, calls_, price});
  // At uneven intervals, lest trials fall in step with something that the program does.
  next_trial_call_ = calls_ + 2 + mix(calls_) % 2;
  return *rival;
}

bool PlanSearch::settled() const {
  return std::ranges::all_of(rivals_, [&](Shape rival) {
    const auto contest = contests_.find({rival, favourite_});
    return contest != contests_.end() && contest->second.dismissals > 0;
  });
}

}  // namespace lc::protocol
