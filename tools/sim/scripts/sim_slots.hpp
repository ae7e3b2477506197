#pragma once

// The Carrier of one node, for a card that writes into other nodes' memory. Each message is one
// write into a slot of its own, and ends with its head. So it needs no grant and no completion: any
// waiting rank finds it, and takes the body out. One rank, the *poster*, makes all of the node's
// writes, in the order of their urgency and as far as a window allows.

#include <deque>
#include <map>

#include "sim/host/cores.hpp"
#include "sim/scripts/sample_buffers.hpp"

namespace lc::sim {

// Marks the receipt of such a write.
inline constexpr uint32_t kSlotReceipt = 1U << 31;

struct SlotMessage {
  script::Head head;
  protocol::Urgency urgency;
  protocol::Payload body;  // Null if it is empty.

  bool is_piece() const { return head.label.topic == script::Topic::kPieces; }
};

class SimSlots final : public script::Carrier {
 public:
  // What a rank looks at, in this order.
  enum class Inbox : uint8_t {
    kControl,
    kOnward,  // Other nodes wait for what comes of it.
    kAddends,
    kStaying,
  };

  SimSlots(World& world, NodeId node, Cores& cores, Places& places)
      : world_(world), node_(node), cores_(cores), places_(places) {}

  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override;

  // The poster's two steps. The first returns the next write, and counts it as under way.
  std::optional<Transfer> prepare_write();
  void post(Transfer write);
  void note_acknowledged(uint32_t receipt);

  void land(const Transfer& write);
  // The oldest of the operations up to `last`.
  std::shared_ptr<SlotMessage> take(Inbox inbox, Seq last);
  bool has_landed() const { return !landed_.empty(); }

 private:
  struct Order {
    NodeId to;
    std::shared_ptr<SlotMessage> message;
  };
  struct UnderWay {
    NodeId to;
    uint32_t bytes;
  };

  bool fits_window(const Order& order) const;

  World& world_;
  NodeId node_;
  Cores& cores_;
  Places& places_;
  std::array<std::deque<Order>, protocol::kUrgencies> orders_;
  std::vector<UnderWay> under_way_;
  uint64_t bytes_under_way_ = 0;
  bool may_have_write_ = false;
  std::map<std::pair<Inbox, Seq>, Fifo<std::shared_ptr<SlotMessage>>> landed_;  // None is empty.
};

}  // namespace lc::sim
