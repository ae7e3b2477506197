#pragma once

// A fabric in memory that does the worst that libfabric's manual allows. Nothing keeps its order,
// not even the bytes of one write. A source is read at the last moment. A card is often busy, and
// no key is ever revoked while it is open.

#include <algorithm>
#include <deque>
#include <functional>
#include <random>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "net/auth.hpp"
#include "net/fabric/card.hpp"

namespace lc::net::fabric {

class UnkindFabric {
 public:
  class UnkindCard;

  explicit UnkindFabric(uint64_t seed) : random_(seed) {}
  std::unique_ptr<UnkindCard> open_card();

  bool is_hardware = true;  // And a write has only 32 bits of data, as on verbs.
  // Writes stay in the fabric, as if their senders were paused just before them.
  bool holds_writes = false;
  bool is_kind = false;  // No card is busy, and whatever is under way arrives at the next poll.
  std::optional<size_t> cut_off;  // Nothing reaches that card, or leaves it.
  // These see all that a card has taken, and may change it.
  std::function<void(size_t to, Bytes& packet)> on_packet;
  std::function<void(Card::Write& write)> on_write;
  // This sees the memory that a write has just filled, before its receiver is told.
  std::function<void(std::span<std::byte> landed)> on_landing;
  uint64_t packets = 0;
  uint64_t writes = 0;
  uint64_t registrations = 0;

 private:
  struct Transfer {
    size_t from;
    std::optional<Card::Write> write;
    Bytes packet;
    bool half_written = false;
  };
  struct Endpoint {
    bool closed = false;
    std::vector<Transfer> incoming;
    std::vector<Card::Scratch*> written;
    std::vector<std::span<std::byte>> targets;  // By key.
  };

  bool by_chance() { return !is_kind && random_() % 4 == 0; }

  std::mt19937_64 random_;
  std::deque<Endpoint> endpoints_;
};

class UnkindFabric::UnkindCard final : public Card {
 public:
  UnkindCard(UnkindFabric& fabric, size_t index) : fabric_(fabric), index_(index) {}

  std::string_view name() const override { return "unkind"; }
  bool is_hardware() const override { return fabric_.is_hardware; }
  uint64_t data_mask() const override { return is_hardware() ? UINT32_MAX : UINT64_MAX; }
  Bytes address() const override { return {bytes_of(index_).begin(), bytes_of(index_).end()}; }
  void start(Client& its_client, uint64_t /*tag*/, const JobKey& /*key*/) override {
    client = &its_client;
  }
  std::optional<Route> route_to(JobRank peer, ByteView address) override {
    return Route{WireReader(address).get<size_t>(), peer};
  }

  std::unique_ptr<Region> register_memory(std::span<std::byte> bytes, Access access) override {
    ++fabric_.registrations;
    auto region = std::make_unique<Region>();
    region->key = own().targets.size();
    region->origin = reinterpret_cast<uintptr_t>(bytes.data());
    own().targets.push_back(access == Access::kSourceAndTarget ? bytes : bytes.first(0));
    return region;
  }

  bool send(Route to, ByteView packet) override {
    LC_CHECK(packet.size() <= kPacketBytes);
    if (fabric_.by_chance()) return false;
    ++fabric_.packets;
    incoming_of(to).push_back({index_, std::nullopt, {packet.begin(), packet.end()}});
    if (fabric_.on_packet) fabric_.on_packet(to.address, incoming_of(to).back().packet);
    return true;
  }
  bool write(const Write& write) override {
    if (fabric_.by_chance()) return false;
    LC_CHECK(write.data <= data_mask());
    ++fabric_.writes;
    incoming_of(write.to).push_back({index_, write});
    if (fabric_.on_write) fabric_.on_write(*incoming_of(write.to).back().write);
    return true;
  }

  bool progress() override {
    bool progressed = !own().written.empty();
    for (Scratch* write : std::exchange(own().written, {})) client->on_written(*write);
    std::vector<Transfer> transfers = std::exchange(own().incoming, {});
    std::ranges::shuffle(transfers, fabric_.random_);
    for (Transfer& transfer : transfers) {
      const bool held = (transfer.write && fabric_.holds_writes) || fabric_.cut_off == index_ ||
                        fabric_.cut_off == transfer.from;
      progressed |= !held;
      if (held || fabric_.by_chance() || !carry(transfer))
        own().incoming.push_back(std::move(transfer));
    }
    return progressed;
  }
  bool sleep(Duration /*timeout*/, int /*other_fd*/) override { return false; }
  void close() override { own().closed = true; }

  // All that a stranger who guesses every key could write to.
  const std::vector<std::span<std::byte>>& targets() { return own().targets; }

  Client* client = nullptr;  // For a test to tell it lies.

 private:
  Endpoint& own() { return fabric_.endpoints_[index_]; }
  std::vector<Transfer>& incoming_of(Route to) { return fabric_.endpoints_[to.address].incoming; }

  // Returns whether the transfer is over. The back of a write lands first.
  bool carry(Transfer& transfer) {
    if (!transfer.write) {
      client->on_packet(transfer.packet);
      return true;
    }
    Endpoint& sender = fabric_.endpoints_[transfer.from];
    if (sender.closed) return true;
    const Write& write = *transfer.write;
    const ByteView first = write.sources[0].bytes;
    const ByteView second = write.sources[1].bytes;
    const std::span<std::byte> target = own().targets.at(write.target.key);
    LC_CHECK(write.target.address + first.size() + second.size() <= target.size());
    std::byte* start = &target[write.target.address];
    const size_t half = first.size() / 2;
    if (!std::exchange(transfer.half_written, true)) {
      copy_bytes(second, copy_bytes(first.subspan(half), start + half));
      if (!fabric_.is_kind) return false;
    }
    copy_bytes(first.first(half), start);
    if (fabric_.on_landing) fabric_.on_landing({start, first.size() + second.size()});
    sender.written.push_back(write.scratch);
    if (write.is_silent) return true;
    client->prefetch_landed(write.data);
    client->on_landed(write.data);
    return true;
  }

  UnkindFabric& fabric_;
  size_t index_;
};

inline std::unique_ptr<UnkindFabric::UnkindCard> UnkindFabric::open_card() {
  endpoints_.emplace_back();
  return std::make_unique<UnkindCard>(*this, endpoints_.size() - 1);
}

}  // namespace lc::net::fabric
