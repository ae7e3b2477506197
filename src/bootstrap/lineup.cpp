#include "bootstrap/lineup.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace lc::bootstrap {
namespace {

using Launchers = std::span<const Presence* const>;

// A launcher that took part in a world, but not in a later one, is out for good.
bool was_replaced(const Presence& launcher, const Presence& newest) {
  return launcher.generation > 0 && launcher.generation < newest.generation &&
         !newest.lineups.empty() &&
         launcher_in(newest.lineups.front(), launcher.join.member) != launcher.launcher;
}

// Ranks that have been running are preferred, because they hold the program's state. A spare
// that has come early must not keep a founder from its place.
auto precedence(const Presence& launcher) {
  return std::tuple(launcher.generation, is_ready(launcher), is_numbered(launcher),
                    launcher.only_replaces == 0);
}

bool keeps_majority(Launchers chosen, const Lineup& earlier) {
  const auto is_kept = [&](const Presence* now) {
    return now->launcher == launcher_in(earlier, now->join.member);
  };
  uint64_t ranks = 0;
  uint64_t kept_ranks = 0;
  for (const Presence* launcher : chosen) {
    ranks += launcher->join.ranks;
    if (is_kept(launcher)) kept_ranks += launcher->join.ranks;
  }
  return is_majority(kept_ranks, ranks, is_kept(chosen.front()));
}

bool may_found(const Presence* launcher) {
  return !is_numbered(*launcher) && launcher->only_replaces == 0;
}

bool keeps_every_majority(Launchers chosen) {
  std::set<Lineup> lineups;
  for (const Presence* launcher : chosen) {
    lineups.insert(launcher->lineups.begin(), launcher->lineups.end());
  }
  // Then none has been in a world of the job, and they can only be a new one.
  if (lineups.empty()) return std::ranges::all_of(chosen, may_found);
  return std::ranges::all_of(lineups,
                             [&](const Lineup& each) { return keeps_majority(chosen, each); });
}

bool keeps_rank_numbers(Launchers chosen) {
  uint64_t job_ranks = 0;
  for (const Presence* launcher : chosen) {
    if (is_numbered(*launcher) && launcher->first_rank != job_ranks) return false;
    job_ranks += launcher->join.ranks;
  }
  return job_ranks <= kMaxRanks && std::ranges::all_of(chosen, [&](const Presence* launcher) {
           return !is_numbered(*launcher) || launcher->job_ranks == job_ranks;
         });
}

// A job that is yet to be founded takes any.
bool has_command_in(const Commands& commands, const Presence& launcher) {
  const auto next =
      std::ranges::upper_bound(commands, launcher.join.member, {}, &CommandRun::first_member);
  return next == commands.begin() || std::prev(next)->command == launcher.command;
}

Selection choose(Launchers launchers, uint64_t job) {
  Selection selection{.chosen = std::vector<const Presence*>(launchers.front()->join.members),
                      .job = job,
                      .name = launchers.front()->join.name};
  const Presence* newest = launchers.front();
  for (const Presence* launcher : launchers) {
    if (launcher->job != job) continue;
    if (launcher->generation > newest->generation) newest = launcher;
    if (selection.commands.empty()) selection.commands = launcher->job_commands;
    if (job == 0) continue;
    selection.name = launcher->join.name;
    merge_grants(selection.grants, launcher->grants);
  }
  if (job != 0) merge_grants(selection.grants, launchers.front()->grants);  // It may be new.
  selection.has_had_a_world = newest->generation > 1;
  for (const Presence* launcher : launchers) {
    if (job_mismatch(*launcher, selection)) continue;
    if (!is_numbered(*launcher) && !newest->replaceable) continue;
    const Presence*& place = selection.chosen[launcher->join.member];
    if (was_replaced(*launcher, *newest) ||
        (is_numbered(*launcher) &&
         is_ousted(selection.grants, launcher->join.member, launcher->launcher))) {
      selection.refused.emplace_back(launcher, replaced_text(launcher->join.member));
    } else if (place == nullptr || precedence(*launcher) > precedence(*place)) {
      place = launcher;
    }
  }
  return selection;
}

Selection select_for(Launchers launchers, uint64_t job) {
  Selection selection = choose(launchers, job);
  const Launchers chosen = selection.chosen;
  if (!std::ranges::all_of(chosen, has_come)) return selection;
  const auto newcomers = std::ranges::count(chosen, 0U, &Presence::job);
  const auto stranger = std::ranges::find_if_not(
      chosen, [&](const Presence* each) { return has_command_in(selection.commands, *each); });
  if (stranger != chosen.end()) {
    selection.refused.emplace_back(
        *stranger,
        "a replacement must run the same program and arguments as the machine that it replaces");
  } else if (!keeps_rank_numbers(chosen)) {
    for (const Presence* launcher : chosen) {
      if (is_numbered(*launcher)) continue;
      selection.refused.emplace_back(
          launcher, "a replacement must start as many ranks as the machine that it replaces");
    }
  } else if (!keeps_every_majority(chosen)) {
    selection.lacks_majority = true;
  } else if (newcomers > 0) {
    selection.step = Selection::Step::kNumber;
  } else if (std::ranges::all_of(chosen, [](const Presence* each) { return is_ready(*each); })) {
    selection.step = Selection::Step::kTry;
  }
  return selection;
}

}  // namespace

uint64_t launcher_in(const Lineup& lineup, uint32_t member) {
  const auto found = std::ranges::lower_bound(lineup, member, {}, &Replacement::member);
  return found != lineup.end() && found->member == member ? found->launcher : 0;
}

const Grant* grant_of(const Grants& grants, uint32_t member) {
  const auto found = std::ranges::lower_bound(grants, member, {}, &Grant::member);
  return found != grants.end() && found->member == member ? &*found : nullptr;
}

// The host's place goes with its address, so those grants only count its holders.
bool is_ousted(const Grants& grants, uint32_t member, uint64_t launcher) {
  const Grant* grant = grant_of(grants, member);
  return member != 0 && grant != nullptr && grant->launcher != launcher;
}

void merge_grants(Grants& known, const Grants& heard) {
  for (const Grant& grant : heard) {
    const auto at = std::ranges::lower_bound(known, grant.member, {}, &Grant::member);
    if (at == known.end() || at->member != grant.member) {
      known.insert(at, grant);
    } else if (grant.number > at->number) {
      *at = grant;
    }
  }
}

std::string replaced_text(uint32_t member) {
  return fmt::format("another machine has become node {}", member);
}

std::optional<std::string> job_mismatch(const Presence& launcher, const Selection& selection) {
  if (is_numbered(launcher)) {
    if (launcher.job == selection.job) return std::nullopt;
    return "only a --replacement takes a place in one that has begun";
  }
  const JobName& name = launcher.join.name;
  if (launcher.only_replaces != 0) return replacements_name_mismatch(name, selection.name);
  if (auto mismatch = name_mismatch(name, selection.name)) return mismatch;
  const bool may_have_founded = launcher.lost_an_answer != 0 && !selection.has_had_a_world;
  if (selection.job == 0 || may_have_founded) return std::nullopt;
  return "that has begun, so only a --replacement takes a place in it";
}

Selection select_launchers(Launchers launchers) {
  if (is_numbered(*launchers.front())) return select_for(launchers, launchers.front()->job);
  // A new host cannot know whether it starts a job or replaces its first machine. What is left of
  // an earlier job at this address must not keep a new one from starting.
  std::set<uint64_t, std::greater<>> jobs{0};
  for (const Presence* launcher : launchers) jobs.insert(launcher->job);
  const auto absent = [](const Selection& each) {
    return std::ranges::count(each.chosen, false, has_come);
  };
  std::optional<Selection> best;
  for (const uint64_t job : jobs) {
    Selection selection = select_for(launchers, job);
    if (job_mismatch(*launchers.front(), selection)) continue;
    if (selection.step != Selection::Step::kWait) return selection;
    if (!best || absent(selection) < absent(*best)) best = std::move(selection);
  }
  return *best;
}

uint64_t generation_of_try(Launchers chosen) {
  const Lineup lineup = lineup_of(chosen);
  uint64_t generation = 1;
  for (const Presence* each : chosen) {
    if (each->lineups.empty()) continue;
    const uint64_t if_unchanged = each->generation + each->lineups.size();
    generation = std::max(generation, if_unchanged + (each->lineups.back() == lineup ? 0 : 1));
  }
  return generation;
}

void remember_try(Presence& launcher, const Admission& admission) {
  std::vector<Lineup>& lineups = launcher.lineups;
  if (lineups.empty() || lineups.back() != admission.lineup) lineups.push_back(admission.lineup);
  while (launcher.generation > 0 && launcher.generation + lineups.size() < admission.generation)
    lineups.push_back(admission.lineup);
}

Commands commands_of(Launchers chosen) {
  Commands commands;
  for (const Presence* each : chosen) {
    if (commands.empty() || commands.back().command != each->command) {
      commands.push_back({each->command, each->join.member});
    }
  }
  return commands;
}

Lineup lineup_of(Launchers chosen) {
  Lineup lineup;
  for (const Presence* each : chosen) {
    if (each->launcher != 0) lineup.push_back({each->launcher, each->join.member});
  }
  return lineup;
}

}  // namespace lc::bootstrap
