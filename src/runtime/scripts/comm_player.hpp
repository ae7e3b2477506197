#pragma once

// One process's player for one communicator. It turns the rank's operations into plays in the
// node's memory, and keeps the messages that come before those.

#include "base/error.hpp"
#include "base/fifo.hpp"
#include "base/out_of_memory.hpp"
#include "runtime/arena.hpp"
#include "runtime/group.hpp"
#include "runtime/scripts/datagram_carrier.hpp"
#include "runtime/scripts/exchanges.hpp"
#include "runtime/scripts/letter_bell.hpp"
#include "runtime/scripts/losses.hpp"
#include "runtime/scripts/slot_carrier.hpp"
#include "runtime/watchdog.hpp"
#include "script/cache.hpp"
#include "script/player.hpp"
#include "shm/path_log.hpp"
#include "shm/piece_buffers.hpp"
#include "shm/short_buffers.hpp"

namespace lc::runtime {

class CommPlayer;

// Carries the messages of all of a process's communicators. See script::Carrier.
class ProcessCarrier {
 public:
  virtual ~ProcessCarrier() = default;
  virtual void send(CommPlayer& from, const script::Head& head, const script::Body& body,
                    std::span<const script::Send> sends) = 0;
};

// Unless a method says otherwise, it needs the mutex of the process's Players.
class CommPlayer final : script::Carrier {
 public:
  using Reach = script::Player::Reach;
  enum class Way : uint8_t { kFrame, kDatagram };

  struct Services {
    Watchdog& watchdog;
    shm::PathLog& paths;
    ProcessCarrier& carrier;
    DatagramCarrier* datagrams;  // May be null.
    SlotFabric* slots;           // Likewise.
  };
  // What the rank is about to enter.
  struct Call {
    Seq seq;
    protocol::Operation operation;
    std::shared_ptr<const script::Script> pieces;  // Null for a short operation.
    shm::Exchange* exchange = nullptr;             // Of a halo with other nodes' ranks.
    bool spins = false;                            // Its rank will wait for it, on its own core.
  };

  CommPlayer(std::shared_ptr<const Group> group, Services services);

  const Group& group() const { return *group_; }
  const std::shared_ptr<const Group>& shared_group() const { return group_; }
  // For the thread that has the engine's turn.
  const std::shared_ptr<Arena>& arena() const { return arena_; }
  // For the thread that posts the rank's operations. It needs no mutex.
  Call prepare(Seq seq, const protocol::Operation& operation);
  Exchanges& exchanges() { return exchanges_; }

  // These two need no mutex. The second tells whether the agreement will soon need the transport.
  bool may_read_datagrams() const { return services_.datagrams && !group_->info.single_node(); }
  bool expects_frames() const;

  void post(Call call);
  bool reads_datagrams() const {
    return services_.datagrams && (is_reader_ || exchanges_.are_open());
  }
  bool has_pieces() const { return last_with_pieces_ > memory_.ledger().committed(); }
  // Otherwise any player of the node can do all that this one could, but for reading.
  bool needs_own_process() const { return is_first_ || has_pieces() || exchanges_.are_open(); }
  bool has_early_messages() const { return early_count_ > 0; }
  // It forgets the plays that have ended, whose memory may then serve again.
  bool is_busy() noexcept;
  void give_up() { has_given_up_ = true; }
  // Plays a row, or all that are ready if those may share datagrams. Returns whether anything
  // happened. A fault fails the communicator.
  bool take_turn(Reach reach) noexcept;

  // Nothing wakes anybody when a write lands.
  bool watches_slots() const { return slots_ && slots_->needs_looks(has_pieces()); }
  bool has_poster() const { return slots_ && slots_->has_poster(); }
  // As SlotCarrier::post.
  bool post_writes(Time now) noexcept;

  // These are for carriers, as in script::Player. `admit` deals with messages that are wrong.
  script::Player::Admission admit(const script::Head& head);
  script::Player& player() { return player_; }
  // For a body that has been verified elsewhere. It is copied, at once or when it is wanted.
  void receive(const script::Head& head, ByteView body, Way way = Way::kFrame) noexcept;
  // In place of that, for a crate that stays where it is. Returns false if it is too early.
  bool land(const script::Head& head, shm::Address crate) noexcept;

  // Among the node's own ranks. Those look only while they wait for this communicator.
  void look_for_mismatch() noexcept;

  // These two are as in Losses. The first returns whether anything has moved.
  bool look_for_losses() noexcept;
  void send_again() noexcept;
  // Once it has ceased to be busy.
  void send_last_frames() noexcept;

 private:
  struct Message {
    script::Head head;
    Bytes body;
    Way way;
  };
  struct Reliably final : script::Carrier {
    explicit Reliably(CommPlayer& player) : from(player) {}

    void send(const script::Head& head, const script::Body& body,
              std::span<const script::Send> sends) override {
      from.services_.carrier.send(from, head, body, sends);
      if (route_of(head) != script::Route::kDirect) from.note_routed(head);
    }

    CommPlayer& from;
  };
  struct Remainder;

  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override;
  template <typename Work>
  void or_complain(Work work) noexcept {
    try {
      work();
    } catch (const std::exception& error) {
      retry_on_bad_alloc([&] {
        complain({LC_CAUSE_ABORTED, {group_->info.rank}, describe(error)});
      });
    }
  }

  void record(std::string what, const script::Head& head, NodeId peer, NodeId receiver);
  bool takes_datagram(const script::Head& head) const;
  JobRank receiver_of(const script::Head& head, NodeId to) const;
  void send_new_frames();
  void try_connections();
  bool join_posted();
  void join(const Call& call);
  const std::shared_ptr<const script::Script>& agreement_for(const protocol::Plan& plan);
  bool try_to_receive(const script::Head& head, ByteView body, Way way);
  void note_frame(const script::Head& head);
  void rest_datagrams(Seq seq);
  bool receive_early();
  bool make_presum();
  void tell_others(script::Action action);
  void complain_of_other_call();
  void complain(protocol::Complaint complaint);

  // These are in comm_player_parcels.cpp.
  void join_exchange(shm::Exchange* exchange, const script::Play& play);
  void record_parcel(const char* what, const script::Head& head, NodeId peer);
  void send_parcel(script::Head head, const script::Body& body,
                   std::span<const script::Send> sends);
  void note_routed(const script::Head& head);
  bool passes_on(const script::Head& head, const script::Body& body);
  bool take_from_crates();
  void send_parcel_again(const shm::Docks::Parcel& request);
  bool look_at_parcels() noexcept;

  std::shared_ptr<const Group> group_;
  shm::CommMemory& memory_;
  Services services_;
  const bool is_first_;  // Of its node, among several.
  const bool is_reader_;
  std::shared_ptr<Arena> arena_;
  script::Cache<protocol::Operation> piece_scripts_;
  script::Cache<uint16_t> agreement_scripts_;
  std::shared_ptr<const script::Script> agreement_;  // Of the latest play, which has this radix.
  uint16_t radix_ = 0;

  shm::RowSums sums_;
  shm::Rooms short_rooms_;
  shm::Rooms piece_rooms_;
  std::array<std::optional<shm::ShortBuffers>, script::kAgreementsKept> short_buffers_;
  std::array<std::optional<shm::PieceBuffers>, protocol::kWindow> piece_buffers_;

  Reliably reliably_{*this};
  std::optional<SlotCarrier> slots_;

  script::Player player_;
  Fifo<Call> posted_;            // Not yet joined.
  bool is_half_joined_ = false;  // It stays so if memory runs out, which fails the communicator.
  Seq last_posted_ = 0;
  Seq last_with_pieces_ = 0;
  Seq last_unattended_ = 0;     // See Call::spins.
  std::vector<Message> early_;  // Those past `early_count_` only keep their memory.
  size_t early_count_ = 0;
  Losses losses_;
  Exchanges exchanges_{*group_};
  LetterBell bell_{*group_};
  std::atomic<Seq> last_with_frames_ = 0;  // Of an agreement, to or from this process.
  Seq committed_at_look_ = Losses::kOpening;
  uint32_t looks_ = 0;                      // That have found more commits.
  std::optional<script::Head> other_call_;  // The earliest.
  bool complained_ = false;
  bool has_given_up_ = false;
};

}  // namespace lc::runtime
