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
    handle<&Stack::on_packed>(packet);
  }
}

void Stack::receive(const Transfer& packet) { handle<&Stack::on_unpacked>(packet); }

template <auto Then>
void Stack::handle(const Transfer& packet) {
  const StackFigures& figures = *world_.host.stack;
  Duration work = scaled(Duration(packet.bytes), figures.byte_cpu_ns);
  if (!packet.shares_packet) work += figures.packet_cpu;
  const Stage stage = packet.bulk ? Stage::kMessageCpu : Stage::kControl;
  busy_until_ = cores_.spend_on_packet(std::max(busy_until_, world_.now()), stage, work);
  world_.events.schedule<Then>(node_, this, packets_.put(packet), Leg{busy_until_, stage, node_});
}

void Stack::on_packed(uint32_t number) { world_.fabric.send(packets_.take(number)); }

void Stack::on_unpacked(uint32_t number) {
  Transfer message = packets_.take(number);
  if (message.completes_bytes == 0) return;
  message.bytes = message.completes_bytes;
  message.head_arrived = world_.now();
  deliver_(message);
}

}  // namespace lc::sim
