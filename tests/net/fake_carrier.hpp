#pragma once

#include "net/fabric/link.hpp"

namespace lc::net::fabric {

// Keeps what a link hands it, for the test to pass on.
struct FakeCarrier : Carrier {
  bool post(JobRank /*to*/, ByteView packet) override {
    if (!busy) posted.emplace_back(packet.begin(), packet.end());
    return !busy;
  }
  bool can_pull() const override { return true; }
  std::optional<Offer> expose(ChannelId /*to*/, uint64_t packet_number, Body body) override {
    exposed[packet_number] = body;
    return Offer{.key = packet_number, .bytes = body.bytes.size()};
  }
  void withdraw(ChannelId /*to*/, uint64_t packet_number) override { exposed.erase(packet_number); }
  bool pull(ChannelId /*from*/, const Offer& offer, Body into) override {
    if (busy) return false;
    pull_offer = offer;
    pull_target = std::move(into);
    return true;
  }

  bool busy = false;
  std::vector<Bytes> posted;
  std::map<uint64_t, Body> exposed;  // By key.
  std::optional<Offer> pull_offer;
  Body pull_target;
};

}  // namespace lc::net::fabric
