#pragma once

// The card's side of one communicator's slots at one node (src/slots). It opens the sets to remote
// writes, and writes into those of its peers. Closing it ends all writes, so no later communicator
// ever meets one.
//
// A write is not encrypted, and a provider connects anew without a word, perhaps to whoever has
// taken a dead peer's address. So the endpoint first *knocks*, with a fresh nonce in a sealed and
// encrypted packet. It writes once the peer's answer has repeated that nonce, and knocks again
// whenever the card may have reconnected. The answer also says where the peer's sets lie.

#include "net/fabric/registry.hpp"
#include "net/fabric/seals.hpp"

namespace lc::net::fabric {

class SlotEndpoint final : Card::Client {
 public:
  static constexpr size_t kMostCopiedBytes = 512;
  // A completion queue has room for these, and a link needs far fewer.
  static constexpr size_t kMostWrites = 256;

  // It may be called from within `write` and `progress`.
  class Client {
   public:
    virtual ~Client() = default;
    virtual void on_written(NodeId to, uint32_t body_bytes) = 0;
    virtual void on_failed(NodeId to) = 0;
  };
  struct Options {
    NodeId node;
    uint32_t node_count;
    JobKey key;                // The communicator's own.
    uint32_t registry_shares;  // Its sources take at most this share of Registry::kMostBytes.
  };
  struct Write {
    NodeId to;
    std::span<std::byte> source;  // All of this is registered, for the sake of later bodies.
    ByteView body;     // The card reads it where it lies, within `source`. It may be empty.
    ByteView trailer;  // It is copied.
    uint64_t end;      // In the peer's sets.
  };

  // `sets` and `client` must outlive it. Throws if the memory cannot be registered.
  SlotEndpoint(std::unique_ptr<Card> card, std::span<std::byte> sets, const Options& options,
               Client& client);
  ~SlotEndpoint() override;

  // The nodes must tell each other these some other way.
  Bytes address() const { return card_->address(); }
  void learn_address(NodeId node, ByteView address);

  // Whether the peer has ever answered.
  bool is_linked(NodeId node) const { return peers_[node].sets.has_value(); }
  // To a peer that is linked. False means: try again later.
  bool write(const Write& write, const Home& home_of_body);
  // Whether a write would stand still without `progress`.
  bool needs_progress() const { return idle_.size() < flights_.size() && !card_->is_hardware(); }
  // Some providers move nothing without this, in either direction. Returns whether anything has.
  bool progress(Time now);

 private:
  struct Peer {
    std::optional<Route> route;
    std::optional<Target> sets;
    bool is_trusted = false;
    uint64_t question = 0;  // The nonce of our knock on this connection, once it is drawn.
    Time next_knock{};
    uint64_t owed = 0;  // The nonce of its knock, until we have answered.
  };
  struct Knock {
    Header header;
    uint64_t question;  // Either may be zero.
    uint64_t answer;
    Target sets;
  };
  struct Flight : Card::Scratch {
    NodeId to;
    uint32_t body_bytes;
    Registry::Pin source;
  };

  void on_packet(ByteView packet) override;
  void on_landed(uint64_t /*data*/) override {}
  void on_written(Card::Scratch& write) override;
  void on_failed(JobRank peer, const std::string& why) override;
  void on_connecting(JobRank peer) override;

  void attend_to(NodeId node);
  bool greet(NodeId node, Time now);

  std::unique_ptr<Card> card_;
  Options options_;
  Client& client_;
  Seals seals_;
  Registry registry_;
  std::vector<Peer> peers_;
  std::vector<NodeId> to_greet_;
  std::vector<NodeId> greeting_;
  std::vector<Flight> flights_;  // These two run in step.
  std::vector<std::array<std::byte, kMostCopiedBytes>> trailers_;
  std::vector<Flight*> idle_;
  std::unique_ptr<Region> trailers_region_;
  std::unique_ptr<Region> sets_region_;
  Target own_sets_;
};

}  // namespace lc::net::fabric
