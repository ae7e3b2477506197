#include "base/xp.hpp"
#include "script/presums.hpp"

#include <algorithm>

namespace lc::script {

namespace {

// A presum of fewer would be about as long as its inputs.
constexpr uint32_t kLeastMembers = 3;
// In a *round*, each member folds one piece. With fewer in a ring, all would wait for each other.
constexpr uint32_t kLeastRingRounds = 2;
constexpr uint32_t kRingRounds = 3;
// The cut is stamped with its operation's number.
constexpr uint64_t kCuts = 1024;

}  // namespace

void Giver::reset(uint32_t index, Time now, const Neighbours& near, uint32_t staged) {
  local_index = index;
  entered = now;
  neighbours = near;
  passed.store(staged, std::memory_order_relaxed);
  for (std::atomic<uint32_t>* position : {&kept_from, &ring_from, &ring_end})
    position->store(kNone, std::memory_order_relaxed);
}

size_t Presums::board_lines(uint32_t ranks, uint32_t pieces) {
  return size_t{std::clamp(ranks / kLeastMembers, 1U, kMostGroups)} * pieces;
}

// ---- The groups ----

bool Presums::find_groups(Time now) {
  if (has_cut_) return true;
  const std::optional<uint32_t> early = find_cut(now);
  if (!early) return false;
  form_groups(label_by_cache(*early));
  share_caches_ = 2 * members_.size() > *early;
  if (!share_caches_) {
    Labels alike;
    while (alike.size() < *early) alike.push_back(0);
    form_groups(alike);
  }
  LC_CHECK(size_t{group_count()} * setup_.pieces <= setup_.board.size());
  return has_cut_ = true;
}

std::optional<uint32_t> Presums::find_cut(Time now) {
  const uint64_t stamp = setup_.seq * kCuts;
  uint64_t cut = setup_.cut->load();
  const uint32_t count = givers_.count();  // Afterwards, so that it covers the cut.
  if (cut < stamp) {
    const uint32_t missing = setup_.ranks - count;
    if (missing > 0 &&
        (count < kLeastMembers || now - givers_.at(count - 1).entered < missing * setup_.patience * XP(cut, 1)))
      return std::nullopt;
    const uint64_t made = stamp + std::min(count, kMostEarlyRanks);
    if (setup_.cut->compare_exchange_strong(cut, made)) cut = made;
  }
  if (cut < stamp || cut - stamp > count) return std::nullopt;
  return cut - stamp;
}

// Ranks need not agree on their neighbours. Each rank joins the earlier ones of which it has named
// most, if it has named half of them.
Presums::Labels Presums::label_by_cache(uint32_t early) const {
  Labels labels;
  InplaceVector<Neighbours, kMostEarlyRanks> caches;
  for (uint32_t ticket = 0; ticket < early; ++ticket) {
    const Giver& giver = givers_.at(ticket);
    size_t best = caches.size();
    for (size_t cache = 0, most = 0; giver.neighbours.any() && cache < caches.size(); ++cache) {
      const size_t named = (giver.neighbours & caches[cache]).count();
      if (named > most && 2 * named >= caches[cache].count()) best = cache, most = named;
    }
    if (best == caches.size()) caches.push_back({});
    if (giver.local_index < kMostEarlyRanks) caches[best].set(giver.local_index);
    labels.push_back(best);
  }
  return labels;
}

void Presums::form_groups(const Labels& labels) {
  groups_.clear();
  members_.clear();
  grouped_.reset();
  own_group_.reset();
  std::array<uint16_t, kMostEarlyRanks> sizes{};
  for (const uint16_t label : labels) ++sizes[label];
  const uint32_t least = std::clamp(setup_.ranks, 2U, kLeastMembers);
  const auto index_of = [this](uint16_t ticket) { return givers_.at(ticket).local_index; };
  for (uint32_t label = 0; label < labels.size() && group_count() < kMostGroups; ++label) {
    if (sizes[label] < least) continue;
    const auto first = static_cast<uint16_t>(members_.size());
    for (uint32_t ticket = 0; ticket < labels.size(); ++ticket) {
      if (labels[ticket] != label) continue;
      members_.push_back(ticket);
      grouped_.set(ticket);
    }
    // So a rank has the same pieces in every step, and their rows are in its queue.
    const std::span tickets(&members_[first], sizes[label]);
    std::ranges::sort(tickets, {}, index_of);
    if (const auto own = std::ranges::find(tickets, setup_.own_index, index_of);
        own != tickets.end()) {
      own_group_ = group_count();
      own_position_ = own - tickets.begin();
    }
    groups_.push_back({first, sizes[label]});
  }
}

// ---- The rings ----

// Whole rounds, so that all pieces of a slot have one folder.
uint32_t Presums::ring_depth(uint32_t group) const {
  const uint32_t size = groups_[group].size;
  const uint32_t rounds = std::min(uint32_t(XP(rounds, kRingRounds)), most_ring_depth(setup_.pieces) / size);
  return share_caches_ && rounds >= kLeastRingRounds ? rounds * size : 0;
}

std::optional<uint32_t> Presums::ring_slot(Presum presum, uint32_t ticket) const {
  const Giver& giver = givers_.at(ticket);
  if (presum.position < giver.ring_from.load() || presum.position >= giver.ring_end.load() ||
      folder(presum) == ticket)
    return std::nullopt;
  const uint32_t depth = ring_depth(presum.group);
  LC_CHECK(depth > 0);
  return presum.position % depth;
}

// ---- Finding work ----

std::optional<Presums::Presum> Presums::next_own() {
  if (!own_group_) return std::nullopt;
  for (; own_position_ < setup_.pieces; own_position_ += groups_[*own_group_].size) {
    const Presum presum{*own_group_, own_position_};
    if (setup_.board.is_free(line_of(presum))) return presum;
  }
  return std::nullopt;
}

std::optional<Presums::Presum> Presums::claim_own(bool has_own_input) {
  const std::optional<Presum> presum = next_own();
  return presum && try_to_claim(*presum, has_own_input) ? presum : std::nullopt;
}

std::optional<Presums::Presum> Presums::claim_any() {
  for (uint32_t step = 0; step < group_count(); ++step) {
    const uint32_t group = (own_group_.value_or(0) + step) % group_count();
    uint32_t& claimed = groups_[group].claimed;
    while (claimed < setup_.pieces && !setup_.board.is_free(line_of({group, claimed}))) ++claimed;
    if (claimed < setup_.pieces && try_to_claim({group, claimed}, false))
      return Presum{group, claimed};
  }
  return std::nullopt;
}

// Each look at a rank that is staging takes a cache line from it, so the laggard is asked first.
bool Presums::try_to_claim(Presum presum, bool has_own_input) {
  const std::span<const uint16_t> tickets = members(presum.group);
  const uint32_t keeper = folder(presum);
  for (uint32_t step = 0; step < tickets.size(); ++step) {
    const uint32_t place = (laggard_ + step) % tickets.size();
    const Giver& giver = givers_.at(tickets[place]);
    if (tickets[place] == keeper && has_own_input) continue;
    if (presum.position < giver.passed.load() &&
        (tickets[place] != keeper || presum.position < giver.kept_from.load()))
      continue;
    laggard_ = place;
    return false;
  }
  return setup_.board.claim(line_of(presum));
}

bool Presums::is_ready(uint32_t position) {
  // With all ranks there, the cut needs no clock.
  if (givers_.count() < setup_.ranks || !find_groups({})) return false;
  if (position >= others_passed_) {
    uint32_t least = setup_.pieces;
    for (uint32_t ticket = setup_.ranks; ticket-- > 0;) {
      if (!is_in_group(ticket)) least = std::min(least, givers_.at(ticket).passed.load());
      if (least <= position) return false;
    }
    others_passed_ = least;
  }
  for (uint32_t group = 0; group < group_count(); ++group) {
    if (!is_done({group, position})) return false;
  }
  return true;
}

}  // namespace lc::script
