#include "status/exit_summary.hpp"

#include <cstdio>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"
#include "status/text.hpp"

namespace lc::status {

ExitSummary::~ExitSummary() {
  if (reports_.empty()) return;
  if_memory_allows(
      [&] { std::fputs(to_text(std::move(reports_), Occasion::kExit).c_str(), stderr); });
  if (!transport_.empty())
    std::fprintf(stderr, "transport between nodes: %s\n", transport_.c_str());
}

void ExitSummary::add(const shm::CommMemory::Place& place, const CallPattern& calls,
                      bool passed_last_barrier) {
  if (!wanted_) return;
  const std::optional<NodeView> view = NodeView::open(place.file, place.generation);
  if (!view) return;
  const std::lock_guard lock(mutex_);
  reports_.push_back(make_report({&*view, 1}, monotonic_now()));
  reports_.back().calls = calls;
  if (passed_last_barrier) reports_.back().failed = false;
  keep_busiest(reports_);
}

}  // namespace lc::status
