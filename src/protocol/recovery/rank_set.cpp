#include "protocol/recovery/rank_set.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.hpp"

namespace lc::protocol::recovery {

namespace {

enum class Form : uint8_t { kRuns, kBitmap };

// Seven bits a byte, lowest first.
void put_length(WireWriter& out, uint32_t length) {
  for (; length >= 128; length >>= 7) out.put(static_cast<uint8_t>(length | 128));
  out.put(static_cast<uint8_t>(length));
}

uint32_t get_length(WireReader& in) {
  uint32_t length = 0;
  for (int shift = 0; shift < 28; shift += 7) {
    const auto byte = in.get<uint8_t>();
    length |= (byte & 127) << shift;
    if (byte < 128) break;
  }
  return length;
}

// A length takes a second byte from 2^7, and a third from 2^14, and all add up to kMaxRanks at
// most.
static_assert(2 * RankSet::kMostRuns + (kMaxRanks >> 7) + (kMaxRanks >> 14) <= RankSet::kMostBytes);
static_assert(RankSet::kMostBytes <= UINT16_MAX);

}  // namespace

RankSet::RankSet(std::span<const Rank> ranks) {
  for (const Rank rank : ranks) insert(rank);
}

bool RankSet::contains_any(Rank first, Rank end) const {
  const auto run = std::ranges::upper_bound(runs_, first, {}, &Run::end);
  return run != runs_.end() && run->first < end;
}

uint32_t RankSet::size() const {
  uint32_t count = 0;
  for (const Run run : runs_) count += run.end - run.first;
  return count;
}

std::vector<Rank> RankSet::ascending() const {
  std::vector<Rank> ranks;
  for (const Run run : runs_) {
    for (Rank rank = run.first; rank < run.end; ++rank) ranks.push_back(rank);
  }
  return ranks;
}

RankSet RankSet::around(Rank rank, size_t count) const {
  if (runs_.size() <= count) return *this;
  const size_t middle = std::ranges::upper_bound(runs_, rank, {}, &Run::end) - runs_.begin();
  const size_t first = (middle + runs_.size() - count / 2) % runs_.size();
  const size_t unwrapped = std::min(count, runs_.size() - first);
  RankSet some;
  some.runs_.reserve(count);
  std::copy_n(runs_.begin(), count - unwrapped, std::back_inserter(some.runs_));
  std::copy_n(runs_.begin() + first, unwrapped, std::back_inserter(some.runs_));
  return some;
}

void RankSet::append(Run run) {
  if (run.first == run.end) return;
  if (runs_.empty() || run.first > bound()) {
    runs_.push_back(run);
  } else {
    runs_.back().end = std::max(bound(), run.end);
  }
}

bool RankSet::insert(Rank rank) {
  LC_CHECK(rank < kMaxRanks);
  if (rank >= bound()) {
    append({rank, rank + 1});
    return true;
  }
  if (contains(rank)) return false;
  RankSet one;
  one.append({rank, rank + 1});
  return insert(one);
}

bool RankSet::insert(const RankSet& others) {
  if (others.runs_.empty()) return false;
  RankSet both;
  both.runs_.reserve(runs_.size() + others.runs_.size());
  auto own = runs_.begin();
  for (const Run other : others.runs_) {
    for (; own != runs_.end() && own->first < other.first; ++own) both.append(*own);
    both.append(other);
  }
  for (; own != runs_.end(); ++own) both.append(*own);
  if (both == *this) return false;
  *this = std::move(both);
  return true;
}

// Of the gaps and of the runs, in turn.
Bytes RankSet::as_lengths() const {
  Bytes lengths;
  WireWriter out(lengths);
  Rank previous_end = 0;
  for (const Run run : runs_) {
    put_length(out, run.first - std::exchange(previous_end, run.end));
    put_length(out, run.end - run.first);
  }
  return lengths;
}

Bytes RankSet::as_bitmap() const {
  Bytes bitmap(ceil_div(bound(), 8));
  for (const Rank rank : ascending()) bitmap[rank / 8] |= std::byte{1} << rank % 8;
  return bitmap;
}

void RankSet::append_bitmap(ByteView bitmap) {
  for (Rank base = 0; base < 8 * bitmap.size(); base += 8) {
    for (auto bits = std::to_integer<uint32_t>(bitmap[base / 8]); bits != 0;) {
      const uint32_t first = std::countr_zero(bits);
      const uint32_t end = first + std::countr_one(bits >> first);
      append({base + first, base + end});
      bits = bits >> end << end;
    }
  }
}

void RankSet::encode(WireWriter& out) const {
  LC_CHECK(can_be_encoded());
  Bytes body = as_lengths();
  const bool as_runs = body.size() <= round_up(bound(), 64) / 8;
  if (!as_runs) body = as_bitmap();
  out.put(as_runs ? Form::kRuns : Form::kBitmap, static_cast<uint16_t>(body.size()));
  out.put_raw(body);
}

std::optional<RankSet> RankSet::decode(WireReader& in) {
  const auto form = in.get<Form>();
  WireReader body(in.get_raw(in.get<uint16_t>()));
  RankSet set;
  if (form == Form::kBitmap) set.append_bitmap(body.get_raw(body.rest().size()));
  for (Rank end = 0; form == Form::kRuns && body.ok() && !body.finished();) {
    const Rank first = end + get_length(body);
    end = first + get_length(body);
    if (end > kMaxRanks) return std::nullopt;
    set.append({first, end});
  }
  if (!body.finished() || !set.can_be_encoded()) return std::nullopt;
  return set;
}

}  // namespace lc::protocol::recovery
