#include "bootstrap/rejoin_rendezvous.hpp"

#include <fmt/format.h>

#include <system_error>
#include <thread>

#include "base/clock.hpp"
#include "base/wire.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/lineup.hpp"
#include "bootstrap/rejoin_host.hpp"
#include "bootstrap/secret.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

// A launcher that has started no ranks yet waits for itself. A hold costs it none of its time.
class NoRanksYet : public WaitingRanks {
 public:
  NoRanksYet(Duration time_limit, std::function<void(Reach)> note)
      : time_limit_(time_limit), note_(std::move(note)) {}

  std::optional<std::vector<JobRank>> poll() override {
    return monotonic_now() < deadline_ ? std::optional(std::vector<JobRank>()) : std::nullopt;
  }
  void inform(const Attendance& attendance) override {
    obstacle = attendance.obstacle;
    if (attendance.holds_a_place != 0) deadline_ = monotonic_now() + time_limit_;
  }
  void note(Reach host, const std::vector<uint32_t>& /*vacant*/) override { note_(host); }

  std::string obstacle;

 private:
  Duration time_limit_;
  Time deadline_ = monotonic_now() + time_limit_;
  std::function<void(Reach)> note_;
};

// Calling again soon matters, but a thousand callers must not keep the host's machine busy.
Duration redial_pause(uint32_t members) { return presence_period(members) / 5; }

net::Endpoint address_of(const Rendezvous& rendezvous, const Settings& settings) {
  if (rendezvous.member == 0) return {};
  return await_address(rendezvous.address, monotonic_now() + settings.startup_timeout);
}

uint64_t hash_of(std::span<const std::string> command) {
  std::string text;
  for (const std::string& word : command) text += '\0' + word;
  return WireReader(net::compute_mac({}, "command", {std::as_bytes(std::span(text))}))
      .get<uint64_t>();
}

// The host is told at once if this changes.
auto urgent_news(const Presence& own) {
  return std::tuple(is_ready(own), own.in_a_hurry, own.stock.ranks_without_state == 0);
}

}  // namespace

bool WaitingRanks::poll_into(Presence& own) {
  std::optional<std::vector<JobRank>> waiting = poll();
  if (!waiting) return false;
  own.waiting = std::move(*waiting);
  own.blamed = blamed();
  own.in_a_hurry = in_a_hurry();
  own.stock = stock();
  return true;
}

RejoinRendezvous::RejoinRendezvous(Rendezvous rendezvous, Settings settings, Role role,
                                   std::span<const std::string> command,
                                   std::function<void(Reach)> note)
    : rendezvous_(std::move(rendezvous)),
      settings_(std::move(settings)),
      first_address_(address_of(rendezvous_, settings_)),
      port_(take_hosts_port(rendezvous_)),
      key_(rendezvous_key(rendezvous_, settings_)),
      own_{.join = join_of(rendezvous_),
           .launcher = random_id(),
           .replaceable = 1,
           .only_replaces = role == Role::kReplacement,
           .lost_an_answer = role == Role::kStandIn,
           .command = hash_of(command),
           .has_spares = rendezvous_.has_spares,
           .host = host_name()} {
  NoRanksYet nobody(settings_.startup_timeout, std::move(note));
  std::optional<Answer> answer = attend(nobody, settings_.startup_timeout);
  if (!answer) {
    throw Error(LC_ERR_STARTUP, "the job did not take this machine within the start-up timeout: " +
                                    nobody.obstacle);
  }
  if (answer->admission.generation > 0) {  // The job is new, and we are one of its founders.
    own_.launcher = 0;
    own_.generation = answer->admission.generation;
    own_.lineups = {Lineup()};
  }
  predecessors_ = answer->admission.predecessors;
  host_keeps_tethers_ = answer->admission.keeps_tethers != 0;
  own_.job_commands = answer->admission.job_commands;
  own_.join.name = answer->admission.name;
  set_numbers(answer->admission.job, std::move(answer->joined.welcome));
}

RejoinRendezvous::RejoinRendezvous(Rendezvous rendezvous, Settings settings, Welcome first,
                                   KeptPort port)
    : rendezvous_(std::move(rendezvous)),
      settings_(std::move(settings)),
      first_address_(address_of(rendezvous_, settings_)),
      port_(std::move(port)),
      key_(net::derive_key(first.tree_key, "rejoin")),
      own_{.join = join_of(rendezvous_),
           .generation = 1,
           .lineups = {Lineup()},
           .host = host_name()} {
  const uint64_t job =
      WireReader(net::compute_mac(first.tree_key, "job id", {})).get<uint64_t>() | 1;
  set_numbers(job, std::move(first));
}

void RejoinRendezvous::set_numbers(uint64_t job, Welcome welcome) {
  first_ = std::move(welcome);
  own_.job = job;
  own_.first_rank = first_.first_rank;
  own_.job_ranks = count_ranks(first_.nodes);
}

std::optional<JoinResult> RejoinRendezvous::meet(WaitingRanks& ranks, Duration time_limit) {
  std::optional<Answer> answer = attend(ranks, time_limit);
  if (!answer) return std::nullopt;
  remember_try(own_, answer->admission);
  generation_tried_ = answer->admission.generation;
  return std::move(answer->joined);
}

uint64_t RejoinRendezvous::note_success() {
  // Whoever took the job for over has been replaced.
  std::ranges::for_each(tethers_, take_end);
  vacancies_.tethers.forget_end();
  shared_end_ = JobEnd::kNone;
  own_.generation = generation_tried_;
  own_.lineups.erase(own_.lineups.begin(), own_.lineups.end() - 1);
  return own_.generation;
}

Time RejoinRendezvous::next_look_in() const {
  if (monotonic_now() < vacancies_.claimed_until) return monotonic_now() + kRejoinPollPeriod;
  return own_.replaceable != 0 ? monotonic_now() + look_in_period(rendezvous_.members) : kNever;
}

bool RejoinRendezvous::has_lost_the_majority() const {
  return host_keeps_tethers_ && !tethers_.empty() && std::ranges::all_of(tethers_, was_closed) &&
         is_majority(first_.nodes.front().ranks_each, own_.job_ranks, /*with_rank_zero=*/true);
}

JobEnd RejoinRendezvous::share_end(JobEnd own) {
  const bool is_majority_gone = has_lost_the_majority();  // First, so that its last word is read.
  JobEnd end = std::max({own, shared_end_, vacancies_.tethers.end_brought()});
  for (const Link& tether : tethers_) end = std::max(end, take_end(tether));
  if (end == JobEnd::kNone && is_majority_gone) end = JobEnd::kLoss;
  if (std::exchange(shared_end_, end) == end) return end;
  for (const Link& tether : tethers_) announce_end(tether, end);
  vacancies_.tethers.announce_end_to_all(end);
  return end;
}

void RejoinRendezvous::keep_place(WaitingRanks& nobody) {
  try {
    if (rendezvous_.member == 0) {
      if (monotonic_now() < vacancies_.claimed_until) attend(nobody, Duration::zero());
      return;
    }
    Link host = call_host(nobody, shortest_vacancy(rendezvous_.members));
    await_answer(host, nobody);
  } catch (const Error&) {
    return;  // It is closed, as it usually is. A refusal is repeated when our ranks ask.
  }
}

std::optional<RejoinRendezvous::Answer> RejoinRendezvous::attend(WaitingRanks& ranks,
                                                                 Duration time_limit) {
  if (rendezvous_.member != 0) return visit_host(ranks, time_limit);
  // A machine may have come back, and called in vain, while the rendezvous was closed.
  const Duration still_vacant = std::max(
      shortest_vacancy(rendezvous_.members) - (monotonic_now() - closed_at_), Duration::zero());
  for (Duration& each : vacancies_.lasted) each = std::min(each, still_vacant);
  RejoinHost host(port_, vacancies_, key_, settings_, own_);
  std::optional<JoinResult> joined = host.run(ranks);
  own_.grants = host.grants();
  closed_at_ = monotonic_now();
  if (!joined) return std::nullopt;
  return Answer{host.admission(), std::move(*joined)};
}

std::optional<RejoinRendezvous::Answer> RejoinRendezvous::visit_host(WaitingRanks& ranks,
                                                                     Duration time_limit) {
  Fd listener = listen_for_children(rendezvous_, settings_);
  own_.join.port = net::local_endpoint(listener.get()).port;
  for (reach_ = Reach::kSilent; ranks.poll();
       std::this_thread::sleep_for(redial_pause(rendezvous_.members))) {
    std::optional<Link> host;
    try {
      host = call_host(ranks, longest_silence(rendezvous_.members, settings_));
    } catch (const Refused&) {
      throw;
    } catch (const Error& error) {
      ranks.inform(attendance_without_host(error.what()));
      continue;
    }
    std::optional<Answer> answer = await_answer(*host, ranks);
    if (!answer) continue;
    if (is_numbered(own_)) {
      answer->joined = attach_to_tree(rendezvous_, std::move(answer->joined.welcome),
                                      std::move(*host), std::move(listener), time_limit);
    } else if (answer->admission.generation > 0) {
      tethers_.push_back(std::move(*host));
    }
    return answer;
  }
  return std::nullopt;
}

net::Endpoint RejoinRendezvous::address() const {
  return rendezvous_.moved_to ? rendezvous_.moved_to() : first_address_;
}

// The kernel's own retries back off during an outage, so new attempts begin beside the old ones.
Link RejoinRendezvous::call(WaitingRanks& ranks, Duration time_limit) {
  const net::Endpoint to = address();
  const Time began_at = monotonic_now();
  net::Connecting attempt = connect_patiently(to, look_in_period(rendezvous_.members) / 2, [&] {
    if (monotonic_now() - began_at >= shortest_vacancy(rendezvous_.members))
      reach_ = Reach::kSilent;
    if (!ranks.poll()) return false;
    ranks.note(reach_, {});
    return address() == to && monotonic_now() - began_at < time_limit;
  });
  reach_ =
      attempt.error == 0 || attempt.error == ECONNREFUSED ? Reach::kKernelAnswers : Reach::kSilent;
  ranks.note(reach_, {});
  if (attempt.error != 0) {
    throw Error(LC_ERR_STARTUP, std::generic_category().message(attempt.error));
  }
  Link link(std::move(attempt.socket), Cipher::Role::kCaller, key_);
  if (link.await_greeting(monotonic_now() + time_limit)) return link;
  if (!is_numbered(own_) && link.state() == Link::State::kClosed && has_the_previous_version(to))
    throw Refused(kAnotherVersion);
  throw Error(LC_ERR_STARTUP, "no answer");
}

// The tether comes first, so that the host has it before it admits us.
Link RejoinRendezvous::call_host(WaitingRanks& ranks, Duration time_limit) {
  if (own_.replaceable != 0 && is_numbered(own_)) {
    Link tether = call(ranks, time_limit);
    tether.send(
        Tether{own_.job, own_.launcher, own_.generation, rendezvous_.member, ++tethers_made_});
    // To close the one that the host has would be to say that we have ended.
    if (tether.await_message(monotonic_now() + time_limit)) tethers_.clear();
    if (tether.state() == Link::State::kOpen) tethers_.push_back(std::move(tether));
  }
  return call(ranks, time_limit);
}

std::optional<RejoinRendezvous::Answer> RejoinRendezvous::await_answer(Link& host,
                                                                       WaitingRanks& ranks) {
  host.send(Attach{rendezvous_.member});  // A stranger's first message must be short.
  std::optional<Admission> admission;
  bool may_be_our_job = true;
  Time heard_at = monotonic_now();
  Time due_at = heard_at;
  while (host.state() == Link::State::kOpen &&
         monotonic_now() - heard_at < longest_silence(rendezvous_.members, settings_)) {
    const auto told = urgent_news(own_);
    if (!ranks.poll_into(own_)) return std::nullopt;
    ranks.note(Reach::kMet, {});
    if (monotonic_now() >= due_at || urgent_news(own_) != told) {
      host.send(own_);
      due_at = monotonic_now() + presence_period(rendezvous_.members);
    }
    std::optional<Message> message = host.await_message(monotonic_now() + kRejoinPollPeriod);
    if (!message) continue;
    heard_at = monotonic_now();
    if (const auto* attendance = std::get_if<Attendance>(&*message)) {
      may_be_our_job = attendance->from_host != 0;
      // The host's include ours.
      if (may_be_our_job && is_numbered(own_) &&
          std::exchange(own_.grants, attendance->grants) != attendance->grants)
        due_at = heard_at;
      ranks.inform(may_be_our_job ? *attendance : attendance_without_host(attendance->obstacle));
    }
    if (const auto* refusal = std::get_if<Failure>(&*message)) throw Refused(refusal->reason);
    if (auto* admitted = std::get_if<Admission>(&*message)) admission = std::move(*admitted);
    if (auto* welcome = std::get_if<Welcome>(&*message); welcome != nullptr && admission) {
      return Answer{std::move(*admission), {.welcome = std::move(*welcome)}};
    }
  }
  if (may_be_our_job) own_.lost_an_answer = 1;
  report_end_of_call(host, ranks);
  return std::nullopt;
}

void RejoinRendezvous::report_end_of_call(const Link& host, WaitingRanks& ranks) const {
  if (host.state() != Link::State::kRefused) {
    return ranks.inform(attendance_without_host("it has stopped answering"));
  }
  const Attendance attendance = attendance_without_host(fmt::format(
      "its LATECOMER_SECRET differs ({}), or its job was started without --max-restarts",
      kHowToShareASecret));
  if (!is_numbered(own_)) throw Refused(attendance.obstacle);
  ranks.inform(attendance);
}

Attendance RejoinRendezvous::attendance_without_host(const std::string& obstacle) const {
  Attendance attendance{.obstacle = fmt::format("cannot reach node 0 at {}: {}",
                                                net::to_string(address()), obstacle)};
  if (!is_numbered(own_)) return attendance;
  attendance.missing = RankBits(own_.job_ranks, false);
  for (JobRank rank = 0; rank < first_.nodes.front().ranks_each; ++rank) {
    attendance.missing.set(rank, true);
  }
  return attendance;
}

}  // namespace lc::bootstrap
