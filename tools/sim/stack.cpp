#include "sim/stack.hpp"

namespace lc::sim {

void Stack::send(const Transfer& message) {
  const uint64_t packet_bytes = world_.scenario.machine.fabric.packet_bytes;
  uint64_t& fill = packet_fill_[2 * uint64_t{message.to} + message.bulk];
  for (uint64_t left = message.bytes; left > 0;) {
    Transfer packet = message;
    packet.bytes = std::min(left, packet_bytes - fill);
    packet.shares_packet = fill > 0;
    fill = (fill + packet.bytes) % packet_bytes;
    left -= packet.bytes;
    if (left == 0) packet.completes_bytes = message.bytes;
    enqueue(std::move(packet));
  }
}

void Stack::enqueue(Transfer packet) {
  packets_.push(std::move(packet));
  if (packets_.size() == 1) start_packet();
}

void Stack::start_packet() {
  const Transfer& packet = packets_.front();
  const StackFigures& figures = *world_.host.stack;
  Duration work = scaled(Duration(packet.bytes), figures.byte_cpu_ns);
  if (!packet.shares_packet) work += figures.packet_cpu;
  const Stage stage = packet.bulk ? Stage::kMessageCpu : Stage::kControl;
  cores_.run(world_.now(), Cores::Thread::kStack, stage, {work}, [this] { finish_packet(); });
}

void Stack::finish_packet() {
  Transfer packet = packets_.pop();
  if (!packets_.empty()) start_packet();
  if (packet.from == node_) return world_.fabric.send(std::move(packet));
  if (packet.completes_bytes == 0) return;
  packet.bytes = packet.completes_bytes;
  packet.head_arrived = world_.now();
  deliver_(packet);
}

}  // namespace lc::sim
