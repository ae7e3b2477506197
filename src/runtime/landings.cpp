#include "runtime/landings.hpp"

#include "base/check.hpp"

namespace lc::runtime {

bool Landings::find_taker(Time now, bool driven) {
  if (header_.ledger.frozen() ||
      !header_.ledger.mechanisms().allows(protocol::Mechanism::kRankTakes))
    return false;
  if (header_.wait_queue.has_sleepers() &&
      engine::wakes_takers(memory_.local_ranks(), now - woke_at_)) {
    woke_at_ = now;
    header_.wait_queue.wake();
  }
  return engine::ranks_take(memory_.awake_ranks(), driven, engine_.busy()) && bodies_.has_room() &&
         !transport_.is_short_of_slots();
}

void Landings::keep(Time now, const net::Landed& landed, NodeId from, protocol::Message&& message) {
  const shm::Address place = SharedBlock::of(message.payload).address;
  LC_CHECK(place.area == shm::Address::kBlocks);
  const engine::Take take{landed.position, place.offset, landed.bytes.size(), message.seq};
  // Once for an operation, since the node's engines share the counter.
  if (message.seq > counted_) header_.ledger.mechanisms().count(protocol::Mechanism::kRankTakes);
  counted_ = std::max(counted_, message.seq);
  bodies_.keep(now, landed.landing, from, std::move(message), take);
}

void Landings::handle_sent_again(Time now, net::Landing landing, ByteView rest) {
  const SharedBlock& place = SharedBlock::of(bodies_.place_of(landing));
  if (rest.empty()) return bodies_.handle_withdrawn(landing);
  LC_CHECK(rest.size() <= place.bytes);
  copy_bytes(rest, place.data + (place.bytes - rest.size()));
  bodies_.handle_sent_again(now, landing);
}

// A frozen node acknowledges nothing more, so it needs no body. Its slots must not wait for a rank
// that may be dead.
bool Landings::poll(Time now) {
  if (bodies_.empty()) return false;
  if (header_.ledger.frozen()) bodies_.discard_all();
  return bodies_.poll(now);
}

void Landings::deliver(Time now, NodeId from, protocol::Message&& message, Checksum digest) {
  if (digest != kNoChecksum) SharedBlock::of(message.payload).checksum = digest;
  engine_.handle_message(now, from, std::move(message));
}

}  // namespace lc::runtime
