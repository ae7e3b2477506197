#pragma once

// Ranks with which this one has lost touch since the last rejoin. They may have shrunk a failed
// communicator of its, and saved on that, while a smaller one of its own went on. No mark tells of
// such a save before the next rejoin, so a restore is in doubt if they could have made one.

#include <list>
#include <mutex>

#include "runtime/checkpoints/plan.hpp"

namespace lc::runtime {
class FailureMonitor;
}

namespace lc::runtime::checkpoints {

class Strays {
 public:
  // For every communicator of a world, and every successor.
  void watch(const FailureMonitor& monitor);
  void note_end(const FailureMonitor& monitor, bool is_orderly) noexcept;

  // For each failed communicator, those that may have gone on with it.
  std::vector<RankSet> groups();

 private:
  struct Entry {
    const FailureMonitor* monitor;  // Null once it has ended.
    std::optional<RankSet> strays;  // From the failure on. They only ever become fewer.

    bool has_failed() const;
  };

  // The ranks of a healthy communicator are no strays.
  void note_touch(const FailureMonitor& healthy);
  void update(Entry& entry);

  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace lc::runtime::checkpoints
