#pragma once

// Divides the bodies for one peer among the rails that lead there, with no I/O. Nothing here can
// lose or repeat a frame: it only says which way is likely to be quick.
//
// Each rail has a *share* of the bytes, at first the same. Now and then a body is *timed*, until
// the peer has acknowledged it. If those take clearly longer on one rail than on the best, its
// share falls, and otherwise it rises again. So the rails end their work at about the same time.
//
// A rail is *shunned* if its share has become small, if a timed body is long overdue, or if a
// connection had to leave it. Its lanes then move to another. It is tried again with a *train* of
// datagrams, which the peer sends back, so that no piece has to wait while that is found out. The
// last rail is never shunned.

#include <algorithm>
#include <optional>

#include "net/rails.hpp"

namespace lc::net {

// How many bytes more each rail has been given than the one that has had least.
using RailLeads = std::array<double, kMaxRails>;

class RailShares {
 public:
  // Together about as long as a piece.
  static constexpr uint32_t kTrainPackets = 32;
  static constexpr size_t kTrainPacketBytes = 1200;

  RailShares(const Rails& rails, JobRank peer);

  bool uses(Rail rail) const { return paths_[rail].share > 0; }
  // `home` if that is in use, and otherwise the one that takes its place.
  Rail stand_in_for(Rail home) const;
  // For the next body. `of_node` counts for all peers, which may get only one body each.
  Rail choose(uint64_t bytes, RailLeads& of_node);

  // Whether the body that has just gone there is to be timed.
  bool begin_timing(Rail rail, Time now);
  void end_timing(Rail rail, Time now);
  void cancel_timing(Rail rail) { paths_[rail].timed_since = kNever; }
  // Whether a timed body was, at that time. The peer may only be paused, so this calls for a ping.
  bool is_any_overdue(Time time) const;
  void handle_pong(Time pinged_at, Time now);

  // The connection of a lane that belongs on `home` has gone `from` one rail `to` another. The peer
  // may have done that, and the two ends must not undo each other's moves.
  void handle_move(Rail home, Rail from, Rail to, Time now);

  Time next_train() const { return std::ranges::min(paths_, {}, &Path::next_train).next_train; }
  // A shunned rail on which a train is to go now.
  std::optional<Rail> begin_train(Time now);
  void handle_returned(Rail rail, Time sent_at, Time now);

 private:
  struct Path {
    double share = 0;  // The largest is 1.
    double lead = 0;   // In bytes, divided by the share.
    Time timed_since = kNever;
    Time next_timing{};
    Duration delay{0};       // The mean of the timings that last set the shares.
    Duration new_delays{0};  // The sum of those since,
    uint32_t timings = 0;    // and their number.

    Time next_train = kNever;
    Time train_sent_at = kNever;
    uint32_t returned = 0;
    Time admitted_at = -kNever / 2;
    Duration rest{0};

    Duration latest_delay() const { return timings > 0 ? new_delays / timings : delay; }
  };

  bool is_overdue(Rail rail, Time time) const;
  void set_shares(Time now);
  void scale_shares();
  void shun(Rail rail, Time now);
  void admit(Rail rail, Time now);

  std::array<Path, kMaxRails> paths_;
  std::vector<Rail> in_use_;
};

}  // namespace lc::net
