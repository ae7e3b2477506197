#include "sim/network/stack.hpp"

namespace lc::sim {

void Stack::send(const Transfer& message) {
  const uint64_t packet_bytes = world_.scenario.machine.fabric.packet_bytes;
  const uint32_t connection = 2 * message.to + message.bulk;
  Fifo<Transfer>& queue = outgoing_[connection];
  if (queue.empty()) turns_.push(connection);
  uint64_t& fill = packet_fill_[connection];
  for (uint64_t left = message.bytes; left > 0;) {
    Transfer packet = message;
    packet.bytes = std::min(left, packet_bytes - fill);
    packet.shares_packet = fill > 0;
    fill = (fill + packet.bytes) % packet_bytes;
    left -= packet.bytes;
    if (left == 0) packet.completes_bytes = message.bytes;
    queue.push(std::move(packet));
  }
  if (!in_hand_) start_packet();
}

void Stack::receive(const Transfer& packet) {
  incoming_.push(packet);
  if (!in_hand_) start_packet();
}

Transfer Stack::take_outgoing() {
  const uint32_t connection = turns_.pop();
  Fifo<Transfer>& queue = outgoing_[connection];
  Transfer packet = queue.pop();
  if (!queue.empty()) turns_.push(connection);
  return packet;
}

void Stack::start_packet() {
  if (turns_.empty() && incoming_.empty()) return;
  sending_ = incoming_.empty() || (!sending_ && !turns_.empty());
  in_hand_ = sending_ ? take_outgoing() : incoming_.pop();
  const StackFigures& figures = *world_.host.stack;
  Duration work = scaled(Duration(in_hand_->bytes), figures.byte_cpu_ns);
  if (!in_hand_->shares_packet) work += figures.packet_cpu;
  const Stage stage = in_hand_->bulk ? Stage::kMessageCpu : Stage::kControl;
  cores_.run(world_.now(), Cores::Thread::kStack, stage, {work}, [this] { finish_packet(); });
}

void Stack::finish_packet() {
  Transfer packet = *std::exchange(in_hand_, std::nullopt);
  start_packet();
  if (packet.from == node_) return world_.fabric.send(std::move(packet));
  if (packet.completes_bytes == 0) return;
  packet.bytes = packet.completes_bytes;
  packet.head_arrived = world_.now();
  deliver_(packet);
}

}  // namespace lc::sim
