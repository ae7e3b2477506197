#include <fmt/ranges.h>

#include "recovery/sim/scarce_memory.hpp"
#include "recovery/sim/world.hpp"

namespace lc::faultsim {

namespace recovery = protocol::recovery;

namespace {

// What Linux's default limit on a socket's buffer holds, of small datagrams.
constexpr size_t kSocketDatagrams = 500;

}  // namespace

Process::Process(World& world, Rank self)
    : world_(world),
      scheduler_(world.scheduler),
      self_(self),
      node_(world.layout->node_of(self)),
      program_(world.history.programs[self]),
      timing_(2s, 120s, world.scenario.path_setup),
      supervisor_(timing_, *this, Time(0), [this](JobRank rank) {
        return world_.scenario.ranks_spin && !scheduler_.stopped(rank);
      }) {
  wake_at(world.dice.up_to(1ms));
  scheduler_.at(world.scenario.habits[self].joins_at, self, [this] { join(); });
}

void Process::notify(std::function<void(recovery::Supervisor&, Time)> event) {
  scheduler_.at(scheduler_.now(), self_, [this, event = std::move(event)] {
    attempt([&] { event(supervisor_, scheduler_.now()); });
    wake_at(scheduler_.now());
  });
}

void Process::send(JobRank to, ByteView datagram) {
  const ScarceMemory outside_the_process(ScarceMemory::kPlenty);
  scheduler_.point(self_);
  world_.on_datagram(self_, to, datagram);
  auto copy = std::make_shared<const Bytes>(datagram.begin(), datagram.end());
  world_.network.send_datagram(self_, to, datagram.size(),
                               [this, to, copy] { world_.processes[to].deliver(self_, copy); });
}

void Process::deliver(JobRank from, std::shared_ptr<const Bytes> datagram) {
  if (scheduler_.ended(self_)) return;
  if (socket_.size() == kSocketDatagrams) {
    ++world_.history.overflowed_datagrams;
    return;
  }
  socket_.emplace_back(from, std::move(datagram));
  wake_at(scheduler_.now());
}

// Even on an oversubscribed core, most wake-ups are prompt.
void Process::wake_at(Time when) {
  when = std::max(when, starved_until_);
  if (when >= wakes_at_) return;
  wakes_at_ = when;
  const Duration worst = world_.scenario.worst_wake_up;
  scheduler_.at(when + world_.dice.up_to(world_.dice.percent(5) ? worst : worst / 20), self_,
                [this, when] {
                  if (wakes_at_ == when) run_control_thread();
                });
}

bool Process::may_starve() const {
  if (world_.scenario.worst_starvation == 0s) return false;
  const std::span<const Rank> ranks = world_.layout->ranks_on(node_);
  const Rank spared = ranks[mix(world_.scenario.seed, node_) % ranks.size()];
  return spared != self_ && world_.processes[spared].is_member();
}

void Process::run_control_thread() {
  wakes_at_ = kNever;
  if (may_starve() && world_.dice.percent(10)) {
    starved_until_ = scheduler_.now() + world_.dice.up_to(world_.scenario.worst_starvation);
  }
  const Time began = scheduler_.now();
  for (const auto& [from, datagram] : std::exchange(socket_, {})) {
    attempt([&, from = from,
             bytes = datagram] { supervisor_.handle_datagram(from, *bytes, scheduler_.now()); },
            false);
  }
  Time due_at{};
  attempt([&] { due_at = supervisor_.advance(scheduler_.now()); });
  wake_at(due_at);
  read_at_ = began;
  if (is_member() && world_.memories[node_].ledger().frozen())
    program_.alarmed_at = std::min(program_.alarmed_at, scheduler_.now());
  if (std::exchange(holds_success_, false)) nudge();
  for (auto& [comm, outcome] : supervisor_.take_outcomes()) {
    world_.trace(self_,
                 fmt::format("outcome: last success {}, doubt to {}, agreed {}, blames {}: {}",
                             outcome.last_success, outcome.last_in_doubt, outcome.agreed,
                             outcome.complaint.blamed, outcome.complaint.detail));
    outcome_ = std::move(outcome);
    outcome_at_ = scheduler_.now();
    nudge();
  }
  if (awaits_verdict_ && !supervisor_.is_in_overtime(kComm)) {
    const recovery::Verdict verdict = supervisor_.verdict(kComm).value_or(recovery::Verdict{});
    const auto successes = std::ranges::count_if(
        program_.calls, [](const auto& call) { return call.result.has_value(); });
    end_shrink(verdict.continues_from(*outcome_, successes), verdict.complaint);
  }
  if (!exiting_ || !supervisor_.may_exit()) return;
  program_.exited_at = scheduler_.now();
  world_.on_exit(self_, false);
}

// A datagram whose handling fails is lost, so that happens no more often than on the network.
void Process::attempt(const std::function<void()>& step, bool retry_on_bad_alloc) {
  do {
    const bool fails =
        world_.scenario.scarce_memory && world_.dice.percent(retry_on_bad_alloc ? 50 : 2);
    try {
      const ScarceMemory scarce(fails ? int64_t{world_.dice.below(world_.dice.one_of({8, 40, 200}))}
                                      : ScarceMemory::kPlenty);
      return step();
    } catch (const std::bad_alloc&) {
    }
  } while (retry_on_bad_alloc);
}

void Process::join() {
  recovery::NodeMemory& memory = world_.memories[node_];
  const bool has_work =
      supervisor_.watch({kComm, self_, world_.layout, world_.members, &memory.ledger(),
                         memory.board(), false, world_.scenario.max_seats});
  if (has_work) wake_at(scheduler_.now());
  program_.joined_at = scheduler_.now();
  world_.trace(self_, "joins");
  schedule_call();
}

void Process::schedule_call() {
  const Scenario& scenario = world_.scenario;
  if (call_scheduled_ || finished_ || entered() == scenario.calls.size()) return;
  if (!scenario.calls[entered()].overlaps && std::max(returned_, ready_) < entered()) return;
  call_scheduled_ = true;
  const bool late =
      !scenario.calls[entered()].overlaps && world_.dice.percent(scenario.late_percent);
  Duration lateness = world_.dice.up_to(late ? scenario.worst_lateness : 5us);
  const bool straggles =
      scenario.straggler == node_ && self_ == world_.layout->ranks_on(node_).back();
  if (straggles && !scenario.calls[entered()].overlaps) lateness += scenario.stragglers_lateness;
  if (scenario.patience && !scenario.calls[entered()].overlaps) {
    Dice call(mix(scenario.seed, 13, entered()));  // Alike on all ranks.
    for (const uint32_t percent : {100, 30}) {
      if (call.below(world_.members.size()) == self_ &&
          mix(scenario.seed, entered()) % 100 < percent)
        lateness += world_.dice.up_to(scenario.changing_lateness);
    }
  }
  scheduler_.at(scheduler_.now() + scenario.calls[entered()].computes_for + lateness, self_,
                [this] { start_call(); });
}

void Process::start_call() {
  call_scheduled_ = false;
  if (finished_) return;
  program_.calls.push_back({scheduler_.now()});
  world_.on_entry(self_, entered());
  return_calls();
}

void Process::nudge() {
  scheduler_.at(scheduler_.now() + world_.dice.up_to(10us), self_, [this] { return_calls(); });
}

void Process::return_calls() {
  if (finished_ || scheduler_.over() || !is_member()) return;
  while (returned_ < entered() && settle(returned_ + 1, program_.calls[returned_])) {
    program_.calls[returned_++].returned_at = scheduler_.now();
  }
  const bool failed = returned_ > 0 && program_.calls[returned_ - 1].error;
  if (world_.scenario.local_completion && !failed) take_ready_values();
  if (world_.scenario.local_completion && failed) {
    for (Seq seq = 1; seq <= entered(); ++seq) world_.overwrite_input(self_, seq);
  }
  if (failed || returned_ == world_.scenario.calls.size()) return finish(failed);
  schedule_call();
}

void Process::take_ready_values() {
  for (ready_ = std::max(ready_, returned_); ready_ < entered(); ++ready_) {
    std::optional<Bytes> value = world_.take_output(self_, ready_ + 1);
    if (!value) return;
    program_.calls[ready_].ready_at = scheduler_.now();
    program_.calls[ready_].ready_value = std::move(*value);
    world_.overwrite_input(self_, ready_ + 1);
  }
}

// The rule by which the runtime turns the ledger and the outcome into what a call returns.
bool Process::settle(Seq seq, History::Call& call) {
  const bool committed = seq <= world_.memories[node_].ledger().committed();
  if (!outcome_ && (!committed || (holds_success_ = !may_return_success()))) return false;
  if (outcome_ &&
      (seq > outcome_->given_up_after || (!committed && seq > outcome_->last_success))) {
    call.error = {seq <= outcome_->last_in_doubt, outcome_->agreed, outcome_->last_success + 1,
                  outcome_->complaint, outcome_at_};
  } else if (committed || world_.is_bulk(seq) || world_.is_halo(seq)) {
    call.result = world_.stored_result(node_, seq);
  } else {
    const Seq from_end = outcome_->last_success - seq;
    const Bytes missing(1);
    call.result =
        from_end < outcome_->results.size() ? outcome_->results.rbegin()[from_end] : missing;
  }
  return true;
}

// As runtime::Watchdog's.
bool Process::may_return_success() const {
  if (world_.layout->node_count() == 1) return true;
  return scheduler_.now() - read_at_ <= timing_.longest_unread && !supervisor_.in_quarantine() &&
         !(supervisor_.was_paused() && world_.memories[node_].ledger().frozen());
}

void Process::finish(bool failed) {
  finished_ = true;
  if (failed && world_.scenario.shrinks) return begin_shrink();
  leave(failed ? world_.scenario.habits[self_].leaves_after : 0s);
}

// As runtime::await_verdict and runtime::shrink, up to the new communicator.
void Process::begin_shrink() {
  program_.shrinks = true;
  if (outcome_->agreed) return end_shrink(true, outcome_->complaint);
  notify([this](recovery::Supervisor& supervisor, Time now) {
    awaits_verdict_ = supervisor.begin_overtime(kComm, now);
  });
}

void Process::end_shrink(bool goes_on, const protocol::Complaint& complaint) {
  awaits_verdict_ = false;
  program_.has_shrunk = true;
  if (goes_on && !std::ranges::binary_search(complaint.blamed, self_))
    program_.goes_on_without = complaint.blamed;
  world_.trace(self_, fmt::format("goes on: {}, without {}", goes_on, complaint.blamed));
  leave(10s);
}

void Process::leave(Duration after) {
  const Scenario::Habits& habits = world_.scenario.habits[self_];
  scheduler_.at(scheduler_.now() + after, self_, [this, &habits] {
    world_.trace(self_, "leaves");
    program_.left_at = scheduler_.now();
    bool has_work = false;
    attempt([&] { has_work = supervisor_.leave(kComm, scheduler_.now()); });
    if (has_work) wake_at(scheduler_.now());
    scheduler_.at(scheduler_.now() + habits.exits_after, self_, [this] {
      attempt([this] { supervisor_.begin_exit(scheduler_.now()); });
      exiting_ = true;
      wake_at(scheduler_.now());
    });
  });
}

}  // namespace lc::faultsim
