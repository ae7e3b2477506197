#pragma once

// Takes a launcher's ranks into the job's next world. While any of them waits for that, a thread
// attends the rendezvous; once all ranks of the job do, it serves the rounds of start-up over a
// tree that is made for that try alone. The launcher's own thread stays free to restart ranks.

#include <mutex>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "bootstrap/rejoin_rendezvous.hpp"
#include "bootstrap/rejoin_request.hpp"
#include "launch/child_process.hpp"
#include "launch/frozen_ranks.hpp"
#include "launch/overseer.hpp"

namespace lc::launch {

class RejoinServer : bootstrap::WaitingRanks {
 public:
  // `self` names this launcher to the others.
  RejoinServer(bootstrap::RejoinRendezvous rendezvous, const Settings& settings,
               const Overseer& overseer, std::string self);
  ~RejoinServer() override;

  // Every rank inherits this.
  int ranks_fd() const { return requests_.theirs.get(); }
  void start();

  // Whether the rank's latest request came to nothing: then so would that of a new process.
  bool waited_in_vain(JobRank rank) const;
  // The latest report, once, if it names any and nobody else is missing. They keep coming.
  std::optional<MissedRanks> take_missed();
  // The rank has ended for good, so all requests fail from now on.
  void close(JobRank rank, const std::string& reason);
  bool closed() const;
  // No rank is left, so our place is free. The other launchers are told of an `end`.
  void leave(bootstrap::JobEnd end);
  // The worst that any launcher has said since the latest world.
  bootstrap::JobEnd job_end() const { return std::max(own_end_.load(), shared_end_.load()); }

 private:
  struct Closure {
    std::optional<JobRank> rank;
    std::string reason;
  };

  std::optional<std::vector<JobRank>> poll() override;
  void inform(const bootstrap::Attendance& attendance) override;
  void note(bootstrap::Reach host, const std::vector<uint32_t>& vacant) override;
  bool in_a_hurry() const override;
  std::vector<JobRank> blamed() const override { return {blamed_.begin(), blamed_.end()}; }
  bootstrap::Stock stock() const override;

  void note_missed(const bootstrap::Attendance& attendance);
  void run();
  void await_request();
  void listen_to(JobRank rank, bootstrap::Link& link);
  void take_requests();
  void refuse_requests(const Closure& closure);
  Duration time_limit() const;
  bool serve_try(bootstrap::JoinResult joined, Duration limit);

  bootstrap::RejoinRendezvous rendezvous_;
  const Settings& settings_;
  const Overseer& overseer_;
  const std::string self_;
  const uint32_t job_ranks_;
  Ends requests_ = open_socket_pair(SOCK_SEQPACKET);
  Ends stop_ = open_pipe();
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> has_left_ = false;
  std::atomic<bootstrap::JobEnd> own_end_ = bootstrap::JobEnd::kNone;
  std::atomic<bootstrap::JobEnd> shared_end_ = bootstrap::JobEnd::kNone;

  std::map<JobRank, bootstrap::Link> waiting_;
  std::map<JobRank, Time> patient_until_;       // By each rank's latest request.
  std::map<JobRank, bootstrap::Stock> stocks_;  // Likewise.
  uint32_t slow_tries_ = 0;                     // The most that any of them has had.
  std::set<JobRank> blamed_;  // By the verdicts since the latest try that succeeded.
  Rejoining told_;            // To the overseer.
  Time told_at_{0};

  std::mutex missed_mutex_;
  std::optional<MissedRanks> missed_;

  mutable std::mutex mutex_;
  std::set<JobRank> unanswered_;
  std::optional<Closure> closure_;

  std::jthread thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::launch
