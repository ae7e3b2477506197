#pragma once

#include <map>

#include "protocol/plan/planner.hpp"
#include "runtime/fork.hpp"
#include "runtime/progress_engine.hpp"
#include "runtime/trace.hpp"
#include "shm/heap.hpp"
#include "status/exit_summary.hpp"

namespace lc::runtime {

// This process's place in a job: all that its communicators share. Lives as long as any of them.
class Process {
 public:
  // Meets the other ranks.
  explicit Process(const lc_config& config);

  // In a forked child, which may use none of this but the heap.
  bool inherited() const { return fork_guard_.inherited(); }
  const Settings& settings() const { return settings_; }
  const bootstrap::Roster& roster() const { return roster_; }
  const CoreBudget& core_budget() const { return core_budget_; }
  const protocol::Tuning& tuning() const { return tuning_; }
  shm::Heap& heap() { return *heap_; }
  shm::PathLog& paths() { return *paths_; }
  Trace* trace() { return trace_.get(); }  // Null unless it was asked for.
  Watchdog& watchdog() { return *watchdog_; }
  status::ExitSummary& summary() { return *summary_; }
  ProgressEngine& engine() { return *engine_; }

  // The file that holds the memory of the job's first communicator.
  std::shared_ptr<Fd> take_world_file();
  std::shared_ptr<shm::LocalProcess> local_process(JobRank rank) const {
    return local_processes_.at(rank);
  }
  const std::string& host_of(JobRank rank) const { return roster_.hosts[roster_.node_of[rank]]; }

  bool has_idle_hook() const { return config_.idle != nullptr; }
  void call_idle_hook() const {
    if (has_idle_hook()) config_.idle(config_.idle_context);
  }

 private:
  void open_local_processes();

  // In order of dependence.
  ForkGuard fork_guard_;
  lc_config config_;
  Settings settings_;
  protocol::Tuning tuning_;
  bootstrap::Roster roster_;
  CoreBudget core_budget_;
  Fd world_file_;
  std::map<JobRank, std::shared_ptr<shm::LocalProcess>> local_processes_;
  std::unique_ptr<shm::Heap> heap_;
  std::optional<HeapAtFork> heap_at_fork_;
  std::unique_ptr<shm::PathLog> paths_;
  std::unique_ptr<status::ExitSummary> summary_;
  std::unique_ptr<Trace> trace_;
  std::unique_ptr<net::DatagramSocket> control_socket_;
  std::unique_ptr<Watchdog> watchdog_;
  std::unique_ptr<ProgressEngine> engine_;
};

}  // namespace lc::runtime
