#pragma once

// The job that calibrates. Each node's lowest rank is its *leader*, and measures over the library's
// transport but without its collectives: nothing that the simulator is to predict goes into a
// machine file.

#include <bit>
#include <map>
#include <optional>
#include <utility>

#include "bootstrap/roster.hpp"
#include "net/transport.hpp"

namespace lc::calibrate {

class ProbeGroup final : net::Receiver {
 public:
  enum class Kind : uint8_t { kFigure, kPing, kPong, kLoad, kEnd, kRow };
  static constexpr size_t kLoadBytes = 128 * kKiB;

  // The load that has come since it was last taken.
  struct Intake {
    void note(Time now);

    uint64_t frames = 0;
    Time first{0};
    Time last{0};
  };

  // Meets the other ranks.
  ProbeGroup();

  const bootstrap::Roster& roster() const { return roster_; }
  NodeId node() const { return roster_.node_of[roster_.self]; }
  uint32_t nodes() const { return leaders_.size(); }
  bool speaks() const { return leaders_[node()] == roster_.self; }
  // Every rank calls this last. The other ranks sleep in it until their leader is done.
  void leave();

  // Only queues. A ping is answered by whatever poll receives it. An end follows the load.
  void send(NodeId to, Kind kind, int64_t value = 0);
  // A receipt is a pong. A pong's value is the time at which it came.
  void send_load(NodeId to, size_t bytes, bool wants_receipt = false);
  uint64_t backlog_bytes() const { return transport_->backlog_bytes(); }
  void poll(Duration timeout) { transport_->poll(*this, timeout); }

  // The value of the oldest such frame, if one has come. Throws if none ever can or, while the
  // caller has been `waiting_since`, none has for very long.
  std::optional<int64_t> take(NodeId from, Kind kind, Time waiting_since);
  int64_t await(NodeId from, Kind kind);
  Intake take_intake() { return std::exchange(intake_, {}); }

  // Collective over the leaders: the median of their figures. Some, but not all, may have none.
  double median(std::optional<double> figure);
  void barrier() { median(0); }
  // Collective over the leaders: gives node 0 all their rows of doubles, in the order of the nodes,
  // and the others nothing.
  template <typename Row>
  std::vector<Row> gather(std::vector<Row> rows) {
    using Figures = std::array<int64_t, sizeof(Row) / sizeof(int64_t)>;
    if (node() != 0) {
      send(0, Kind::kRow, rows.size());
      for (const Row& row : std::exchange(rows, {})) {
        for (const int64_t figure : std::bit_cast<Figures>(row)) send(0, Kind::kRow, figure);
      }
    }
    for (NodeId other = 1; node() == 0 && other < nodes(); ++other) {
      for (int64_t left = await(other, Kind::kRow); left > 0; --left) {
        Figures figures;
        for (int64_t& figure : figures) figure = await(other, Kind::kRow);
        rows.push_back(std::bit_cast<Row>(figures));
      }
    }
    barrier();
    return rows;
  }

 private:
  // Payloads go round this much memory at each end, as a vector's would.
  static constexpr size_t kRoomBytes = 8 * kMiB;
  struct Room {
    net::Body next(size_t bytes);
    Bytes memory = Bytes(kRoomBytes);
    size_t used = 0;
  };

  void send_to_rank(JobRank to, Kind kind, int64_t value);
  std::string name_of(JobRank rank) const;

  net::Body place_body(JobRank from, ByteView head, uint64_t body_bytes) override;
  void on_frame(JobRank from, ByteView head, net::Body body) override;
  // The probes congest links on purpose.
  void on_stalled(JobRank /*peer*/) override {}
  void on_lost(JobRank peer, const std::string& reason) override { lost_.emplace(peer, reason); }

  bootstrap::Roster roster_;
  std::vector<JobRank> leaders_;  // By node.
  Room load_;
  Room sink_;
  std::unique_ptr<net::Transport> transport_;
  std::multimap<std::pair<JobRank, Kind>, int64_t> inbox_;
  std::map<JobRank, std::string> lost_;
  Intake intake_;
};

}  // namespace lc::calibrate
