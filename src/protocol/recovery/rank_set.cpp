#include "protocol/recovery/rank_set.hpp"

#include <algorithm>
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

// The lengths of the gaps and of the runs of members, in turn.
Bytes runs_of(std::span<const uint64_t> words) {
  Bytes runs;
  WireWriter out(runs);
  Rank previous_edge = 0;
  uint64_t carry = 0;
  for (size_t i = 0; i <= words.size(); ++i) {
    const uint64_t word = i < words.size() ? words[i] : 0;
    for (uint64_t flips = word ^ (word << 1 | carry); flips != 0; flips &= flips - 1) {
      const Rank edge = i * 64 + std::countr_zero(flips);
      put_length(out, edge - std::exchange(previous_edge, edge));
    }
    carry = word >> 63;
  }
  return runs;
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
  for (size_t i = 0; i < words_.size(); ++i) {
    for (uint64_t word = words_[i]; word != 0; word &= word - 1) {
      ranks.push_back(i * 64 + std::countr_zero(word));
    }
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
  const Bytes runs = runs_of(words_);
  const ByteView bitmap = std::as_bytes(std::span(words_));
  const bool as_runs = runs.size() <= bitmap.size();
  const ByteView body = as_runs ? runs : bitmap;
  static_assert(kMaxRanks / 8 <= UINT16_MAX);
  out.put(as_runs ? Form::kRuns : Form::kBitmap, static_cast<uint16_t>(body.size()));
  out.put_raw(body);
}

std::optional<RankSet> RankSet::decode(WireReader& in) {
  const auto form = in.get<Form>();
  WireReader body(in.get_raw(in.get<uint16_t>()));
  RankSet set;
  while (form == Form::kBitmap && body.ok() && !body.finished()) {
    set.words_.push_back(body.get<uint64_t>());
  }
  for (Rank end = 0; form == Form::kRuns && body.ok() && !body.finished();) {
    const Rank first = end + get_length(body);
    end = first + get_length(body);
    if (end > kMaxRanks) return std::nullopt;
    set.words_.resize(ceil_div(end, 64));
    for (Rank rank = first; rank < end; ++rank) set.words_[rank / 64] |= uint64_t{1} << rank % 64;
  }
  while (!set.words_.empty() && set.words_.back() == 0) set.words_.pop_back();
  if (!body.finished() || set.bound() > kMaxRanks) return std::nullopt;
  return set;
}

}  // namespace lc::protocol::recovery
