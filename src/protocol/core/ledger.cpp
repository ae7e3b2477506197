#include "protocol/core/ledger.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace lc::protocol {

namespace {

// The word holds `acked`, then how far `voted` lags behind it, then `frozen`. A witness lags by a
// window at most. Other nodes never vote, so their lag saturates, which reads as no vote.
constexpr uint64_t kFrozenBit = 1;
constexpr int kLagShift = 1;
constexpr uint64_t kMaxLag = 127;
constexpr int kAckedShift = 8;

Ledger::Promises unpack(uint64_t word) {
  const Seq acked = word >> kAckedShift;
  const uint64_t lag = (word >> kLagShift) & kMaxLag;
  return {acked, lag == kMaxLag ? 0 : acked - lag, (word & kFrozenBit) != 0};
}

uint64_t pack(Seq acked, Seq voted) {
  return acked << kAckedShift | std::min(acked - voted, kMaxLag) << kLagShift;
}

}  // namespace

Ledger::Promises Ledger::promises() const { return unpack(promises_.load()); }

bool Ledger::may_acknowledge(Seq seq, size_t result_bytes) const {
  if (promises().acked + 1 != seq) return false;
  const Seq last = committed();
  if (seq > last + kWindow) return false;
  uint32_t bytes = window_share(result_bytes);
  for (Seq open = last + 1; open < seq; ++open)
    bytes += shares_[open % kWindow].load(std::memory_order_relaxed);
  return bytes <= kWindowResultBytes;
}

// One thread may acknowledge while another votes for an earlier operation.
bool Ledger::acknowledge(Seq seq, size_t result_bytes) {
  LC_CHECK(frozen() || may_acknowledge(seq, result_bytes));
  shares_[seq % kWindow].store(window_share(result_bytes), std::memory_order_relaxed);
  for (uint64_t word = promises_.load();;) {
    const Promises now = unpack(word);
    if (now.frozen) return false;
    if (promises_.compare_exchange_strong(word, pack(seq, now.voted))) return true;
  }
}

bool Ledger::vote(Seq seq) {
  for (uint64_t word = promises_.load();;) {
    const Promises now = unpack(word);
    if (now.frozen) return false;
    LC_CHECK(seq == now.voted + 1 && seq <= now.acked);
    if (promises_.compare_exchange_strong(word, pack(now.acked, seq))) return true;
  }
}

void Ledger::commit(Seq seq) { LC_CHECK(committed_.exchange(seq) + 1 == seq); }

void Ledger::freeze() {
  closing_.store(true);
  commit_through(last_decided_alone());
  promises_.fetch_or(kFrozenBit);
}

Seq Ledger::last_decided_alone() const {
  Seq last = 0;
  for (const Decision& decision : decided_) last = std::max(last, decision.seq.load());
  return last;
}

// The next operation is acknowledged only after this, so its one writer never finds the word moved.
void Ledger::commit_through(Seq decided) {
  for (uint64_t word = promises_.load(); unpack(word).acked < decided;) {
    if (unpack(word).frozen) return;
    if (promises_.compare_exchange_weak(word, pack(decided, decided))) break;
  }
  for (Seq seen = committed_.load(); seen < decided;) {
    if (committed_.compare_exchange_weak(seen, decided)) break;
  }
}

void Ledger::await_locally(Seq seq) {
  if (!awaited_locally(seq)) awaited_locally_[seq % kWindow].store(seq);
}

Seq Ledger::last_awaited_locally() const {
  Seq last = 0;
  for (const std::atomic<Seq>& seq : awaited_locally_) last = std::max(last, seq.load());
  return last;
}

void Ledger::record_result(Seq seq, ByteView result) {
  LC_CHECK(result.size() <= kLongestSmallBytes);
  const size_t index = seq % results_.size();
  Result& slot = results_[index];
  store_if_changed<uint64_t>(slot.bytes, result.size());
  copy_bytes(result, slot.bytes <= kSmallBytes ? slot.data.data() : long_results_[index].data());
}

void Ledger::record_early_result(Seq seq, ByteView result) {
  LC_CHECK(result.size() <= kSmallBytes);
  Result& slot = early_results_[seq % kWindow];
  slot.bytes = result.size();
  copy_bytes(result, slot.data.data());
  early_seqs_[seq % kWindow].store(seq);
}

std::optional<ByteView> Ledger::early_result(Seq seq) const {
  if (early_seqs_[seq % kWindow].load() != seq) return std::nullopt;
  const Result& slot = early_results_[seq % kWindow];
  return std::span(slot.data).first(slot.bytes);
}

ByteView Ledger::result(Seq seq) const {
  const size_t index = seq % results_.size();
  const uint64_t bytes = results_[index].bytes;
  return {bytes <= kSmallBytes ? results_[index].data.data() : long_results_[index].data(), bytes};
}

}  // namespace lc::protocol
