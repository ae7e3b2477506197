#pragma once

// The Carrier of one node, for a card that writes into other nodes' memory. Each message is one
// write into a slot of its own, and ends with its head. So it needs no grant and no completion: any
// waiting rank finds it, and takes the body out. One rank, the *poster*, makes all of the node's
// writes. For pieces it runs the library's own slots::Poster, with its order and its window.
//
// The agreement's messages are writes too, which go first and need no room in the window. Slots
// have no bytes here, so inboxes stand in for slots::Reader.

#include <map>

#include "sim/host/cores.hpp"
#include "sim/node/lazy_pages.hpp"
#include "sim/scripts/sample_buffers.hpp"
#include "slots/poster.hpp"

namespace lc::sim {

// Marks the receipt of such a write.
inline constexpr uint32_t kSlotReceipt = 1U << 31;

struct SlotMessage {
  script::Head head;
  protocol::Urgency urgency;
  Placed placed;
  bool is_frame = false;  // It has no slot, and so costs each end what an engine's payload does.

  bool is_parcel() const { return head.label.topic == script::Topic::kExchange; }
  bool is_piece() const { return head.label.topic == script::Topic::kPieces; }
};

class SimSlots final : public script::Carrier, slots::Wire {
 public:
  // What a rank looks at, in this order.
  enum class Inbox : uint16_t {
    kControl,
    kOnward,  // Other nodes wait for what comes of it.
    kAddends,
    kStaying,
    kParcels,  // Each rank has its own, from this number on.
  };
  static Inbox parcels_of(uint32_t rank) {
    return Inbox(static_cast<uint32_t>(Inbox::kParcels) + rank);
  }

  SimSlots(World& world, NodeId node, Cores& cores, Places& places);

  // For every operation with pieces.
  void enter(Seq seq) { rota_.enter(seq); }
  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override;

  // The poster's two steps. The first returns the next write.
  std::optional<Transfer> prepare_write();
  void post(Transfer write);
  void note_acknowledged(uint32_t receipt);

  void land(const Transfer& write);
  // The oldest of the operations up to `last`.
  std::shared_ptr<SlotMessage> take(Inbox inbox, Seq last);
  bool has_landed() const { return !landed_.empty(); }

 private:
  // The script's own sends, as a Carrier gets them.
  struct Order {
    script::Head head;
    slots::Set set;
    uint64_t place;
    std::span<const script::Send> sends;
  };
  struct UnderWay {
    NodeId to;
    uint32_t body_bytes;
  };

  Status write(const slots::Parcel& parcel, const slots::Trailer& trailer, uint64_t end) override;
  void send_reliably(const slots::Parcel& parcel) override;

  void answer_for(NodeId peer, const protocol::Operation& operation, uint8_t stage);
  Transfer transfer_of(const slots::Parcel& parcel);
  void give_poster_a_turn();

  World& world_;
  NodeId node_;
  Cores& cores_;
  Places& places_;
  LazyPages memory_;  // Only its ring of orders is touched.
  slots::Area area_;
  slots::Poster poster_;
  slots::Rota rota_;
  Fifo<Order> orders_;  // The ranks' rings, as one.
  Fifo<Transfer> control_writes_;
  Fifo<Transfer> piece_writes_;  // Of the poster's turn, which have yet to take their time.
  Pool<UnderWay> under_way_;     // By receipt.
  std::map<std::pair<Inbox, Seq>, Fifo<std::shared_ptr<SlotMessage>>> landed_;  // None is empty.
};

}  // namespace lc::sim
