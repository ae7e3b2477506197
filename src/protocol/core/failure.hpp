#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "latecomer/latecomer.h"

namespace lc::protocol {

// A reason to give up on a communicator, as one rank sees it.
struct Complaint {
  static constexpr size_t kMaxDetailBytes = 240;

  lc_cause cause = LC_CAUSE_LOST;
  std::vector<Rank> blamed;  // Ascending.
  std::string detail;        // For the user; cut to kMaxDetailBytes on the wire.

  bool operator==(const Complaint&) const = default;
};

// How a failed communicator ends for one rank. Once given, it never changes.
struct Outcome {
  // Operations up to here succeed, and so do any that the ledger has committed; the rest fail.
  Seq last_success = 0;
  // Except that a rank without a quorum has given up on those after this one. If they have not been
  // returned to the user yet, they fail here too, even if committed.
  Seq given_up_after = std::numeric_limits<Seq>::max();
  // The small results of the operations that end at last_success, as many as the node may lack.
  std::vector<Bytes> results;
  // Failed operations up to here may have succeeded elsewhere. Zero if there is no doubt.
  Seq last_in_doubt = 0;
  // A quorum decided last_success and the complaint.
  bool agreed = false;
  Complaint complaint;

  // No verdict of this communicator goes beyond what a node has acknowledged, or lacks a result
  // that a node needs. These two check that, so that any other verdict ends in an error.
  bool lets_succeed(Seq seq, Seq acknowledged) const {
    return seq <= last_success && last_success <= acknowledged;
  }
  std::optional<ByteView> small_result(Seq seq, size_t bytes) const {
    if (bytes == 0) return ByteView();
    const Seq from_last = last_success - seq;
    if (from_last >= results.size()) return std::nullopt;
    const Bytes& result = results[results.size() - 1 - from_last];
    return result.size() == bytes ? std::optional<ByteView>(result) : std::nullopt;
  }
};

}  // namespace lc::protocol
