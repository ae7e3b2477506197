#pragma once

// The node's card and link. It moves no bytes: it notes each write, tells the peers' core of it,
// and completes it when the link would have. Real endpoints of the peers answer its knocks.

#include <map>

#include "base/fifo.hpp"
#include "net/fabric/slot_endpoint.hpp"
#include "rig/replay/meter.hpp"
#include "rig/replay/scene.hpp"

namespace lc::replay {

class Link final : net::fabric::SlotEndpoint::Client {
 public:
  struct Sent {
    NodeId to;
    slots::Gist gist;
    ByteView body;  // Empty for an agreement's.
  };

  Link(const Scene& scene, Stage& stage);

  // The node's own, which must not outlive the link.
  std::unique_ptr<net::fabric::Card> open_card() { return card_of(scene_.node); }
  std::vector<NodeId> peers() const;
  void let_peers_answer();
  void set_time(Time now) { now_ = now; }
  bool is_idle() const { return under_way_.empty(); }

  std::vector<Sent> sent;
  // Writes and completions, for whoever clears this.
  std::vector<std::pair<Job, bool>> events;

 private:
  class NodesCard;
  struct UnderWay {
    net::fabric::Card::Scratch* write;
    Time done;
    Job job;
  };

  std::unique_ptr<net::fabric::Card> card_of(NodeId node);
  void write(const net::fabric::Card::Write& write);
  bool complete(net::fabric::Card::Client& client);
  void on_written(NodeId /*to*/, uint32_t /*body_bytes*/) override {}
  void on_failed(NodeId /*to*/) override {}

  const Scene& scene_;
  Stage& stage_;
  Time now_{};
  Time free_at_{};
  Fifo<UnderWay> under_way_;
  std::array<uint32_t, 3> counts_{};  // As in the Stage.
  std::map<NodeId, net::fabric::Card::Client*> clients_;
  std::array<std::byte, 1> no_sets_{};
  std::map<NodeId, net::fabric::SlotEndpoint> peers_;
};

}  // namespace lc::replay
