#include "bootstrap/marks.hpp"

#include <algorithm>

#include "bootstrap/messages.hpp"

namespace lc::bootstrap {
namespace {

constexpr int kBitsInAnEpoch = 40;
constexpr size_t kMostSubgroups = 16;

struct Run {
  JobRank first;
  uint32_t stride;
  uint32_t count;  // Zero ends the list.
};

}  // namespace

RankSet RankSet::of(std::vector<JobRank> ranks) {
  std::ranges::sort(ranks);
  return {std::move(ranks)};
}

bool RankSet::contains(JobRank rank) const { return std::ranges::binary_search(*this, rank); }

bool RankSet::meets(const RankSet& other) const {
  if (other.size() < size()) return other.meets(*this);
  return std::ranges::any_of(*this, [&](JobRank rank) { return other.contains(rank); });
}

void RankSet::remove(const RankSet& other) noexcept {
  if (*this == other) return clear();
  std::erase_if(*this, [&](JobRank rank) { return other.contains(rank); });
}

void RankSet::encode(WireWriter& writer) const {
  for (auto at = begin(); at != end();) {
    Run run{*at, at + 1 == end() ? 1 : at[1] - *at, 0};
    for (; at != end() && *at == run.first + run.count * run.stride; ++at) ++run.count;
    writer.put(run);
  }
  writer.put(Run{});
}

std::optional<RankSet> RankSet::decode(WireReader& reader) {
  RankSet ranks;
  for (auto run = reader.get<Run>(); run.count > 0; run = reader.get<Run>()) {
    for (JobRank rank = run.first; run.count-- > 0; rank += run.stride) {
      if (rank >= kMaxRanks || (!ranks.empty() && rank <= ranks.back())) return std::nullopt;
      ranks.push_back(rank);
    }
  }
  return ranks;
}

bool Mark::follows(const Mark& other) const {
  if (is_a_doubt() || number <= other.number) return false;
  return members.meets(other.members) ||
         (number >> kBitsInAnEpoch > other.number >> kBitsInAnEpoch && places.meets(other.places));
}

void Marks::add(const Mark& mark) {
  latest = std::max(latest, mark.number);
  const auto name = [](const Mark& of) { return std::tie(of.number, of.checkpoint, of.members); };
  const auto at = std::ranges::lower_bound(all, name(mark), {}, name);
  if (at == all.end() || name(*at) != name(mark)) {
    all.insert(at, mark);
  } else if (at->places != mark.places) {
    std::erase_if(at->places, [&](JobRank place) { return !mark.places.contains(place); });
  }
}

void Marks::add(const Subgroup& subgroup) {
  const auto at = std::ranges::lower_bound(subgroups, subgroup);
  if (at == subgroups.end() || *at != subgroup) subgroups.insert(at, subgroup);
  if (subgroups.size() <= kMostSubgroups) return;
  fewest_nodes = std::min(fewest_nodes, subgroups.back().nodes);
  subgroups.pop_back();
}

void Marks::add(const Marks& other) {
  for (const Mark& mark : other.all) add(mark);
  for (const Subgroup& subgroup : other.subgroups) add(subgroup);
  latest = std::max(latest, other.latest);
  fewest_nodes = std::min(fewest_nodes, other.fewest_nodes);
}

void Marks::keep_those_for(const RankSet& places) {
  std::erase_if(all, [&](const Mark& mark) { return !mark.places.meets(places); });
}

void Marks::keep_share_of(JobRank rank) {
  std::erase_if(all, [&](const Mark& mark) {
    return !mark.places.contains(rank) && !mark.members.contains(rank);
  });
}

void Marks::confirm(const Mark& mark, bool outlasts_a_loss) noexcept {
  for (Mark& earlier : all) {
    if (mark.follows(earlier) && (outlasts_a_loss || earlier.members == mark.members))
      earlier.places.remove(mark.places);
  }
  std::erase_if(all, [](const Mark& each) { return each.places.empty(); });
}

bool Marks::may_miss_a_subgroup(const RankSet& left, uint32_t lost_nodes) const {
  return lost_nodes >= fewest_nodes || std::ranges::any_of(subgroups, [&](const Subgroup& each) {
           return each.nodes <= lost_nodes && !each.ranks.meets(left);
         });
}

uint64_t Marks::end_of_epoch() const { return latest | ((uint64_t{1} << kBitsInAnEpoch) - 1); }

// It must follow each of the others itself. A mark in between may be of a call that has failed,
// and so be unknown to the restore that followed it.
Newest newest_of(const Marks& marks) {
  Newest newest;
  for (const Mark& mark : marks.all) {
    if (!mark.is_a_doubt()) newest.checkpoint = mark.checkpoint;
  }
  for (const Mark& other : marks.all) {
    const auto passes_over_it = [&](const Mark& mark) {
      return mark.checkpoint == newest.checkpoint && mark.follows(other);
    };
    if (other.checkpoint != newest.checkpoint && std::ranges::none_of(marks.all, passes_over_it))
      (other.is_a_doubt() ? newest.is_in_doubt : newest.has_a_rival) = true;
  }
  return newest;
}

}  // namespace lc::bootstrap
