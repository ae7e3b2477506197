#pragma once

// Tells a rank that is lost before its first heartbeat from one that is only slow to start.
//
// Ranks can leave the last round of start-up seconds apart. So from before that round until their
// watchdogs run, the first few of each node keep a *stand-in*, a thread that only answers calls. A
// watchdog calls the neighbouring nodes that it has not heard from, directly and through others. It
// also asks the kernel whether the next rank of its own node is stopped. Whoever is *absent* by
// those signs for as long as a running rank may be silent gets no more time to start.

#include <atomic>
#include <map>

#include "base/fd.hpp"
#include "base/thread.hpp"
#include "bootstrap/roster.hpp"
#include "net/datagram_socket.hpp"
#include "protocol/supervisor.hpp"

namespace lc::runtime {

class StandIn {
 public:
  // The roster may lack its cards. Nobody else may use the socket while this lives.
  StandIn(const bootstrap::Roster& roster, net::DatagramSocket& socket);
  StandIn(const StandIn&) = delete;
  ~StandIn();

 private:
  std::atomic<bool> stopping_ = false;
  Fd stop_;
  BackgroundThread thread_;
};

// For the watchdog's thread.
class StartWatch {
 public:
  // A local rank's, in /proc. Nothing if stopped ranks are waited for.
  using FolderOf = std::function<std::optional<std::string>(JobRank)>;

  StartWatch(const bootstrap::Roster& roster, const protocol::recovery::Timing& timing,
             protocol::recovery::DatagramSink& sink, FolderOf folder_of)
      : roster_(roster), timing_(timing), sink_(sink), folder_of_(std::move(folder_of)) {}

  // For every datagram. Returns whether it was a call or an answer, which nobody else needs.
  bool handle_datagram(JobRank from, ByteView datagram);
  // ICMP has returned one. A firewall can do that too, so it only shows that the path is open.
  void handle_returned(JobRank peer);
  void advance(protocol::recovery::Supervisor& supervisor, Time now);
  // No round trip has been measured yet, so the first connections may take as long as the trial's.
  bool excuses_stalls() const { return excuses_stalls_; }

 private:
  struct Neighbour {
    Duration absence{0};
    bool is_path_open = false;
    std::string stop;  // Of a local one: see bootstrap::current_stop.
  };

  void call(JobRank peer, std::span<const JobRank> relays);

  const bootstrap::Roster& roster_;
  const protocol::recovery::Timing& timing_;
  protocol::recovery::DatagramSink& sink_;
  FolderOf folder_of_;
  std::map<JobRank, Neighbour> neighbours_;
  Time advanced_at_{0};
  Duration starting_for_{0};
  bool excuses_stalls_ = false;
  size_t turn_ = 0;
};

}  // namespace lc::runtime
