#include "gate.hpp"

#include <c10/util/StringUtil.h>

#include <ranges>

namespace lc::pytorch {

namespace {

const std::thread::id kNobody;
constexpr Clock::duration kLookForDeadlock = Milliseconds(5);
constexpr const char* kDestroyed = "the group has been destroyed";
constexpr const char* kPlacesDiffer =
    "the calls differ: ranks have issued this collective from different places, after a callback "
    "failed or waited for a later collective";
constexpr const char* kKindsDiffer =
    "the calls differ: ranks have made different kinds of collective, or given different lists of "
    "tensors";
constexpr const char* kNumbersDiffer =
    "the calls differ: some ranks have given complex tensors, and others real ones";
constexpr const char* kPassed =
    "the calls differ, or may: a callback has issued this collective before an earlier one of the "
    "same function has started. End your own futures in the order of their callbacks, and drop "
    "none";

thread_local Gate* served = nullptr;  // By this thread.

bool has_copies(const Footprint* footprint) { return footprint && footprint->has_copies(); }

}  // namespace

void Gate::serve() {
  served = this;
  Lock lock(mutex_);
  while (!is_over_) {
    work_for_thread_.wait(lock,
                          [&] { return ender_ == kNobody && (has_turns() || is_finishing_); });
    ender_ = std::this_thread::get_id();
    while (has_turns()) end_next(lock, kLongestWait);
    ender_ = kNobody;
    is_over_ |= is_finishing_;
  }
  served = nullptr;
}

void Gate::finish() {
  if (::getpid() != process_) return;  // A forked child may have inherited the mutex locked.
  const Lock lock(mutex_);
  is_finishing_ = true;
  work_for_thread_.notify_one();
}

void Gate::finish_for_exit() {
  if (const Lock lock(mutex_); !stop_) stop_.emplace(Error::kOther, "the program is exiting");
  is_exiting_ = true;
  finish();
}

void Gate::abort() {
  const py::gil_scoped_acquire gil;
  handle_->attr("abort")();
}

bool Gate::fail_if_stuck() {
  {
    const Lock lock(mutex_);
    if (held_.empty() || !in_callback_since_ || Clock::now() - *in_callback_since_ < timeout())
      return false;
    stop_.emplace(Error::kOther,
                  c10::str("a future's callback has not returned within ", timeout().count() / 1e3,
                           " s: the collectives that were asked for after it wait for that"));
    is_over_ = true;
  }
  abort();
  advance_until([] { return false; });
  return true;
}

void Gate::add(const std::shared_ptr<Turn>& turn, bool caller_waits) {
  require(::getpid() == process_, "a forked child cannot use its parent's group");
  Lock lock(mutex_);
  Origin* origin = turn->origin();
  if (origin && is_finishing_)
    throw Error(Error::kArgument, is_exiting_ ? stop_->what() : kDestroyed);
  if (origin && origin->added) origin->added = disturbances_.take_added();
  if (origin && !is_own_thread()) latest_caller_ = ::pthread_self();
  if (!is_own_thread()) latest_ = turn;
  turn->position_ = ++turns_;
  turn->issuer_ = served;
  turn->look_at_tensors(true);  // One may have come and gone within the call.
  // On the thread that ends turns, it comes from the callback whose turn it is.
  const bool is_held =
      !origin || (!is_own_thread() && (is_closed() || must_follow_an_open_one(*turn)));
  is_held ? held_.push_back(turn) : issue(turn);
  const bool must_end_it = is_own_thread() || is_over_;
  lock.unlock();
  if (must_end_it) return advance_until([&] { return turn->has_ended(); });
  if (is_held || !caller_waits) work_for_thread_.notify_one();
}

bool Gate::release_inputs(const Turn& turn, const std::function<void()>& read) {
  const Lock lock(mutex_);
  const auto place = std::ranges::find(held_, &turn, &std::shared_ptr<Turn>::get);
  if (place == held_.end()) return true;
  const auto writes_them = [&](const Footprint* earlier) {
    return earlier && turn.footprint()->copies_output_of(*earlier);
  };
  if (std::ranges::any_of(open_, writes_them, &Turn::footprint) ||
      std::ranges::any_of(held_.begin(), place, writes_them, &Turn::footprint))
    return false;
  read();
  return true;
}

bool Gate::wait_for(const Turn& turn, Signals signals, Clock::time_point limit) {
  if (is_own_thread()) advance_until([&] { return turn.has_ended(); });
  for (Clock::time_point now = Clock::now(); !turn.has_ended() && now < limit; now = Clock::now()) {
    avoid_deadlock(turn.position(), [&] { return turn.has_ended(); });
    wait_briefly_for(turn, std::min(served ? kLookForDeadlock : kLongestWait, limit - now));
    if (!turn.has_ended() && signals == Signals::kHandled) run_signal_handlers();
  }
  return turn.has_ended();
}

void Gate::wait_for_python(const std::function<void()>& wait) try {
  wait();
} catch (const py::error_already_set&) {
  if (is_pytorchs_own_call()) await_all_turns(Signals::kLeftPending);
  throw;
}

void Gate::await_all_turns(Signals signals) {
  if (is_own_thread() || ::getpid() != process_) return;
  const WithoutGil without_gil;
  Lock lock(mutex_);
  const std::shared_ptr<Turn> latest = latest_.lock();
  lock.unlock();
  if (latest) wait_for(*latest, signals);
}

void Gate::await_writers_of(const Extents& memory) {
  if (served || ::getpid() != process_) return;
  if (const std::shared_ptr<Turn> writer = last_writer_of(memory))
    wait_for(*writer, Signals::kHandled);
}

std::shared_ptr<Turn> Gate::last_writer_of(const Extents& memory) {
  const Lock lock(mutex_);
  for (const auto* turns : {&held_, &open_}) {
    for (const std::shared_ptr<Turn>& turn : *turns | std::views::reverse)
      if (turn->footprint() && turn->footprint()->writes(memory)) return turn;
  }
  return nullptr;
}

void Gate::wait_briefly_for(const Turn& turn, Clock::duration patience) {
  const Clock::time_point limit = Clock::now() + patience;
  Lock lock(mutex_);
  const auto next_is_for_anyone = [&] {
    return !issued_.empty() && issued_.front()->ender_ == Turn::kAnyone;
  };
  const auto may_end_one = [&] { return ender_ == kNobody && next_is_for_anyone(); };
  news_for_waiters_.wait_until(lock, limit, [&] { return turn.has_ended() || may_end_one(); });
  if (turn.has_ended() || !may_end_one()) return;
  ender_ = std::this_thread::get_id();
  do {
    end_next(lock, patience, true);
  } while (!turn.has_ended() && next_is_for_anyone() &&
           (patience = limit - Clock::now()).count() > 0);
  ender_ = kNobody;
  if (has_turns() || is_finishing_) work_for_thread_.notify_one();
}

void Gate::advance_until(const std::function<bool()>& done) {
  while (!done()) {
    Lock lock(mutex_);
    if (!(is_own_thread() || is_over_) || !has_turns()) return;
    end_next(lock, kLongestWait);
  }
}

void Gate::avoid_deadlock(uint64_t position, const std::function<bool()>& done) {
  if (!served || served == this) return;
  Lock lock(mutex_);
  for (const std::shared_ptr<Turn>& turn : held_) {
    if (turn->issuer_ != served) continue;
    if (!turn->origin() || turn->position_ > position) break;
    turn->holds_up_issuer_ = true;
  }
  lock.unlock();
  served->release_thread_of(*this, done);
}

// What a callback issues in another group is labelled, so it can take no other collective's place.
void Gate::release_thread_of(const Gate& other, const std::function<bool()>& unless) {
  const auto holds_it_up = [&](const std::shared_ptr<Turn>& turn) {
    return turn->issuer_ == &other && turn->holds_up_issuer_;
  };
  if (const Lock lock(mutex_); std::ranges::none_of(held_, holds_it_up)) return;
  if (unless()) return;
  Lock lock(mutex_);
  std::shared_ptr<Turn> last;
  for (auto turn = held_.begin(); turn != held_.end();) {
    if (!holds_it_up(*turn)) {
      ++turn;
      continue;
    }
    if (last && must_follow_an_open_one(**turn)) break;  // The caller comes again.
    issue(last = *turn);
    turn = held_.erase(turn);
  }
  lock.unlock();
  advance_until([&] { return !last || last->has_ended(); });
}

void Gate::issue(std::shared_ptr<Turn> turn) {
  if (const Origin* origin = turn->origin()) {
    if (running_callbacks_ > 0) turn->look_at_tensors(true);
    open_with_copies_ += has_copies(open_.emplace_back(turn)->footprint());
    stop_ ? turn->turn_away(*stop_)
          : turn->issue(disturbances_.place_of(*origin, running_callbacks_ > 0));
  } else {
    count_running_callbacks(1);
  }
  issued_.push_back(std::move(turn));
}

void Gate::issue_first_held() {
  std::shared_ptr<Turn> first = std::move(held_.front());
  held_.pop_front();
  issue(std::move(first));
}

void Gate::count_running_callbacks(int change) {
  for (const std::shared_ptr<Turn>& turn : held_) turn->look_at_tensors(running_callbacks_ > 0);
  running_callbacks_ += change;
}

void Gate::issue_all_that_may_start() {
  while (running_callbacks_ == 0 && !held_.empty() && held_.front()->origin() &&
         !must_follow_an_open_one(*held_.front()))
    issue_first_held();
}

bool Gate::must_follow_an_open_one(const Turn& turn) const {
  const Footprint* own = turn.footprint();
  return own && (own->has_copies() || open_with_copies_ > 0) &&
         std::ranges::any_of(
             open_, [&](const Footprint* open) { return open && own->must_follow(*open); },
             &Turn::footprint);
}

void Gate::end_next(Lock& lock, Clock::duration patience, bool is_waiter) {
  if (issued_.empty()) {
    if (running_callbacks_ > 0) disturbances_.note_turn_brought_forward();
    issue_first_held();
  }
  std::shared_ptr<Turn> turn = std::move(issued_.front());
  issued_.pop_front();
  in_callback_since_ = turn->origin() ? std::nullopt : std::optional(Clock::now());
  lock.unlock();
  if (turn->await(patience) && (!is_waiter || turn->keep_for_waiter())) {
    turn->end();
    turn->has_ended_ = true;
    turn.reset();  // Without the mutex, since the end of a tensor may run any code.
  }
  lock.lock();
  if (turn) return issued_.push_front(std::move(turn));
  if (running_callbacks_ > 0) in_callback_since_ = Clock::now();
  news_for_waiters_.notify_all();
}

bool Gate::is_idle() {
  const Lock lock(mutex_);
  return open_.empty() && !is_closed();
}

void Gate::note_seen(uint64_t position) {
  if (is_own_thread()) return;  // What a callback has seen depends on timing.
  uint64_t known = seen_;
  while (known < position && !seen_.compare_exchange_weak(known, position)) continue;
}

std::optional<Error> Gate::reason_for_stop() {
  const Lock lock(mutex_);
  return stop_;
}

void Gate::require_same_places(const Place& place, const Origin& origin) {
  Lock lock(mutex_);
  if (origin.added && place.callbacks_differ() && running_callbacks_ > 0)
    disturbances_.note_passing_unlike();
  if (place.differs() || place.anyone_passes())
    stop_.emplace(Error::kMismatch, place.differs() ? kPlacesDiffer : kPassed);
  if (place.numbers_differ()) stop_.emplace(Error::kMismatch, kNumbersDiffer);
  if (place.kinds_differ()) stop_.emplace(Error::kMismatch, kKindsDiffer);
  if (!stop_ || stop_->kind != Error::kMismatch) return;
  const Error mismatch = *stop_;
  lock.unlock();
  abort();
  throw mismatch;
}

Error Gate::error_of(lc_status status, const std::string& text, uint64_t number) {
  const py::gil_scoped_acquire gil;
  const py::object error = handle_->attr("error_of")(static_cast<int>(status), py::bytes(text));
  if (status == LC_ERR_FAILED) {
    if (!has_failed()) first_failed_ = number;
    error.attr("sequence") = first_failed_.load();  // The library counts our comparisons too.
  }
  return {status == LC_ERR_ARGUMENT ? Error::kArgument : Error::kOther, py::str(error),
          share(error)};
}

void Gate::collective_has_ended(const Turn& turn) {
  const Lock lock(mutex_);
  open_with_copies_ -= has_copies(turn.footprint());
  open_.erase(std::ranges::find(open_, &turn, &std::shared_ptr<Turn>::get));
  issue_all_that_may_start();
}

void Gate::callback_has_returned() {
  const Lock lock(mutex_);
  count_running_callbacks(-1);
  if (running_callbacks_ == 0) in_callback_since_.reset();
  // It may have found its group destroyed, and later collectives must not take the place of its
  // own.
  if (!held_.empty() && is_finishing_ && !stop_) stop_.emplace(Error::kOther, kDestroyed);
  issue_all_that_may_start();
}

void Gate::note_added(const std::string& function) {
  const Lock lock(mutex_);
  disturbances_.note_added(function);
}

void Gate::note_failed_callback() {
  const Lock lock(mutex_);
  disturbances_.note_failed_callback();
}

void Gate::note_own_failure() {
  const Lock lock(mutex_);
  disturbances_.note_own_failure();
}

}  // namespace lc::pytorch
