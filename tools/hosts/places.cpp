#include "hosts/places.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>

#include "hosts/redial.hpp"
#include "launch/signal_merger.hpp"

namespace lc::hosts {
namespace {

using enum Machine::State;
using enum bootstrap::Role;
using enum Goodbye::Reason;
using launch::FailureKind;

constexpr int kHostLost = 255;  // The exit code, as from ssh.
constexpr Duration kTimeToMeet = std::chrono::seconds(5);

std::vector<uint32_t> ranks_by_node(const Job& job) {
  std::vector<uint32_t> ranks;
  for (const Host& host : std::span(job.hosts).first(job.hosts.size() - job.spares))
    ranks.push_back(host.ranks);
  return ranks;
}

bool is_stranded(const Machine& machine, Time now) {
  return !machine.has_started_ranks && now - machine.in_touch_at >= kTimeToMeet;
}

// A replacement one of whose ranks has ended for good. Its launcher would keep the place.
bool is_spoiled(const Machine& holder) {
  return holder.runs() && !holder.is_in_job && !holder.has_finished_a_rank &&
         holder.failure != Machine::kNoFailure;
}

// A shutdown may end the remote shell before the daemon can tell of its signal.
bool has_vanished(const Machine& machine, Time now) {
  return machine.is_just_after_a_finish && !machine.is_connected &&
         (machine.state == kGone ||
          now - machine.connected_at >= time_to_redial(machine.connected_at - machine.heard_at));
}

SpareRule::Sign sign_of(const Machine& holder, Time now) {
  using enum SpareRule::Sign;
  if (holder.has_finished_a_rank) return has_vanished(holder, now) ? kFailed : kFinished;
  if (!holder.runs()) return holder.exit_code == 0 ? kFinished : kFailed;
  // The end of its connection says nothing, since the head calls again.
  if (now - holder.heard_at < kUnheardAfter && !holder.is_stopped) return kRuns;
  // One that has no state yet is not worth waiting for.
  return holder.is_in_job ? kUnheard : kFailed;
}

bool may_be_shut_down(const Machine& machine, Time now) {
  return now - machine.finished_at < launch::SignalMerger::kWindow ||
         (machine.is_just_after_a_finish && !machine.is_connected);
}

void dismiss(Machine& machine, Goodbye::Reason reason = kReplaced) {
  machine.state = kGone;
  machine.send(Goodbye{reason});
}

}  // namespace

Places::Places(const Job& job, const Settings& settings, std::deque<Machine>& machines,
               InputFeed& input, launch::Voice say)
    : job_(job),
      settings_(settings),
      machines_(machines),
      input_(input),
      say_(std::move(say)),
      places_(job.hosts.size() - job.spares),
      rule_(ranks_by_node(job), settings.timeout) {}

void Places::handle(Machine& machine, const launch::Report& report) {
  if (machine.state == kOusted) return;
  if (const auto* calling = std::get_if<launch::Calling>(&report)) machine.is_met = calling->is_met;
  if (const auto* started = std::get_if<launch::Started>(&report))
    handle_started(machine, started->starts);
  if (const auto* failed = std::get_if<launch::Failed>(&report))
    machine.failure = std::min(machine.failure, {failed->kind, machine.heard_at});
  const auto* finished = std::get_if<launch::Finished>(&report);
  if (finished != nullptr && machine.state == kHolding) {
    if (!machine.has_finished_a_rank) {
      machine.finished_at = machine.heard_at;
      machine.is_just_after_a_finish = true;
    }
    machine.has_finished_a_rank = !finished->is_withdrawn;
    machine.has_outlived_a_loss |= finished->is_after_a_loss;
    if (machine.has_finished_a_rank) recall(places_[machine.node].claimant);
  }
  if (const auto* formed = std::get_if<launch::Formed>(&report))
    handle_formed(machine, formed->generation);
  const auto* rejoining = std::get_if<launch::Rejoining>(&report);
  if (rejoining != nullptr && machine.state == kHolding)
    rule_.handle(machine.node, *rejoining, machine.heard_at);
}

void Places::handle_started(Machine& machine, uint32_t starts) {
  Place& place = places_[machine.node];
  place.starts = std::max(place.starts, starts);
  is_founded_ = true;
  if (std::exchange(machine.has_started_ranks, true) || machine.state == kRecalled) return;
  machine.is_in_job = machine.role != kReplacement;
  if (machine.node == 0 && machine.role == kStandIn) feed(machine);
  rule_.handle_formed(machine.node, machine.heard_at);
  give_place_to(machine);
}

void Places::handle_formed(Machine& machine, uint64_t generation) {
  generation_ = std::max(generation_, generation);
  for (Place& each : places_) {  // All have had ranks, though we may not have heard so.
    if (std::exchange(each.starts, std::max(each.starts, 1U)) == 0) recall(each.claimant);
  }
  Place& place = places_[machine.node];
  machine.is_in_job = true;
  // Its report may be so late that another has been granted the place since.
  const bool is_ousted = !has_a_place(machine) && place.holder->has_started_ranks &&
                         !place.holder->is_in_job &&
                         place.holder->started_at > machine.started_at && place.holder->runs();
  if (generation <= place.generation || is_ousted) return;
  place.generation = generation;
  rule_.handle_formed(machine.node, machine.heard_at);
  give_place_to(machine);
}

void Places::handle(Machine& machine, const Ended& ended) {
  if (machine.state == kOusted) return dismiss(machine);
  const Time now = machine.heard_at;
  // A spare tires of waiting for ranks that compute for long, and a founder of waiting for a spare.
  // They must then come again.
  const bool has_tired =
      (machine.role == kReplacement || (!is_founded_ && awaits_a_stand_in(now))) &&
      !machine.has_started_ranks && now - machine.started_at >= settings_.startup_timeout;
  if (has_tired && machine.state == kHolding && input_.can_rewind()) {
    const Time in_touch_at = machine.in_touch_at;
    start(machine, machine.node, machine.role, now);
    machine.in_touch_at = in_touch_at;
    return;
  }
  if (machine.state == kHolding && WIFSIGNALED(ended.status)) {
    say_(fmt::format("the launcher of node {} ({}) was {}", machine.node, machine.name,
                     launch::describe_status(ended.status)));
  }
  note_end(machine, launch::exit_code_of(ended.status),
           {WIFSIGNALED(ended.status) ? FailureKind::kDeath : FailureKind::kForced, now});
  machine.ended_at = now;
  machine.state =
      !has_a_place(machine) && (machine.state == kRecalled || has_tired) ? kIdle : kEnded;
}

// A shutdown may reach the ranks first, so that their launcher is gone before it can take back
// their Finished.
void Places::handle(Machine& machine, const Signal& signal) {
  if (!signal.is_just_after_a_finish || !std::exchange(machine.has_finished_a_rank, false)) return;
  machine.exit_code = 128 + signal.number;
  machine.failure = {FailureKind::kDeath, machine.heard_at};
}

void Places::lose(Machine& machine, const std::string& what) {
  if (machine.state != kEnded) say_(what + " " + machine.name);
  if (machine.runs()) note_end(machine, kHostLost, {FailureKind::kDeath, machine.heard_at});
  give_up(machine, machine.state == kOusted ? kReplaced : kLost);
}

void Places::give_up(Machine& machine, Goodbye::Reason reason) {
  if (machine.runs() || machine.state == kOusted) {
    say_(fmt::format("if {0} has more output, it saves that as {1}", machine.name,
                     machine.saved_output));
  }
  dismiss(machine, reason);
}

void Places::note_end(Machine& machine, int exit_code, Machine::Failure failure) {
  if (machine.state == kClaiming) places_[machine.node].claimant = nullptr;
  if (machine.state != kHolding) return;
  if (exit_code != 0) machine.exit_code = exit_code;
  machine.failure = std::min(machine.failure, failure);
}

void Places::recall(Machine* machine) {
  if (machine == nullptr) return;
  if (machine->state == kClaiming) places_[machine->node].claimant = nullptr;
  machine->state = kRecalled;
  machine->send(Recall{});
}

bool Places::awaits(const Machine& machine) const {
  if (machine.state == kOusted) return true;
  return machine.runs() &&
         (machine.state == kHolding || places_[machine.node].generation < generation_);
}

void Places::advance(Time now) {
  if (node_0() == nullptr) return begin_if_ready(now);
  if (is_founded_ && std::ranges::none_of(machines_, &Machine::carries_job)) {
    recall_replacements();
  } else if (job_.spares > 0) {
    send_spares(now);
  }
  note_final_losses(now);
}

// A replacement has its place before its first world. Without one, the old holder's loss stands.
void Places::recall_replacements() {
  for (const Place& place : places_) {
    recall(place.claimant);
    if (place.holder->state != kHolding) continue;
    note_end(*place.holder, kHostLost, {FailureKind::kDeath, place.holder->started_at});
    recall(place.holder);
  }
}

// Each host has the start-up timeout once, from when it is first used.
bool Places::awaits_a_stand_in(Time now) const {
  const Machine* spare = next_spare(now);
  const bool is_untried = spare != nullptr && spare->started_at == Time(0);
  return now - latest_debut_ <
         settings_.startup_timeout + (is_untried ? 2 * kTimeToMeet : Duration(0));
}

void Places::note_final_losses(Time now) {
  const size_t spares =
      std::ranges::count_if(machines_, [&](const Machine& each) { return each.state < kHolding; });
  size_t vacant = 0;
  bool has_finished = false;
  bool has_a_loss = false;
  for (const Place& place : places_) {
    has_a_loss |= place.holder->has_outlived_a_loss || place.holder->exit_code != 0;
    if (place.holder->runs()) continue;
    ++vacant;
    has_finished |= place.holder->has_finished_a_rank && !may_be_shut_down(*place.holder, now);
    const bool is_hopeless = vacant > spares || !awaits_a_stand_in(now);
    if (place.starts == 0 && is_hopeless && !failed_start_) failed_start_ = place.holder->exit_code;
  }
  const bool is_final = has_finished || vacant > spares || 2 * vacant > places_.size() ||
                        (2 * vacant == places_.size() && !node_0()->runs());
  if (!is_final || !has_a_loss || !is_founded_ || std::exchange(has_lost_a_node_, true)) return;
  for (const Place& place : places_) place.holder->send(NodeLost{});
}

// Spares stand in for hosts that cannot be started, and nobody waits for the other spares.
void Places::begin_if_ready(Time now) {
  const auto is_left = [](const Machine& each) { return each.state != kGone; };
  if (std::ranges::count_if(machines_, is_left) < std::ssize(places_)) failed_start_ = kHostLost;
  std::vector<Machine*> chosen;
  auto spare = machines_.begin() + std::ssize(places_);
  for (uint32_t node = 0; node < places_.size(); ++node) {
    Machine* machine = &machines_[node];
    while (machine->state != kIdle) {
      if (machines_[node].state != kGone || spare == machines_.end()) return;
      machine = &*spare++;
    }
    chosen.push_back(machine);
  }
  for (uint32_t node = 0; Machine * machine : chosen) {
    if (machine != &machines_[node]) say_(fmt::format("{} is node {}", machine->name, node));
    places_[node].holder = machine;
    start(*machine, node++, kFounder, now);
  }
}

void Places::start(Machine& machine, uint32_t node, bootstrap::Role role, Time now) {
  launch::Options options = job_.options;
  options.ranks = job_.hosts[node].ranks;
  options.launcher = node;
  options.launchers = places_.size();
  options.replacement = role == kReplacement;
  options.has_spares = job_.spares > 0;
  options.stands_in = role == kStandIn;
  options.founder_may_run = role == kStandIn && places_[node].may_yet_run;
  options.earlier_starts = std::max<uint32_t>(places_[node].starts, places_[node].may_have_run);
  machine.state = places_[node].holder == &machine ? kHolding : kClaiming;
  machine.node = node;
  machine.role = role;
  if (machine.started_at == Time(0)) latest_debut_ = now;
  machine.started_at = machine.in_touch_at = now;
  machine.is_met = machine.has_started_ranks = false;
  machine.is_in_job = role == kFounder;
  machine.exit_code = 0;
  machine.failure = Machine::kNoFailure;
  machine.send(Rendezvous{node_0()->rendezvous});
  machine.send(Start{std::move(options)});
  if (node != 0) return machine.send(Data{STDIN_FILENO, ""});
  // The founder may turn out to have kept its place, and must then have missed no input.
  if (role != kStandIn) feed(machine);
}

void Places::feed(Machine& machine) {
  reader_ = &machine;
  input_.rewind();
}

// Before the founding. If a single caller fails, that may as well be its own fault. Spares
// also fail if the job has been founded while we heard nothing, so a founder must bear them out.
bool Places::nobody_reaches_node_0(Time now) {
  size_t callers = 0;
  bool all_are_stranded = true;
  bool is_a_founder_heard = node_0()->is_heard(now) || !node_0()->runs();
  for (const Machine& each : machines_) {
    if (!each.runs() || each.state == kRecalled || &each == node_0()) continue;
    if (is_founded_ || (each.is_met && each.is_heard(now))) return is_node_0_out_of_reach_ = false;
    if (each.is_heard(now)) ++callers;
    is_a_founder_heard |= each.state == kHolding && each.is_heard(now);
    all_are_stranded &= is_stranded(each, now);
  }
  is_node_0_out_of_reach_ |=
      is_a_founder_heard && all_are_stranded && callers >= (is_stranded(*node_0(), now) ? 1 : 2);
  return is_node_0_out_of_reach_;
}

// The SpareRule goes by ranks that wait. Without those, we go by what launchers say of themselves.
std::vector<uint32_t> Places::poll_needy(Time now) {
  for (Machine& each : machines_) {
    if (each.is_met && each.is_heard(now)) each.in_touch_at = now;
  }
  std::vector<SpareRule::Sign> signs;
  signs.reserve(places_.size());
  for (const Place& place : places_) signs.push_back(sign_of(*place.holder, now));
  std::vector<uint32_t> needy = rule_.poll_needy(signs, now);
  if (nobody_reaches_node_0(now)) return {0};
  for (uint32_t node = 0; node < places_.size(); ++node) {
    const Machine& holder = *places_[node].holder;
    const bool fails_to_start =
        places_[node].starts == 0 && (!holder.runs() || (node != 0 && is_stranded(holder, now)));
    if ((fails_to_start || is_spoiled(holder)) && std::ranges::count(needy, node) == 0)
      needy.insert(node == 0 ? needy.begin() : needy.end(), node);
  }
  return needy;
}

// Without a node 0 they wait in vain, and it should have the best of them.
bool Places::gather_spares(Time now) {
  for (const Place& place : places_) recall(place.claimant);
  return std::ranges::none_of(machines_, [&](const Machine& each) {
    return each.state == kRecalled && each.is_heard(now);
  });
}

Machine* Places::next_spare(Time now) const {
  const auto turn = [](const Machine& of) { return std::pair(of.places_lost, of.started_at); };
  Machine* next = nullptr;
  for (Machine& each : machines_) {
    if (each.state == kIdle && each.is_heard(now) && (next == nullptr || turn(each) < turn(*next)))
      next = &each;
  }
  return next;
}

void Places::send_spares(Time now) {
  const std::vector<uint32_t> needy = poll_needy(now);
  for (const uint32_t node : needy) {
    Machine* claimant = places_[node].claimant;
    if (claimant != nullptr && claimant->is_heard(now) && !is_stranded(*claimant, now)) continue;
    if (node == 0 && !input_.can_rewind()) continue;
    if (node == 0 && !gather_spares(now)) return;
    Machine* spare = next_spare(now);
    if (spare == nullptr) {
      for (uint32_t other = 1; other < places_.size(); ++other) {
        if (std::ranges::count(needy, other) == 0) recall(places_[other].claimant);
      }
      return;
    }
    recall(claimant);
    send_spare(*spare, node, now);
    if (node == 0) return;
  }
}

void Places::send_spare(Machine& spare, uint32_t node, Time now) {
  const bootstrap::Role role = is_founded_ ? kReplacement : kStandIn;
  const Machine& holder = *places_[node].holder;
  const bool may_start = holder.role != kReplacement && holder.ended_at == Time(0);
  places_[node].may_have_run |=
      is_founded_ && may_start && (!holder.is_heard(now) || holder.is_stopped);
  places_[node].may_yet_run |= may_start;
  if (node != 0) {
    say_(fmt::format("the spare {} asks for the place of node {}", spare.name, node));
    places_[node].claimant = &spare;
    return start(spare, node, role, now);
  }
  spare.node = 0;
  give_place_to(spare);
  start(spare, 0, role, now);
  for (Machine& machine : machines_) machine.in_touch_at = now;
  is_node_0_out_of_reach_ = false;
  if (is_founded_) rule_.forget_all();
}

void Places::give_place_to(Machine& machine) {
  Place& place = places_[machine.node];
  if (place.claimant != &machine) recall(place.claimant);
  place.claimant = nullptr;
  if (std::exchange(machine.state, kHolding) == kRecalled) {
    machine.exit_code = 0;
    machine.failure = Machine::kNoFailure;
  }
  Machine& old = *std::exchange(place.holder, &machine);
  if (&old == &machine) return;
  say_(fmt::format("{} takes the place of {} as node {}", machine.name, old.name, machine.node));
  for (const Machine& each : machines_) {
    if (machine.node == 0 && each.runs()) each.send(Rendezvous{machine.rendezvous});
  }
  const bool may_have_ranks = old.has_started_ranks || place.generation < generation_;
  ++old.places_lost;
  if (!old.runs()) return dismiss(old);
  if (!may_have_ranks) return recall(&old);
  if (old.is_stopped || machine.heard_at - old.heard_at >= kUnheardAfter)
    return give_up(old, kReplaced);
  old.state = kOusted;
  old.send(Oust{});
}

// As on one machine.
int Places::exit_code() const {
  if (failed_start_) return *failed_start_;
  const auto order = [](const Place& place) {
    return std::pair(place.holder->exit_code == 0, place.holder->failure);
  };
  return std::ranges::min(places_, {}, order).holder->exit_code;
}

}  // namespace lc::hosts
