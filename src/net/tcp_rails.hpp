#pragma once

// What the TCP transport does besides, if it has several rails.
//
// Each lane has a *home* rail, and a body takes a lane whose home is the rail that RailShares has
// chosen. Frames without a body keep their lane, and so their order. A lane's stream outlives its
// connections, and has one at a time (frames.hpp). So to move it to another rail is only to dial
// again there, and what had not arrived is sent again, once. A dial that mends an outage goes on
// all rails, and the quickest wins. A connection that is not where it should be is moved later.

#include "net/rail_shares.hpp"
#include "net/tcp_channel.hpp"
#include "net/tcp_dialer.hpp"

namespace lc::net {

class TcpRails {
 public:
  TcpRails(Rails rails, ExpressLane& express, TcpDialer& dialer)
      : rails_(std::move(rails)), express_(express), dialer_(dialer) {}

  // Where the channel's connection should be.
  Rail rail_for(ChannelId channel);
  // For a body that was meant for the bulk lane `asked`.
  Lane lane_for(JobRank to, Lane asked, uint64_t bytes);
  // That body has been queued there.
  void handle_queued(TcpChannel& channel);
  void handle_read(const TcpChannel& channel);
  void handle_connected(Route route, int socket);
  void handle_pong(JobRank from, Time pinged_at, Time now);
  void handle_returned(JobRank from, Rail rail, Time sent_at);

  // These two are for every kStallCheckPeriod.
  void check(const TcpChannel& channel, Time now);
  void tick(Time now);

 private:
  struct LaneState {
    std::optional<Rail> rail;  // Of its latest direct connection.
    Time next_move{};
    uint64_t timed_frames = 0;  // Unless zero, a timing ends when so many are acknowledged.
  };
  struct Peer {
    Peer(const Rails& all, JobRank rank);

    std::vector<Rail> rails;  // That lead there.
    RailShares shares;
    bool heard = false;  // Since its last train. One that has left the job gets no more.
    std::array<LaneState, kReliableLanes.size()> lanes;

    LaneState& state_of(Lane lane) { return lanes[static_cast<size_t>(lane)]; }
    Rail home_of(Lane lane) const;
  };

  Peer& peer(JobRank rank) { return peers_.try_emplace(rank, rails_, rank).first->second; }

  Rails rails_;
  ExpressLane& express_;
  TcpDialer& dialer_;
  std::unordered_map<JobRank, Peer> peers_;
  RailLeads leads_{};
};

}  // namespace lc::net
