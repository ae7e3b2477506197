#pragma once

// When a node declines its share (shares.hpp), and what it knows of the others that have.
//
// Each commit tells a node the mean turnaround (pace.hpp) of all nodes in that operation. Its own,
// as a multiple of the others', is its *slowdown*. So nothing shows if all are equally slow. A node
// that expects a slowdown *warns* its row just before it reports. By the commit, the slow nodes of
// a row therefore know of each other, and can tell which of them should decline (break_even.hpp).
//
// A node that has been slow for long enough (slowness.hpp) declines by a *lease*: a promise that
// covers a run of allreduces which it has not entered yet. It tells the nodes that would send it
// pieces, and does not wait for them. It renews the lease for as long as it is seen to be slow, and
// has its share back when the lease runs out. A link that is only a little slow keeps up once it is
// relieved, so the end of a lease is also a trial, and the next lease is longer if that fails.
//
// Leases are counted in *eligible* operations, so that small ones in between do not use them up.

#include <array>
#include <utility>
#include <vector>

#include "protocol/schedule/grid.hpp"
#include "protocol/schedule/schedule.hpp"
#include "protocol/schedule/slowness.hpp"

namespace lc::protocol {

class Relief {
 public:
  // What is kept for each operation under way.
  struct Entry {
    void restart() {
      warnings.clear();
      *this = {.warnings = std::move(warnings)};
    }

    uint64_t number = 0;  // Zero if it is not eligible.
    Pace pace;
    std::optional<Warning> own_warning;
    std::vector<Warning> warnings;  // From other nodes in the row.
  };

  // With fewer pieces, the time goes on hops rather than bytes.
  static bool is_eligible(Algorithm algorithm, const OpContext& context);

  // For each eligible operation, in order. Returns who has declined, this node first.
  // That lasts until the next call.
  std::span<const NodeId> handle_entry(const OpContext& context, Entry& entry);
  void handle_queue_delay(Duration delay) {
    total_queue_delay_ += delay;
    ++queue_delays_;
  }
  // Since the last call.
  Duration take_mean_queue_delay() {
    return std::exchange(total_queue_delay_, {}) / std::max(1U, std::exchange(queue_delays_, 0));
  }
  void handle_lease(NodeId from, Lease lease);
  static void handle_warning(const OpContext& context, Entry& entry, Warning warning);
  // This node is about to report on any scheduled operation. Adds its figures to `seen`.
  void handle_report(OpContext& context, Entry& entry, const Pace& pace, Observation& seen);
  void handle_commit(OpContext& context, const Entry& entry, const Observation& seen,
                     Duration round_trip);
  // Declines so many operations after the last that was entered, whatever has been measured.
  void decline(OpContext& context, uint64_t operations);

 private:
  struct Declined {
    NodeId node;
    Lease lease;
  };

  // What one commit has shown.
  struct Sample {
    double gain;  // Of declining.
    double slowdown;
    double worst_other;  // The largest slowdown of the row's other owners.
    Duration took;       // The whole operation, after the last arrival.
  };

  bool should_decline(const Entry& entry, const Sample& sample);
  void renew(OpContext& context, uint64_t number);

  uint64_t entered_ = 0;
  Lease own_{};
  std::vector<Declined> others_;
  SlownessTest test_;
  std::array<Duration, kSizeClasses> warn_above_{};  // From the latest operation of that size.
  uint64_t slow_since_ = 0;        // The start of this run of leases, with the trials between them.
  Duration total_queue_delay_{0};  // These two are since the last eligible report.
  uint32_t queue_delays_ = 0;
  Sample before_lease_{};
  Sample unrelieved_{};          // The latest in which nobody in the row had declined.
  uint64_t resting_until_ = 0;   // Holds unless an operation under the lease has gone well.
  uint64_t rest_ = 0;            // How long that is.
  Observation::Relieved found_;  // When it was last found slow.
  // Working space.
  std::vector<Grid::Branch> senders_;
  std::vector<NodeId> declined_;
  std::vector<Warning> slow_;
  std::vector<double> slowdowns_;
};

}  // namespace lc::protocol
