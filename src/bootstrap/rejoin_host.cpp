#include "bootstrap/rejoin_host.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/wire.hpp"
#include "bootstrap/attendance.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/rendezvous_host.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

std::vector<Join> joins_of(const Selection& selection) {
  std::vector<Join> joins;
  joins.reserve(selection.chosen.size());
  for (const Presence* launcher : selection.chosen) joins.push_back(launcher->join);
  return joins;
}

// Empty if there is none.
std::string objection_to(const Presence& visitor, const Presence& host) {
  const Join& join = visitor.join;
  if (join.members != host.join.members) {
    return fmt::format("node {} says that the job has {} nodes, but node 0 says {}", join.member,
                       join.members, host.join.members);
  }
  if (join.member == 0 || join.member >= join.members || join.nodes == 0 ||
      join.nodes > join.ranks || visitor.job_ranks > kMaxRanks) {
    return fmt::format("node {} asks for an impossible place", join.member);
  }
  return "";
}

}  // namespace

uint64_t random_id() { return WireReader(net::random_nonce()).get<uint64_t>() | 1; }

RejoinHost::RejoinHost(KeptPort& port, Vacancies& vacancies, const net::JobKey& key,
                       const Settings& settings, Presence own)
    : port_(port),
      vacancies_(vacancies),
      longest_silence_(longest_silence(own.join.members, settings)),
      own_(std::move(own)) {
  vacancies_.lasted.resize(own_.join.members);
  vacancies_.tethers.keep_only(own_.lineups);
  if (port_) listener_.emplace(port_.listen(), key, own_.join.members);
}

RejoinHost::~RejoinHost() {
  if (port_) port_.stop_listening();
}

std::optional<JoinResult> RejoinHost::run(WaitingRanks& ranks) {
  for (Time due_at{};; listen_until(monotonic_now() + kRejoinPollPeriod)) {
    if (!ranks.poll_into(own_)) return std::nullopt;
    if (!has_come(&own_) && monotonic_now() >= vacancies_.claimed_until) return std::nullopt;
    Selection selection = select();
    const std::vector<uint32_t> vacant = note_vacancies(selection);
    const uint32_t sick = find_sick(selection);
    ranks.note(Reach::kMet, sick != 0 ? std::vector{sick} : vacant);
    if (sick != 0) grant_place_of_sick(*selection.chosen[sick]);
    if (sick != 0 || is_too_soon(selection)) selection.step = Selection::Step::kWait;
    if (selection.step == Selection::Step::kTry) return admit_all(selection);
    if (selection.step == Selection::Step::kNumber && grant_places(selection)) {
      if (auto joined = number_newcomers(selection)) return joined;
      continue;
    }
    const Attendance attendance = attendance_at(selection);
    for (auto& [client, visitor] : visitors_) {
      if (std::exchange(visitor.answered, true)) continue;
      const auto mismatch = job_mismatch(visitor.presence, selection);
      listener_->link(client).send(
          mismatch ? Attendance{.obstacle = "it belongs to another job: " + *mismatch}
                   : attendance);
    }
    if (monotonic_now() < due_at) continue;
    ranks.inform(attendance);
    due_at = monotonic_now() + presence_period(1);
  }
}

void RejoinHost::listen_until(Time deadline) {
  if (!listener_) return std::this_thread::sleep_for(deadline - monotonic_now());
  while (auto event = listener_->await_event(deadline)) {
    if (!event->message) {
      visitors_.erase(event->client);
    } else if (auto* presence = std::get_if<Presence>(&*event->message)) {
      note(event->client, std::move(*presence));
    } else if (const auto* tether = std::get_if<Tether>(&*event->message)) {
      note(event->client, *tether);
    } else if (std::holds_alternative<Join>(*event->message)) {
      dismiss(event->client, {Failure{"a job is started with --max-restarts on every machine or "
                                      "on none, and only the former takes replacements"}});
    }
  }
  std::vector<Listener::ClientId> silent;
  for (const auto& [client, visitor] : visitors_) {
    if (deadline - visitor.heard_at > longest_silence_) silent.push_back(client);
  }
  for (const Listener::ClientId client : silent) dismiss(client, {});
}

void RejoinHost::note(Listener::ClientId client, Presence presence) {
  if (std::string objection = objection_to(presence, own_); !objection.empty()) {
    dismiss(client, {Failure{std::move(objection)}});
    return;
  }
  if (!is_numbered(presence) && vacancies_.founders.contains(presence.launcher) &&
      grant_of(own_.grants, presence.join.member) == nullptr) {
    dismiss(client, {vacancies_.founding, vacancies_.founders.at(presence.launcher)});
    vacancies_.lasted[presence.join.member] = Duration::zero();
    return;
  }
  const auto name = [](const Presence& of) {
    return std::tie(of.job, of.join.member, of.launcher);
  };
  if (!visitors_.contains(client)) {
    // It may have given up an earlier call, and the network may have kept that from us.
    const auto earlier = std::ranges::find_if(visitors_, [&](const auto& other) {
      return name(other.second.presence) == name(presence);
    });
    if (earlier != visitors_.end()) dismiss(earlier->first, {});
  }
  visitors_[client] = {std::move(presence), monotonic_now()};
}

void RejoinHost::note(Listener::ClientId client, const Tether& tether) {
  visitors_.erase(client);
  Link link = listener_->release(client);
  if (tether.member >= own_.join.members || (is_numbered(own_) && tether.job != own_.job)) return;
  // The machine has come, though its Presence is three round trips behind.
  if (tether.generation > 0) vacancies_.lasted[tether.member] = Duration::zero();
  if (is_numbered(own_) && has_room_for_tethers(own_.join))
    vacancies_.tethers.add(tether, std::move(link));
}

// If the last words are lost, the visitor calls again.
Link RejoinHost::dismiss(Listener::ClientId client, std::initializer_list<Message> last_words) {
  Link link = listener_->release(client);
  for (const Message& message : last_words) link.send(message);
  while (link.receive()) continue;  // Closing with unread input would discard what we sent.
  visitors_.erase(client);
  return link;
}

std::vector<const Presence*> RejoinHost::candidates() const {
  std::vector<const Presence*> launchers{&own_};
  for (const auto& [client, visitor] : visitors_) {
    const Presence& each = visitor.presence;
    if (relieved_ != std::pair(each.join.member, each.launcher)) launchers.push_back(&each);
  }
  return launchers;
}

Selection RejoinHost::select() {
  Selection selection = select_launchers(candidates());
  if (is_numbered(own_)) own_.grants = selection.grants;
  if (selection.refused.empty()) return selection;
  const auto& [launcher, reason] = selection.refused.front();
  if (launcher == &own_) throw Refused(reason);
  dismiss(clients_of({&launcher, 1}).begin()->first, {Failure{reason}});
  return select();
}

// Nobody starts ranks before all others know of the grant, since our successor learns it from them.
bool RejoinHost::grant_places(Selection& selection) {
  if (selection.job == 0) return true;
  for (const Presence* each : selection.chosen) {
    const Grant* latest = grant_of(selection.grants, each->join.member);
    if (is_numbered(*each) || (latest != nullptr && latest->launcher == each->launcher)) continue;
    const uint32_t number = latest == nullptr ? 0 : latest->number + 1;
    merge_grants(selection.grants, {{each->launcher, each->join.member, number}});
    for (auto& [client, visitor] : visitors_) visitor.answered = false;
  }
  own_.grants = selection.grants;
  return std::ranges::all_of(std::span(selection.chosen).subspan(1), [&](const Presence* each) {
    return !is_numbered(*each) || each->grants == selection.grants;
  });
}

std::vector<uint32_t> RejoinHost::note_vacancies(const Selection& selection) {
  const Time now = monotonic_now();
  // If we have been paused, we have not listened.
  const Duration listened = std::min(now - std::exchange(noted_at_, now), presence_period(1));
  std::vector<uint32_t> vacant;
  std::vector<uint32_t> lost;
  for (uint32_t member = 0; const Presence* launcher : selection.chosen) {
    const bool is_vacant = selection.job != 0 && (launcher == nullptr || !is_numbered(*launcher));
    if (is_vacant) vacant.push_back(member);
    if (stands_for_a_loss(launcher)) lost.push_back(member);
    if (!is_vacant) vacancies_.lasted[member] = Duration::zero();
    ++member;
  }
  if (lost != lost_ && std::max(lost.size(), lost_.size()) > 1) settled_at_ = now;
  lost_ = std::move(lost);
  claims_.clear();
  for (const auto& [client, visitor] : visitors_) {
    const uint32_t member = visitor.presence.join.member;
    if (selection.job == 0 || selection.chosen[member] != &visitor.presence ||
        is_numbered(visitor.presence)) {
      continue;
    }
    // Unless the newcomer gets through to us, the silence may be our own link's.
    const bool is_heard = now - visitor.heard_at <= 2 * presence_period(own_.join.members);
    if (is_heard) {
      vacancies_.lasted[member] += listened;
      vacancies_.claimed_until = now + shortest_vacancy(own_.join.members);
    }
    const Grant* grant = grant_of(selection.grants, member);
    if (grant != nullptr && grant->launcher == visitor.presence.launcher) continue;
    claims_.push_back(
        {member, fate_of_old_launcher(visitor.presence, is_heard ? listened : Duration::zero()),
         is_blamed(selection, visitor.presence)});
  }
  return vacant;
}

// After a try that failed, either of two launchers may have been the last in the place.
Fate RejoinHost::fate_of_old_launcher(const Presence& newcomer, Duration listened) {
  const uint32_t member = newcomer.join.member;
  const uint32_t members = own_.join.members;
  std::set<uint64_t> launchers;
  for (const Lineup& lineup : own_.lineups) launchers.insert(launcher_in(lineup, member));
  std::erase_if(launchers,
                [&](uint64_t launcher) { return is_ousted(own_.grants, member, launcher); });
  // A host that is new itself has never met them.
  Fate fate = own_.generation == 0 && !vacancies_.granted.contains(member) ? Fate::kMayBeAlive
                                                                           : Fate::kEnded;
  for (const uint64_t launcher : launchers) {
    // Before the first world, a founder may never have got as far as to leave a tether.
    if (own_.generation == 1 && !vacancies_.tethers.has(member, launcher)) continue;
    fate =
        std::max(fate, vacancies_.tethers.probe(member, launcher, presence_period(members),
                                                listened, shortest_vacancy(members), settled_at_));
  }
  return fate;
}

bool RejoinHost::is_blamed(const Selection& selection, const Presence& newcomer) const {
  // No verdict is about ranks that have been in no world.
  const uint32_t member = newcomer.join.member;
  if (is_ousted(own_.grants, member,
                own_.generation > 0 ? launcher_in(own_.lineups.front(), member) : 0))
    return false;
  return blames_all_of(selection, newcomer.join, own_.generation);
}

// The network can end a tether too. So unless a verdict bears that out, the machine may yet call.
bool RejoinHost::claims_have_lasted() const {
  return std::ranges::all_of(claims_, [&](const Claim& claim) {
    return (claim.fate == Fate::kEnded && claim.is_blamed) ||
           vacancies_.lasted[claim.member] >= shortest_vacancy(own_.join.members);
  });
}

// A try that has failed here may have succeeded for a replacement, which then looks like any other.
bool RejoinHost::stands_for_a_loss(const Presence* launcher) const {
  if (launcher == nullptr || launcher->generation == 0) return true;
  return own_.generation > 0 &&
         launcher->launcher != launcher_in(own_.lineups.front(), launcher->join.member);
}

bool RejoinHost::holds_a_place(const Selection& selection) const {
  if (is_in_a_hurry(selection)) return false;
  if (std::ranges::all_of(claims_, [](const Claim& claim) { return claim.fate == Fate::kEnded; }))
    return false;
  // When a cut heals, the last machines to call are not lost.
  const bool is_settled = noted_at_ - settled_at_ >= shortest_vacancy(own_.join.members);
  if (!is_settled) return true;
  // A program without a checkpoint may keep copies of its own, on any two machines.
  const bool may_lose_several =
      own_.has_spares != 0 && newest_of(losses_in(selection.chosen).left.marks).checkpoint;
  const auto seems_lost = [&](const Claim& claim) {
    if (!may_lose_several) return claim.fate == Fate::kSilent && claim.is_blamed;
    // No verdict names a machine that falls silent after the failure.
    return claim.fate == Fate::kEnded ||
           (claim.fate == Fate::kSilent &&
            (claim.is_blamed || vacancies_.lasted[claim.member] >= longest_silence_));
  };
  // Places that have been granted meanwhile are lost, but have no claim.
  const size_t places = may_lose_several ? lost_.size() : 1;
  return lost_.size() > places || !std::ranges::all_of(claims_, seems_lost) ||
         !can_do_without(selection.chosen, places);
}

// Its spare has time to be sent for, and to come.
uint32_t RejoinHost::find_sick(const Selection& selection) {
  if (selection.step != Selection::Step::kTry || own_.join.members == 1) return 0;
  vacancies_.strikes.add_all(selection, lost_, own_.generation, noted_at_);
  const uint32_t sick = vacancies_.strikes.sick_member(
      own_.generation, noted_at_ - 2 * shortest_vacancy(own_.join.members));
  if (sick == 0 || own_.has_spares == 0 || !lost_.empty() || is_in_a_hurry(selection)) return 0;
  std::vector<const Presence*> others = selection.chosen;
  Presence emptied{.join = others[sick]->join};
  others[sick] = &emptied;
  return can_do_without(others, 1) ? sick : 0;
}

void RejoinHost::grant_place_of_sick(const Presence& sick) {
  std::vector<const Presence*> others = candidates();
  std::erase(others, &sick);
  Selection selection = select_launchers(others);
  if (selection.step != Selection::Step::kNumber || !selection.refused.empty()) return;
  relieved_.emplace(sick.join.member, sick.launcher);
  grant_places(selection);
}

// Whether a newcomer would take the place of a machine that may be healthy, and hold the only copy
// of the program's state. An earlier host has lost its address to us, so it is not waited for.
bool RejoinHost::is_too_soon(const Selection& selection) const {
  return !claims_have_lasted() || holds_a_place(selection);
}

Attendance RejoinHost::attendance_at(const Selection& selection) const {
  Attendance attendance = take_attendance(selection, own_.generation);
  attendance.holds_a_place = claims_have_lasted() && holds_a_place(selection);
  std::vector<uint32_t> absent;
  for (uint32_t member = 0; member < selection.chosen.size(); ++member) {
    if (!has_come(selection.chosen[member])) absent.push_back(member);
  }
  if (!absent.empty()) {
    attendance.obstacle = name_all("node", absent) + " did not come to the rendezvous";
    for (const auto& [client, visitor] : visitors_) {
      const auto mismatch = job_mismatch(visitor.presence, selection);
      if (!mismatch) continue;
      attendance.obstacle += ", and a caller belongs to another job: " + *mismatch;
      break;
    }
  } else if (selection.lacks_majority) {
    attendance.obstacle =
        "too many machines are replacements: the ones that they replace could "
        "be going on elsewhere";
  } else if (is_too_soon(selection)) {
    attendance.obstacle = "a replacement is waiting to see whether the old machine comes";
  }
  return attendance;
}

std::optional<JoinResult> RejoinHost::number_newcomers(const Selection& selection) {
  const bool is_new_job = selection.job == 0;
  if (is_new_job) own_.grants.clear();
  admission_ = {.job = is_new_job ? random_id() : selection.job,
                .generation = is_new_job ? 1U : 0,
                .job_commands = commands_of(selection.chosen),
                .name = selection.name,
                .keeps_tethers = has_room_for_tethers(own_.join)};
  if (is_new_job) vacancies_.founding = admission_;
  std::vector<Welcome> welcomes = RendezvousHost::number_ranks(joins_of(selection));
  const auto predecessors_of = [&](uint32_t member) {
    return is_new_job ? 0 : grant_of(selection.grants, member)->number + 1;
  };
  for (const auto& [client, member] : clients_of(selection.chosen)) {
    const Presence& visitor = visitors_.at(client).presence;
    if (is_numbered(visitor)) continue;
    if (!is_new_job) vacancies_.granted.insert(member);
    if (is_new_job) vacancies_.founders[visitor.launcher] = welcomes[member];
    vacancies_.lasted[member] = Duration::zero();
    admission_.predecessors = predecessors_of(member);
    Link link = dismiss(client, {admission_, welcomes[member]});
    if (is_new_job && has_room_for_tethers(own_.join))
      vacancies_.tethers.add_founder(member, std::move(link));
  }
  if (is_numbered(own_)) return std::nullopt;
  admission_.predecessors = predecessors_of(0);
  return JoinResult{.welcome = std::move(welcomes.front())};
}

JoinResult RejoinHost::admit_all(const Selection& selection) {
  admission_ = {selection.job, generation_of_try(selection.chosen), lineup_of(selection.chosen)};
  std::ranges::fill(vacancies_.lasted, Duration::zero());
  vacancies_.claimed_until = Time(0);
  if (!listener_) return {};
  const std::map<Listener::ClientId, uint32_t> members = clients_of(selection.chosen);
  for (const auto& [client, member] : members) listener_->link(client).send(admission_);
  return RendezvousHost::welcome_all(*listener_, joins_of(selection), members);
}

std::map<Listener::ClientId, uint32_t> RejoinHost::clients_of(
    std::span<const Presence* const> launchers) const {
  std::vector<const Presence*> sorted(launchers.begin(), launchers.end());
  std::ranges::sort(sorted);
  std::map<Listener::ClientId, uint32_t> members;
  for (const auto& [client, visitor] : visitors_) {
    if (std::ranges::binary_search(sorted, &visitor.presence)) {
      members[client] = visitor.presence.join.member;
    }
  }
  return members;
}

}  // namespace lc::bootstrap
