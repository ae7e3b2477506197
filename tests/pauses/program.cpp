#include "pauses/program.hpp"

#include <fmt/format.h>

#include <deque>
#include <memory>
#include <optional>
#include <thread>

#include "baselines/communicator.hpp"
#include "pauses/pauses.hpp"

namespace lc::pauses {

namespace {

using namespace std::chrono_literals;

constexpr uint32_t kCallsInJob = 400;

void require(lc_status status) {
  if (status != LC_OK) throw Violation(lc_last_error());
}

struct Phase {
  static Phase draw(Dice& dice, int ranks, Repertoire repertoire) {
    Phase phase{.salt = dice.between(0, UINT32_MAX)};
    for (uint32_t i = dice.between(1, 4); i > 0; --i) {
      // Short calls overtake the slots of long ones only if several come in a row.
      const Shape shape = Shape::draw(dice, repertoire);
      phase.step.insert(phase.step.end(), shape.words <= 32 ? dice.between(1, 5) : 1, shape);
    }
    phase.calls = dice.one_of({10, 30, 80});
    phase.local_percent = dice.one_of({0, 30, 100});
    if (dice.percent(30)) phase.late_rank = dice.below(ranks);
    return phase;
  }

  uint64_t salt;
  std::vector<Shape> step;
  uint32_t calls;
  uint32_t local_percent;  // Of the waits, those that begin with local completion.
  std::optional<int> late_rank;
  std::optional<int> aborter;
};

// One rank's way through one phase.
class Player {
 public:
  Player(lc_comm* comm, const Phase& phase)
      : comm_(comm), phase_(phase), rank_(lc_comm_rank(comm)), own_(mix(phase.salt, rank_)) {}

  // Returns how many calls succeeded.
  uint32_t play() {
    const uint32_t depth = own_.one_of({0, 1, 3, 12, 12});
    for (uint32_t number = 0; number < phase_.calls && !failed_; ++number) {
      if (number % phase_.step.size() == 0 && phase_.late_rank == rank_) nap(1ms);
      if (own_.percent(5)) nap(own_.up_to(1ms));
      if (phase_.aborter == rank_) abort_in_time(number);
      issue(number, depth == 0 || own_.percent(3));
      if (phase_.local_percent == 100 && depth == 1 && !pending_.empty()) await_all_locally();
      while (pending_.size() > depth) finish_oldest();
    }
    if (own_.percent(30)) lc_comm_agree(comm_);
    while (!pending_.empty()) finish_oldest();
    while (!held_.empty()) release_oldest();
    return successes_;
  }

 private:
  struct Pending {
    std::unique_ptr<Call> call;
    lc_request* request = nullptr;
    lc_status status = LC_PENDING;
    bool given_back = false;  // Its buffers.
  };

  static void nap(Duration length) { std::this_thread::sleep_for(length); }

  // During a pause in the second half of the phase, or else in place of the last call.
  void abort_in_time(uint32_t number) {
    if (number + 1 == phase_.calls) {
      require(lc_comm_abort(comm_));
    } else if (number == phase_.calls / 2) {
      aborting_ = std::jthread([comm = comm_](const std::stop_token& stop) {
        if (prolong_next_pause(stop)) lc_comm_abort(comm);
      });
    }
  }

  void issue(uint32_t number, bool blocking) {
    const Shape shape = phase_.step[number % phase_.step.size()];
    Pending& pending = pending_.emplace_back(
        std::make_unique<Call>(comm_, shape, mix(phase_.salt, number, 0), own_));
    const lc_status status = pending.call->issue(blocking ? nullptr : &pending.request);
    if (blocking || status != LC_OK) note(pending, status);
  }

  // Checks an output as soon as there is one, and then reuses the buffers at once.
  void note(Pending& pending, lc_status status) {
    if (status == LC_PENDING) return nap(20us);
    pending.status = status;
    if (status != LC_OK && status != LC_READY) {
      if (status != LC_ERR_FAILED || !phase_.aborter) require(status);
    } else if (!pending.given_back) {
      pending.call->check();
    }
    pending.call->reuse_buffers();
    pending.given_back = true;
  }

  void await_locally(Pending& pending) {
    const bool polls = own_.percent(20);
    while (pending.status == LC_PENDING)
      note(pending, polls ? lc_test_local(pending.request) : lc_wait_local(pending.request));
  }

  // The last request's being ready makes the others ready too.
  void await_all_locally() {
    await_locally(pending_.back());
    for (Pending& pending : pending_) await_locally(pending);
  }

  void await(Pending& pending) {
    const uint32_t way = own_.below(6);
    while (pending.request != nullptr) {
      int done = 1;
      const lc_status status = way == 0   ? lc_test(&pending.request, &done)
                               : way == 1 ? lc_wait_for(&pending.request, 100e-6, &done)
                                          : lc_wait(&pending.request);
      note(pending, done == 0 && status == LC_OK ? LC_PENDING : status);
    }
  }

  void finish_oldest() {
    Pending& oldest = pending_.front();
    if (own_.percent(phase_.local_percent))
      own_.percent(20) ? await_all_locally() : await_locally(oldest);
    await(oldest);
    if (oldest.status == LC_OK && failed_) throw Violation("a success came after an error");
    failed_ = oldest.status != LC_OK;
    successes_ += !failed_;
    if (oldest.call->holds_shared_result()) held_.push_back(std::move(oldest.call));
    pending_.pop_front();
    while (!held_.empty() && own_.percent(50)) release_oldest();
  }

  void release_oldest() {
    held_.front()->check();
    held_.pop_front();
  }

  lc_comm* comm_;
  const Phase& phase_;
  int rank_;
  Dice own_;
  std::deque<Pending> pending_;
  std::deque<std::unique_ptr<Call>> held_;  // With shared results, which must not change.
  uint32_t successes_ = 0;
  bool failed_ = false;
  std::jthread aborting_;
};

// Returns the calls made.
uint32_t play_phase(lc_comm* comm, Dice dice, Repertoire repertoire) {
  const Phase phase = Phase::draw(dice, lc_comm_size(comm), repertoire);
  return Player(comm, phase).play();
}

void play_until_abort(lc_comm* world, Dice dice, Repertoire repertoire) {
  lc_comm* doomed = nullptr;
  require(lc_comm_dup(world, &doomed));
  Phase phase = Phase::draw(dice, lc_comm_size(world), repertoire);
  phase.calls = dice.between(1, 20);
  phase.aborter = dice.below(lc_comm_size(world));
  const auto successes = static_cast<int>(Player(doomed, phase).play());

  std::array extremes{successes, -successes};
  require(lc_allreduce(world, extremes.data(), extremes.data(), 2, LC_INT32, LC_MAX));
  if (extremes[0] != -extremes[1]) {
    lc_failure failure{};
    require(lc_comm_failure(doomed, &failure));
    throw Violation(fmt::format("from {} to {} calls succeeded; here {}, agreed {}, in doubt {}",
                                -extremes[1], extremes[0], successes, failure.agreed,
                                failure.in_doubt));
  }

  if (dice.percent(25) && phase.aborter != lc_comm_rank(world)) {
    lc_comm* survivors = nullptr;
    require(lc_comm_shrink(doomed, &survivors));
    play_phase(survivors, dice, repertoire);
    require(lc_comm_free(survivors));
  }
  lc_comm_free(doomed);
}

void play_on_a_part(lc_comm* world, Dice dice, Repertoire repertoire) {
  const uint64_t order = mix(dice.below(1000), lc_comm_rank(world));
  lc_comm* part = nullptr;
  require(lc_comm_split(world, order % 4 == 0, order % 1000, &part));
  play_phase(part, dice, repertoire);
  require(lc_comm_free(part));
}

void play_on_a_baseline(lc_comm* world, Dice dice) {
  const char* schedule = dice.one_of({"binomial", "doubling", "halving", "grid", "grid-agreed"});
  lc_comm* baseline = nullptr;
  require(baselines::dup(world, schedule, &baseline));
  play_phase(baseline, dice, Repertoire::kBaseline);
  require(lc_comm_free(baseline));
}

}  // namespace

void run_program(lc_comm* world, uint64_t seed, Repertoire repertoire) {
  for (uint32_t number = 0, calls = 0; calls < kCallsInJob; ++number) {
    Dice dice(mix(seed, number));
    const uint32_t choice = dice.below(10);
    try {
      if (choice < 5) calls += play_phase(world, dice, repertoire);
      if (choice >= 5 && choice < 8) play_until_abort(world, dice, repertoire);
      if (choice == 8) play_on_a_part(world, dice, repertoire);
      if (choice == 9) play_on_a_baseline(world, dice);
    } catch (const Violation& violation) {
      throw Violation(fmt::format("phase {} ({}): {}", number, choice, violation.what()));
    }
  }
}

}  // namespace lc::pauses
