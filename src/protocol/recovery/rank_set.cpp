#include "protocol/recovery/rank_set.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace lc::protocol::recovery {

namespace {

enum class Form : uint8_t { kRuns, kBitmap };

// The ranks at which membership changes: first, end, first, end...
std::vector<uint16_t> edges_of(std::span<const uint64_t> words) {
  static_assert(kMaxRanks <= UINT16_MAX);
  std::vector<uint16_t> edges;
  uint64_t carry = 0;
  for (size_t i = 0; i <= words.size(); ++i) {
    const uint64_t word = i < words.size() ? words[i] : 0;
    for (uint64_t flips = word ^ (word << 1 | carry); flips != 0; flips &= flips - 1) {
      edges.push_back(i * 64 + std::countr_zero(flips));
    }
    carry = word >> 63;
  }
  return edges;
}

}  // namespace

RankSet::RankSet(std::span<const Rank> ranks) {
  for (const Rank rank : ranks) insert(rank);
}

Rank RankSet::bound() const {
  return words_.empty() ? 0 : words_.size() * 64 - std::countl_zero(words_.back());
}

uint32_t RankSet::size() const {
  uint32_t count = 0;
  for (const uint64_t word : words_) count += std::popcount(word);
  return count;
}

std::vector<Rank> RankSet::ascending() const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < words_.size() * 64; ++rank) {
    if (contains(rank)) ranks.push_back(rank);
  }
  return ranks;
}

bool RankSet::insert(Rank rank) {
  LC_CHECK(rank < kMaxRanks);
  if (contains(rank)) return false;
  if (rank / 64 >= words_.size()) words_.resize(rank / 64 + 1);
  words_[rank / 64] |= uint64_t{1} << rank % 64;
  return true;
}

bool RankSet::insert(const RankSet& others) {
  words_.resize(std::max(words_.size(), others.words_.size()));
  uint64_t fresh = 0;
  for (size_t i = 0; i < others.words_.size(); ++i) {
    fresh |= others.words_[i] & ~words_[i];
    words_[i] |= others.words_[i];
  }
  return fresh != 0;
}

void RankSet::encode(WireWriter& out) const {
  const std::vector<uint16_t> edges = edges_of(words_);
  const ByteView runs = std::as_bytes(std::span(edges));
  const ByteView bitmap = std::as_bytes(std::span(words_));
  if (runs.size() <= bitmap.size()) {
    out.put(Form::kRuns, static_cast<uint16_t>(edges.size() / 2));
    out.put_raw(runs);
  } else {
    out.put(Form::kBitmap, static_cast<uint16_t>(words_.size()));
    out.put_raw(bitmap);
  }
}

std::optional<RankSet> RankSet::decode(WireReader& in) {
  const auto form = in.get<Form>();
  const auto count = in.get<uint16_t>();
  RankSet set;
  if (form == Form::kBitmap && count <= kMaxRanks / 64) {
    for (uint32_t i = 0; i < count; ++i) set.words_.push_back(in.get<uint64_t>());
    while (!set.words_.empty() && set.words_.back() == 0) set.words_.pop_back();
    return set;
  }
  if (form != Form::kRuns) return std::nullopt;
  for (uint32_t i = 0; i < count; ++i) {
    const Rank first = in.get<uint16_t>();
    const Rank end = in.get<uint16_t>();
    if (first < set.bound() || end <= first || end > kMaxRanks) return std::nullopt;
    set.words_.resize(ceil_div(end, 64));
    for (Rank rank = first; rank < end; ++rank) set.words_[rank / 64] |= uint64_t{1} << rank % 64;
  }
  return set;
}

}  // namespace lc::protocol::recovery
