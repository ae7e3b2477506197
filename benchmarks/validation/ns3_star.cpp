// ns-3's own links, queues, IP forwarding and constant-rate sources, packet by packet. Ours is only
// the sender, which hands its card the next UDP packet whenever that has nothing left to send. ns-3
// has no lossless switch, so a sender also waits its turn while the receiver's port is full,
// counting what is on its way there, as with InfiniBand's credits.

// The modules' umbrella headers do not compile as C++20.
#include <ns3/flow-id-tag.h>
#include <ns3/internet-stack-helper.h>
#include <ns3/ipv4-address-helper.h>
#include <ns3/ipv4-global-routing-helper.h>
#include <ns3/on-off-helper.h>
#include <ns3/point-to-point-helper.h>
#include <ns3/point-to-point-net-device.h>
#include <ns3/queue.h>
#include <ns3/simulator.h>
#include <ns3/socket.h>
#include <ns3/string.h>
#include <ns3/traffic-control-helper.h>
#include <ns3/udp-socket-factory.h>
#include <ns3/uinteger.h>

#include <deque>

#include "traffic.hpp"

namespace lc::validation {
namespace {

using ns3::Packet;
using ns3::PointToPointNetDevice;
using ns3::Ptr;

constexpr uint16_t kPort = 9;
constexpr uint32_t kStackHeaderBytes = 2 + 20 + 8;  // PPP, IP and UDP.

ns3::Time to_ns3(Duration time) { return ns3::NanoSeconds(time.count()); }
double now_us() { return ns3::Simulator::Now().ToDouble(ns3::Time::US); }

// A sender's packets carry the number of the message that they end, or this. A burst's carry none.
constexpr uint32_t kEndsNothing = UINT32_MAX;

std::optional<uint32_t> tag_of(const Packet& packet) {
  ns3::FlowIdTag tag;
  return packet.PeekPacketTag(tag) ? std::optional(tag.GetFlowId()) : std::nullopt;
}

class Star {
 public:
  Star(const Traffic& traffic, const sim::FabricFigures& figures)
      : traffic_(traffic),
        figures_(figures),
        datagram_bytes_(figures.wire_bytes(figures.packet_bytes) - kStackHeaderBytes),
        deliveries_(traffic.messages.size()) {
    ns3::InternetStackHelper().Install(switch_);
    for (NodeId id = 0; id < traffic.nodes; ++id) add_host();
    for (const workload::Burst& burst : traffic.bursts) add_burst(burst);
    ns3::Ipv4GlobalRoutingHelper::PopulateRoutingTables();
    for (uint32_t number = 0; number < traffic.messages.size(); ++number) {
      hosts_[traffic.messages[number].from].unsent.push_back(number);
    }
  }

  std::vector<Delivery> run() && {
    for (NodeId id = 0; id < traffic_.nodes; ++id) {
      ns3::Simulator::ScheduleNow(&Star::feed, this, id);
    }
    ns3::Simulator::Run();
    ns3::Simulator::Destroy();
    return std::move(deliveries_);
  }

 private:
  struct Host {
    Ptr<ns3::Node> node;
    Ptr<PointToPointNetDevice> card;
    Ptr<ns3::Queue<Packet>> port;
    ns3::InetSocketAddress address;
    Ptr<ns3::Socket> socket;
    std::deque<uint32_t> unsent;
    uint64_t sent_bytes = 0;  // Of the first of those.
    bool paused = false;
    uint64_t coming_bytes = 0;   // On their way to the port.
    std::deque<NodeId> waiting;  // For room in the port.
  };

  NodeId add_host() {
    const auto node = ns3::CreateObject<ns3::Node>();
    ns3::InternetStackHelper().Install(node);
    ns3::PointToPointHelper link;
    link.SetDeviceAttribute("DataRate", ns3::DataRateValue(8e9 * figures_.link.bytes_per_ns));
    link.SetDeviceAttribute("Mtu", ns3::UintegerValue(UINT16_MAX));
    link.SetChannelAttribute("Delay", ns3::TimeValue(to_ns3(figures_.same_leaf_latency / 2)));
    link.SetQueue("ns3::DropTailQueue", "MaxSize", ns3::StringValue("1000000p"));
    const ns3::NetDeviceContainer ends = link.Install(node, switch_);
    const ns3::InetSocketAddress address(subnets_.Assign(ends).GetAddress(0), kPort);
    subnets_.NewNetwork();
    ns3::TrafficControlHelper().Uninstall(ends);

    const auto socket = ns3::Socket::CreateSocket(node, ns3::UdpSocketFactory::GetTypeId());
    socket->Bind(address);
    socket->SetRecvCallback(ns3::MakeCallback(&Star::on_readable, this));
    const NodeId id = hosts_.size();
    const auto card = ns3::DynamicCast<PointToPointNetDevice>(ends.Get(0));
    const auto port = ns3::DynamicCast<PointToPointNetDevice>(ends.Get(1))->GetQueue();
    card->TraceConnectWithoutContext("PhyTxEnd", ns3::MakeCallback(&Star::on_sent, this, id));
    port->TraceConnectWithoutContext("Enqueue", ns3::MakeCallback(&Star::on_enqueued, this, id));
    port->TraceConnectWithoutContext("Dequeue", ns3::MakeCallback(&Star::on_dequeued, this, id));
    hosts_.push_back({node, card, port, address, socket});
    return id;
  }

  // Between the node and a host of its own, both ways.
  void add_burst(const workload::Burst& burst) {
    const NodeId outsider = add_host();
    const double payload_share = 1.0 * datagram_bytes_ / (datagram_bytes_ + kStackHeaderBytes);
    const ns3::DataRate rate(8e9 * figures_.link.bytes_per_ns * burst.share * payload_share);
    for (const auto& [from, to] : {std::pair(burst.node, outsider), {outsider, burst.node}}) {
      ns3::OnOffHelper source("ns3::UdpSocketFactory", hosts_[to].address);
      source.SetConstantRate(rate, datagram_bytes_);
      ns3::ApplicationContainer application = source.Install(hosts_[from].node);
      application.Start(to_ns3(burst.start));
      application.Stop(to_ns3(burst.start + burst.duration));
    }
  }

  bool has_room(const Host& host) const {
    return host.port->GetNBytes() + host.coming_bytes < figures_.port_buffer_bytes;
  }

  void feed(NodeId id) {
    Host& host = hosts_[id];
    if (host.paused || host.unsent.empty() || !host.card->GetQueue()->IsEmpty()) return;
    Host& receiver = hosts_[traffic_.messages[host.unsent.front()].to];
    host.paused = !has_room(receiver) || !receiver.waiting.empty();
    host.paused ? receiver.waiting.push_back(id) : send_packet(host);
  }

  void send_packet(Host& host) {
    const uint32_t number = host.unsent.front();
    const Message& message = traffic_.messages[number];
    host.sent_bytes = (host.sent_bytes + figures_.packet_bytes) % message.bytes;
    if (host.sent_bytes == 0) host.unsent.pop_front();
    const auto packet = ns3::Create<Packet>(datagram_bytes_);
    packet->AddPacketTag(ns3::FlowIdTag(host.sent_bytes == 0 ? number : kEndsNothing));
    hosts_[message.to].coming_bytes += datagram_bytes_ + kStackHeaderBytes;
    host.socket->SendTo(packet, 0, hosts_[message.to].address);
  }

  void resume_senders(NodeId id) {
    for (Host& receiver = hosts_[id]; !receiver.waiting.empty() && has_room(receiver);) {
      const NodeId sender = receiver.waiting.front();
      receiver.waiting.pop_front();
      hosts_[sender].paused = false;
      send_packet(hosts_[sender]);
      feed(sender);
    }
  }

  Delivery* ended_by(const Packet& packet) {
    const uint32_t number = tag_of(packet).value_or(kEndsNothing);
    return number == kEndsNothing ? nullptr : &deliveries_[number];
  }

  // NOLINTBEGIN(performance-unnecessary-value-param): ns-3 dictates these signatures.
  void on_sent(NodeId id, Ptr<const Packet> /*packet*/) { feed(id); }

  void on_enqueued(NodeId id, Ptr<const Packet> packet) {
    if (tag_of(*packet)) hosts_[id].coming_bytes -= packet->GetSize();
    if (Delivery* delivery = ended_by(*packet)) delivery->queued_us -= now_us();
  }

  void on_dequeued(NodeId id, Ptr<const Packet> packet) {
    if (Delivery* delivery = ended_by(*packet)) delivery->queued_us += now_us();
    resume_senders(id);
  }

  void on_readable(Ptr<ns3::Socket> socket) {
    while (const Ptr<Packet> packet = socket->Recv()) {
      if (Delivery* delivery = ended_by(*packet)) delivery->at_us = now_us();
    }
  }
  // NOLINTEND(performance-unnecessary-value-param)

  const Traffic& traffic_;
  sim::FabricFigures figures_;
  uint32_t datagram_bytes_;
  Ptr<ns3::Node> switch_ = ns3::CreateObject<ns3::Node>();
  ns3::Ipv4AddressHelper subnets_{"10.0.0.0", "255.255.255.0"};
  std::vector<Host> hosts_;
  std::vector<Delivery> deliveries_;
};

}  // namespace

std::vector<Delivery> play_in_ns3(const Traffic& traffic, const sim::FabricFigures& figures) {
  // A packet takes 166.4 ns at 200 Gb/s.
  if (ns3::Time::GetResolution() != ns3::Time::PS) ns3::Time::SetResolution(ns3::Time::PS);
  return Star(traffic, figures).run();
}

}  // namespace lc::validation
