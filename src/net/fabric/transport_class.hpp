#pragma once

// The transport over a fabric. transport.cpp moves its frames, and transport_health.cpp decides
// which way they go. Everybody else needs only transport.hpp.

#include <deque>
#include <set>

#include "net/fabric/detour.hpp"
#include "net/fabric/link.hpp"

namespace lc::net::fabric {

class FabricTransport final : public Transport, Card::Client, Detour::Client {
 public:
  FabricTransport(const Settings& settings, const Rails& rails, std::unique_ptr<Card> card)
      : detour_(settings, rails, *this), card_(std::move(card)), station_(*card_) {}
  ~FabricTransport() override;

  TransportAddress address() const override;
  std::function<void()> doorkeeper() const override { return tcp().doorkeeper(); }
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void prefetch_path(JobRank to, bool with_body) const override {
    station_.sendings.prefetch_next(with_body);
    if (const Peer* known = find(to)) known->prefetch();
  }
  void flush() override {
    station_.retry_blocked();
    if (detour_.is_in_use()) tcp().flush();
  }
  uint64_t backlog_bytes() const override {
    return station_.backlog_bytes + (detour_.is_in_use() ? tcp().backlog_bytes() : 0);
  }
  uint64_t departing_bytes() override {
    return station_.backlog_bytes + (detour_.is_in_use() ? tcp().departing_bytes() : 0);
  }
  Activity poll(Receiver& receiver, Duration timeout) override;
  void forgive(const std::function<bool(JobRank)>& is_forgiven) override {
    tcp().forgive(is_forgiven);
  }
  void know_nodes(const Nodes& nodes) override { tcp().know_nodes(nodes); }
  void leave_time_for_verdicts(Duration time) override { tcp().leave_time_for_verdicts(time); }
  void request_acknowledgements() override;
  bool drained() override;

  void share_limits(uint32_t processes) override {
    station_.registry.share_limit(processes);
    station_.grants.share_limit(processes);
  }
  void expect_body(JobRank to) override {
    if (Link& link = peer(to); !link.is_set_aside()) link.expect_body();
  }
  void allow_detours(bool on) override { may_detour_ = on; }
  uint32_t slots_granted() const override { return station_.grants.count(); }

  void take_slabs_from(const SlabSource& source) override {
    station_.grants.take_slabs_from(source);
  }
  Verdict settle(Landing landing, Checksum of_copy) noexcept override {
    return station_.landings[landing].link->settle(landing, of_copy);
  }
  void discard(Landing landing) noexcept override {
    station_.landings[landing].link->end_landing(landing);
  }
  bool is_short_of_slots() const override { return station_.grants.is_exhausted(); }

 private:
  // Enough to empty the completion queue, though other peers may keep filling it.
  static constexpr int kMaxProgressBeforeLoss = 128;

  struct Health {
    // What had arrived from a peer that is lost is delivered until that has been reported.
    bool is_heard = true;
    bool is_lost = false;
    bool is_closed = false;  // Its link.
    bool has_sent = false;   // Since the last tick, either way.
    uint32_t busy_ticks_on_detour = 0;
  };
  // Every link of the station is one of these.
  struct alignas(kCacheLineBytes) Peer : Health, Link {
    using Link::Link;

    std::string why_lost;
    std::set<JobRank> relays;  // Those that have been asked to connect to it over TCP.
  };

  void on_packet(ByteView packet) override;
  void prefetch_landed(uint64_t data) override;
  void on_landed(uint64_t data) override;
  void on_written(Card::Scratch& scratch) override {
    auto& write = static_cast<Sending&>(scratch);
    write.link->prefetch();
    write.link->handle_written(write);
  }
  void on_failed(JobRank peer, const std::string& why) override;
  void on_connecting(JobRank rank) override { peer(rank).doubt_peer(); }

  Link* link_from(JobRank rank) override;
  void on_stalled(JobRank stalled) override;
  void on_lost(JobRank rank, const std::string& reason) override;
  // Earlier frames may lie with TCP until it is given more, so it gets all from now on.
  void on_cut_off(JobRank peer) override { links_to_close_.insert(peer); }

  Transport& tcp() const { return detour_.tcp(); }
  void start_card();
  Peer* find(JobRank rank) const {
    Peer* const* found = by_rank_.find(rank);
    return found != nullptr ? *found : nullptr;
  }
  Peer& peer(JobRank rank) {
    Peer* found = find(rank);
    return found != nullptr ? *found : add_peer(rank);
  }
  Peer& add_peer(JobRank rank);
  template <typename Handle>
  void receive(Peer& from, Handle handle);
  void refuse(Peer& from);
  bool progress();
  void follow_up_landings();
  bool poll_detour();
  void tick(Time now);
  bool check(Peer& each);
  void warn_of_long_detour(Peer& each);
  std::string describe_path(JobRank to) const;
  void lose(JobRank rank, const std::string& why);
  void close_links();

  Detour detour_;
  bool may_detour_ = true;
  bool has_warned_ = false;
  std::unique_ptr<Card> card_;
  bool card_started_ = false;
  Directory directory_;
  int wake_fd_ = -1;
  Receiver* receiver_ = nullptr;  // That of the current poll.
  bool received_ = false;         // In it.
  std::exception_ptr thrown_;     // By it.
  uint32_t polls_ = 0;
  Time next_tick_{};
  FlatMap<Peer*> by_rank_;
  std::set<JobRank> links_to_close_;  // If the peer is lost, that is reported then.
  Station station_;
  std::deque<Peer> peers_;
};

}  // namespace lc::net::fabric
