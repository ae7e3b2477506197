#pragma once

// Ranks with which this one has lost touch since the last rejoin. They may have shrunk a failed
// communicator of its, and saved on that, while a smaller one of its own went on. No mark tells of
// such a save before the next rejoin, so a restore is in doubt if they could have made one.

#include <list>
#include <mutex>

#include "runtime/checkpoints/plan.hpp"

namespace lc::runtime {
class FailureMonitor;
struct Group;
}  // namespace lc::runtime

namespace lc::runtime::checkpoints {

class Strays {
 public:
  // For every communicator of a world, and every successor.
  void watch(const FailureMonitor& monitor);
  void note_end(const FailureMonitor& monitor, bool is_orderly) noexcept;

  struct Group {
    RankSet ranks;
    // Set if this rank is or was free to go on with them. They would then have asked for it.
    std::optional<CommId> given_up;
    bool awaits_its_outcome;
  };
  // For each failed communicator, the ranks that may have gone on with it, unknown to `restorers`.
  std::vector<Group> beside(const RankSet& restorers);

 private:
  struct Entry {
    const FailureMonitor* monitor;  // Null once it has ended.
    std::optional<RankSet> strays;  // From the failure on. They only ever become fewer.
    bool blames_this_rank = false;
    std::optional<CommId> given_up;
    std::set<JobRank> left_out;  // By shrinks of larger communicators before the failure.

    bool has_failed() const;
    void update();
  };

  void note_shrink(const runtime::Group& successor);

  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace lc::runtime::checkpoints
