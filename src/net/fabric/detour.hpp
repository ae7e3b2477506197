#pragma once

// Carries frames over TCP, for the links that are in trouble. Each takes its id along, since the
// fabric may yet deliver its own copy. The TCP transport also decides, by its own rules, whether a
// peer is paused, slow, gone or cut off.

#include <map>

#include "net/fabric/link.hpp"

namespace lc::net::fabric {

class Detour final : Receiver {
 public:
  class Client {
   public:
    virtual ~Client() = default;
    // For a frame that has come. Null if it is to be dropped.
    virtual Link* link_from(JobRank peer) = 0;
    // These three are as in Receiver, which is told of the last by the detour itself.
    virtual void on_stalled(JobRank peer) = 0;
    virtual void on_lost(JobRank peer, const std::string& reason) = 0;
    virtual void on_cut_off(JobRank peer) = 0;
  };

  Detour(const Settings& settings, const Rails& rails, Client& client);

  Transport& tcp() const { return *tcp_; }

  void send(Link& link, ByteView head, Body body, const Seals& seals);
  // Empties the link's outbox. Of a body that has changed since it was put there, only the head
  // goes.
  void send_again(Link& link, const Seals& seals);
  // Makes sure of a connection.
  void greet(JobRank peer) { send_labelled(peer, Lane::kControl, {Kind::kGreeting}, {}, {}); }
  // The same, and has that peer greet `far_end`, so that it can be a relay to there.
  void greet(JobRank peer, JobRank far_end) {
    send_labelled(peer, Lane::kControl, {Kind::kGreeting}, bytes_of(far_end), {});
  }

  // Nothing wakes a sleep on the card for TCP. So while this holds, sleeps must be brief, and each
  // poll must include one of ours. Otherwise one for each tick is enough.
  bool is_in_use() const { return ticks_until_idle_ > 0; }
  void tick() { ticks_until_idle_ -= is_in_use() ? 1 : 0; }
  Transport::Activity poll(Receiver& receiver);

 private:
  enum class Kind : uint64_t { kGreeting, kStartOfHead, kFrame, kWithdrawn };
  // It precedes each head.
  struct Label {
    Kind kind;
    FrameId id;
  };

  void send_oldest(JobRank to, Outbox& outbox, const Seals& seals);
  void send_labelled(JobRank to, Lane lane, Label label, ByteView head, Body body);
  ByteView whole_head(JobRank from, FrameId id, ByteView end);

  Body place_body(JobRank from, ByteView head, uint64_t body_bytes) override;
  void on_frame(JobRank from, ByteView head, Body body) override;
  void on_withdrawn(JobRank from, ByteView head) override;
  void on_stalled(JobRank peer) override;
  void on_lost(JobRank peer, const std::string& reason) override { client_.on_lost(peer, reason); }
  void on_cut_off(JobRank peer, const std::string& reason, Culprit node) override {
    client_.on_cut_off(peer);
    receiver_->on_cut_off(peer, reason, node);
  }

  std::unique_ptr<Transport> tcp_;
  Client& client_;
  Receiver* receiver_ = nullptr;  // That of the current poll.
  uint32_t ticks_until_idle_ = 0;
  // The latest from each peer, of the frames with a body and of those without.
  std::map<std::pair<JobRank, bool>, std::pair<FrameId, Bytes>> starts_of_heads_;
  Bytes sent_head_;
  Bytes received_head_;
};

}  // namespace lc::net::fabric
