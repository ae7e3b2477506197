#pragma once

#include <map>

#include "bootstrap/discovery.hpp"
#include "protocol/plan/planner.hpp"
#include "runtime/checkpoints/store.hpp"
#include "runtime/checkpoints/strays.hpp"
#include "runtime/fork.hpp"
#include "runtime/idle_hook.hpp"
#include "runtime/local_files.hpp"
#include "runtime/progress_engine.hpp"
#include "runtime/trace.hpp"
#include "runtime/trace_folder.hpp"
#include "runtime/trimmer.hpp"
#include "shm/heap.hpp"
#include "status/exit_summary.hpp"

namespace lc::runtime {

// This process's place in a job: all that its communicators share. Lives as long as any of them.
class Process {
 public:
  // Meets the other ranks through what `connect` returns. Until the first collective, they have
  // `startup_timeout` to be heard from. It `rejoins` if it has been in this job before.
  Process(const lc_config& config, Settings settings, Duration startup_timeout, bool rejoins,
          bootstrap::Stage stage,
          const std::function<std::unique_ptr<bootstrap::Exchange>()>& connect);

  // In a forked child, which may use none of this.
  bool inherited() const { return fork_guard_.inherited(); }
  const lc_config& config() const { return config_; }  // Its strings may be gone.
  const Settings& given_settings() const { return given_settings_; }
  const Settings& settings() const { return settings_; }                 // As adapted to this job.
  const std::string& transport_text() const { return transport_text_; }  // Which, and why.
  const bootstrap::Roster& roster() const { return roster_; }
  bootstrap::Stage stage() const { return stage_; }
  const CoreBudget& core_budget() const { return core_budget_; }
  const protocol::Tuning& tuning() const { return tuning_; }
  shm::Heap& heap() { return *heap_; }
  shm::PathLog& paths() { return *paths_; }
  Trace* trace() { return trace_.get(); }  // Null unless it was asked for.
  Watchdog& watchdog() { return *watchdog_; }
  status::ExitSummary& summary() { return *summary_; }
  ProgressEngine& engine() { return *engine_; }
  Trimmer& trimmer() { return trimmer_; }

  LocalFiles& local_files() { return local_files_; }
  // The file that holds the memory of the job's first communicator.
  std::shared_ptr<Fd> take_world_file();
  std::shared_ptr<shm::LocalProcess> local_process(JobRank rank) const {
    return local_processes_.at(rank);
  }
  const std::string& host_of(JobRank rank) const { return roster_.hosts[roster_.node_of[rank]]; }

  // Worlds are counted by the rejoins that led to them. Once a rejoin has made a later world, or
  // may have, nothing of an earlier one may be shrunk any more, whichever lc_init it came of.
  static inline std::atomic<uint32_t> latest_generation = 0;
  // Nor may any communicator that had failed when such a rejoin was made.
  static inline std::atomic<Time> latest_rejoin_at{};
  // Whether it has made a world by the caller's allgather, whose checkpoint no rejoin tells of.
  static inline std::atomic<bool> has_a_callers_world = false;
  struct Generation {
    uint32_t own = latest_generation;
    // The latest of all worlds that came of the same lc_init.
    std::shared_ptr<std::atomic<uint32_t>> of_line = std::make_shared<std::atomic<uint32_t>>(own);
    // All those worlds share it.
    std::shared_ptr<checkpoints::Store> checkpoints = std::make_shared<checkpoints::Store>();
  };
  Generation& generation() { return generation_; }
  checkpoints::Strays& strays() { return strays_; }

  // See lc_keep_buffers.
  void keep_heap_until_exit() const;
  // Its world has formed, so a later lc_init must record elsewhere.
  void keep_recording() const;

  // See lc_note_wait.
  void note_wait(Duration time);
  // If a failed communicator is the last to go, that must not wait for a stalled disk.
  void hurry_recordings(bool on);
  Duration waited_elsewhere() const { return Duration(waited_elsewhere_.load()); }

  IdleHook& idle_hook() { return idle_hook_; }

 private:
  // What this process's business card refers to, and is not yet in its place.
  struct Offered {
    std::unique_ptr<net::Transport> transport;
    Fd heap_file;
    Fd doorbell;
    std::unique_ptr<net::DatagramSocket> agreement_socket;
  };

  Offered join(bootstrap::Discovery& discovery, bool rejoins, bootstrap::Stage stage);
  std::unique_ptr<net::Transport> open_transport(bootstrap::Discovery& discovery);
  Fd import_at_start(JobRank owner, ExportedFd file) const;
  void open_local_processes();
  void assign_domains();
  void open_recordings();
  uint16_t earlier_recordings() const;

  // In order of dependence.
  ForkGuard fork_guard_;
  lc_config config_;
  IdleHook idle_hook_{config_};
  Settings given_settings_;
  Settings settings_;
  std::string transport_text_;
  Generation generation_;
  checkpoints::Strays strays_;
  std::atomic<Duration::rep> waited_elsewhere_ = 0;
  protocol::Tuning tuning_;
  bootstrap::Roster roster_;
  LocalFiles local_files_{roster_};
  bootstrap::Stage stage_;
  CoreBudget core_budget_;
  Fd world_file_;
  std::map<JobRank, std::shared_ptr<shm::LocalProcess>> local_processes_;
  std::shared_ptr<shm::Heap> heap_;
  std::shared_ptr<ForkFollower> heap_at_fork_;
  std::unique_ptr<shm::PathLog> paths_;
  std::unique_ptr<status::ExitSummary> summary_;
  TraceFolder trace_folder_{settings_.trace_dir};
  std::unique_ptr<Trace> trace_;
  std::unique_ptr<net::DatagramSocket> control_socket_;
  std::unique_ptr<Watchdog> watchdog_;
  std::unique_ptr<ProgressEngine> engine_;
  Trimmer trimmer_;
};

}  // namespace lc::runtime
