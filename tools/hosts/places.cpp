#include "hosts/places.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>

namespace lc::hosts {
namespace {

using enum Machine::State;
using launch::FailureKind;

constexpr int kHostLost = 255;  // The exit code, as from ssh.

std::vector<uint32_t> ranks_by_node(const Job& job) {
  std::vector<uint32_t> ranks;
  for (const Host& host : std::span(job.hosts).first(job.hosts.size() - job.spares))
    ranks.push_back(host.ranks);
  return ranks;
}

SpareRule::Sign sign_of(const Machine& holder, Time now) {
  using enum SpareRule::Sign;
  // A daemon that has lost us ends its launcher as soon as it knows.
  if (!holder.runs()) return holder.exit_code == 0 ? kFinished : kFailed;
  return holder.is_heard(now) && !holder.is_stopped ? kRuns : kUnheard;
}

void dismiss(Machine& machine) {
  machine.state = kGone;
  machine.remote->hang_up();
  machine.remote->terminate();
}

void recall(Machine* claimant) {
  if (claimant != nullptr && std::exchange(claimant->state, kRecalled) != kRecalled)
    claimant->remote->send(Recall{});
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
  if (const auto* started = std::get_if<launch::Started>(&report)) {
    places_[machine.node].starts = std::max(places_[machine.node].starts, started->starts);
    machine.has_started_ranks = true;
    for (const int number : std::exchange(machine.held_signals, {}))
      machine.remote->send(Signal{number});
  }
  if (const auto* failed = std::get_if<launch::Failed>(&report))
    machine.failure = std::min(machine.failure, {failed->kind, monotonic_now()});
  if (const auto* formed = std::get_if<launch::Formed>(&report))
    handle_formed(machine, formed->generation);
  const auto* rejoining = std::get_if<launch::Rejoining>(&report);
  if (rejoining != nullptr && machine.state == kHolding)
    rule_.handle(machine.node, *rejoining, machine.heard_at);
}

void Places::handle_formed(Machine& machine, uint64_t generation) {
  Place& place = places_[machine.node];
  machine.awaits_world = false;
  if (generation <= place.generation) return;
  place.generation = generation;
  rule_.handle_formed(machine.node, machine.heard_at);
  &machine == place.holder ? recall(place.claimant) : give_place_to(machine);
}

void Places::handle(Machine& machine, const Ended& ended) {
  if (machine.state == kHolding && WIFSIGNALED(ended.status)) {
    say_(fmt::format("the launcher of node {} ({}) was {}", machine.node, machine.name,
                     launch::describe_status(ended.status)));
  }
  note_end(
      machine, launch::exit_code_of(ended.status),
      {WIFSIGNALED(ended.status) ? FailureKind::kDeath : FailureKind::kForced, monotonic_now()});
  // A replacement tires of waiting for ranks that compute for long, and must then come again.
  const bool has_tired = machine.state == kClaiming &&
                         monotonic_now() - machine.started_at >= settings_.startup_timeout;
  machine.state = machine.state == kRecalled || has_tired ? kIdle : kEnded;
}

void Places::lose(Machine& machine, const std::string& what) {
  if (machine.state != kEnded) say_(what + " " + machine.name);
  if (machine.runs()) note_end(machine, kHostLost, {FailureKind::kDeath, machine.heard_at});
  dismiss(machine);
}

void Places::note_end(Machine& machine, int exit_code, Machine::Failure failure) {
  if (machine.state != kHolding) {
    places_[machine.node].claimant = nullptr;
    return;
  }
  machine.exit_code = exit_code;
  machine.failure = std::min(machine.failure, failure);
  if (!machine.has_started_ranks && !machine.is_replacement && !failed_start_)
    failed_start_ = exit_code;
}

void Places::advance(Time now) {
  if (node_0() == nullptr) return begin_if_ready();
  if (std::ranges::any_of(places_,
                          [](const Place& place) { return place.holder->carries_job(); })) {
    if (job_.spares > 0) send_spares(now);
  } else {
    recall_replacements();
  }
}

// A new node 0 has its place before its first world. Without one, the old one's loss stands.
void Places::recall_replacements() {
  for (const Place& place : places_) recall(place.claimant);
  if (node_0()->state != kHolding) return;
  note_end(*node_0(), kHostLost, {FailureKind::kDeath, node_0()->started_at});
  recall(node_0());
}

// Spares stand in for hosts that cannot be started, and nobody waits for the other spares.
void Places::begin_if_ready() {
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
    start(*machine, node++, /*is_replacement=*/false);
  }
}

void Places::start(Machine& machine, uint32_t node, bool is_replacement) {
  launch::Options options = job_.options;
  options.ranks = job_.hosts[node].ranks;
  options.launcher = node;
  options.launchers = places_.size();
  options.replacement = is_replacement;
  options.earlier_starts = places_[node].starts;
  if (is_replacement && node != 0)
    say_(fmt::format("the spare {} asks for the place of node {}", machine.name, node));
  machine.state = places_[node].holder == &machine ? kHolding : kClaiming;
  machine.node = node;
  machine.started_at = monotonic_now();
  machine.is_replacement = is_replacement;
  machine.has_started_ranks = false;
  machine.awaits_world = is_replacement;
  if (is_replacement) machine.held_signals.clear();
  machine.failure = Machine::kNoFailure;
  machine.remote->send(Rendezvous{node_0()->rendezvous});
  machine.remote->send(Start{std::move(options)});
  if (node == 0) {
    input_.rewind();
  } else {
    machine.remote->send(Data{STDIN_FILENO, ""});
  }
}

void Places::send_spares(Time now) {
  std::vector<SpareRule::Sign> signs;
  signs.reserve(places_.size());
  for (const Place& place : places_) signs.push_back(sign_of(*place.holder, now));
  const std::vector<uint32_t> needy = rule_.poll_needy(signs, now);
  for (const uint32_t node : needy) {
    if (places_[node].claimant != nullptr || (node == 0 && !input_.can_rewind())) continue;
    const auto spare = std::ranges::find_if(
        machines_, [&](const Machine& each) { return each.state == kIdle && each.is_heard(now); });
    if (spare == machines_.end()) {
      for (uint32_t other = 1; other < places_.size(); ++other) {
        if (std::ranges::count(needy, other) == 0) recall(places_[other].claimant);
      }
      return;
    }
    if (node == 0) return move_rendezvous_to(*spare);
    places_[node].claimant = &*spare;
    start(*spare, node, /*is_replacement=*/true);
  }
}

void Places::move_rendezvous_to(Machine& spare) {
  spare.node = 0;
  give_place_to(spare);
  start(spare, 0, /*is_replacement=*/true);
  for (const Machine& machine : machines_) {
    if (machine.runs()) machine.remote->send(Rendezvous{spare.rendezvous});
  }
  rule_.forget_all();
}

void Places::give_place_to(Machine& machine) {
  Place& place = places_[machine.node];
  say_(fmt::format("{} takes the place of {} as node {}", machine.name, place.holder->name,
                   machine.node));
  dismiss(*std::exchange(place.holder, &machine));
  place.claimant = nullptr;
  machine.state = kHolding;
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
