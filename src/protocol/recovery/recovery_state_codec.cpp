// The wire form of RecoveryState, which is also its form in shared memory.

#include "protocol/recovery/recovery_state.hpp"

namespace lc::protocol::recovery {

namespace {

enum Flag : uint8_t {
  kVoted = 1,
  kEnded = 2,
  kUrgent = 4,
  kDecided = 8,
  kBinding = 16,
  kSomeNodeLags = 32,
  kSomeNodeIsBeset = 64,
};

void put_complaint(WireWriter& out, const Complaint& complaint) {
  const ByteView detail = std::as_bytes(std::span(complaint.detail));
  const auto detail_bytes =
      static_cast<uint8_t>(std::min(detail.size(), Complaint::kMaxDetailBytes));
  out.put(static_cast<uint8_t>(complaint.cause), detail_bytes);
  out.put_raw(detail.first(detail_bytes));
  RankSet(complaint.blamed).encode(out);
}

bool get_complaint(WireReader& in, Complaint& complaint) {
  const auto cause = in.get<uint8_t>();
  const ByteView detail = in.get_raw(in.get<uint8_t>());
  const std::optional<RankSet> blamed = RankSet::decode(in);
  if (!blamed || cause > LC_CAUSE_ABORTED || detail.size() > Complaint::kMaxDetailBytes)
    return false;
  complaint = {static_cast<lc_cause>(cause), blamed->ascending(),
               std::string(reinterpret_cast<const char*>(detail.data()), detail.size())};
  return true;
}

bool get_results(WireReader& in, std::vector<Bytes>& results) {
  const auto count = in.get<uint8_t>();
  size_t total_bytes = 0;
  for (uint32_t i = 0; i < count; ++i) {
    const ByteView result = in.get_raw(in.get<uint16_t>());
    if (result.size() > kLongestSmallBytes) return false;
    total_bytes += window_share(result.size());
    results.emplace_back(result.begin(), result.end());
  }
  return count <= kWindow && total_bytes <= kWindowResultBytes;
}

bool consistent(const RecoveryState& k) {
  return k.results.size() <= k.results_end && k.committed <= k.results_end &&
         k.voted.value_or(0) <= k.results_end && k.proposal.last_success <= k.results_end &&
         k.proposed <= k.ballot && (k.proposed != 0 || !k.decided);
}

}  // namespace

void RecoveryState::encode(WireWriter& out, bool with_results) const {
  const std::span sent(results.data(), with_results ? results.size() : 0);
  const uint8_t flags = (voted ? kVoted : 0) | (ended ? kEnded : 0) | (urgent ? kUrgent : 0) |
                        (decided ? kDecided : 0) | (proposal.binding ? kBinding : 0) |
                        (some_node_lags ? kSomeNodeLags : 0) |
                        (some_node_is_beset ? kSomeNodeIsBeset : 0);
  out.put(flags, committed, ceiling, abandoned_after, voted.value_or(0), results_end, awake, ballot,
          promised, proposed, static_cast<uint8_t>(sent.size()));
  for (const Bytes& result : sent) {
    out.put(static_cast<uint16_t>(result.size()));
    out.put_raw(result);
  }
  if (proposed != 0) {
    out.put(accepted, proposal.last_success, proposal.shrink_after.value_or(kUnbounded));
    put_complaint(out, proposal.complaint);
  } else {
    present.encode(out);
    gone.encode(out);
    accusations.encode(out);
    links.encode(out);
    out.put(beset);
    put_complaint(out, complaint);
  }
}

std::optional<RecoveryState> RecoveryState::decode(WireReader& in) {
  RecoveryState k;
  uint8_t flags = 0;
  Seq vote = 0;
  in.get_into(flags, k.committed, k.ceiling, k.abandoned_after, vote, k.results_end, k.awake,
              k.ballot, k.promised, k.proposed);
  if ((flags & kVoted) != 0) k.voted = vote;
  k.ended = (flags & kEnded) != 0;
  k.urgent = (flags & kUrgent) != 0;
  k.some_node_lags = (flags & kSomeNodeLags) != 0;
  k.decided = (flags & kDecided) != 0;
  if (!get_results(in, k.results)) return std::nullopt;
  if (k.proposed != 0) {
    k.proposal.binding = (flags & kBinding) != 0;
    in.get_into(k.accepted, k.proposal.last_success);
    if (const auto after = in.get<Seq>(); after != kUnbounded) k.proposal.shrink_after = after;
    if (!get_complaint(in, k.proposal.complaint)) return std::nullopt;
  } else {
    std::optional<RankSet> roll = RankSet::decode(in);
    std::optional<RankSet> gone = RankSet::decode(in);
    if (!gone || gone->size() > kMostGone) return std::nullopt;
    k.gone = std::move(*gone);
    std::optional<Accusations> accused = Accusations::decode(in);
    std::optional<BrokenLinks> links = BrokenLinks::decode(in);
    in.get_into(k.beset);
    k.some_node_is_beset = (flags & kSomeNodeIsBeset) != 0;
    if (!roll || !accused || !links || !get_complaint(in, k.complaint)) return std::nullopt;
    k.present = std::move(*roll);
    k.accusations = std::move(*accused);
    k.links = std::move(*links);
  }
  if (!in.ok() || !consistent(k)) return std::nullopt;
  return k;
}

}  // namespace lc::protocol::recovery
