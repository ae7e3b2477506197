#include "engine/landed_bodies.hpp"

#include <bit>

#include "base/check.hpp"

namespace lc::engine {

using net::Landing;
using protocol::Message;

namespace {

TakeOrder order_of(const Message& message) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  const bool stays = result ? result->duty == protocol::Result::Duty::kNone
                            : std::holds_alternative<protocol::Halo>(message.topic);
  return stays ? TakeOrder::kStaying : TakeOrder::kOnward;
}

}  // namespace

LandedBodies::Body& LandedBodies::move(Landing landing, State from, State to) {
  LC_CHECK(!closed_ && landing < bodies_.size() && bodies_[landing].state == from);
  bodies_[landing].state = to;
  count_ += (from == State::kFree) - (to == State::kFree);
  return bodies_[landing];
}

const protocol::Payload& LandedBodies::place_of(Landing landing) const {
  LC_CHECK(keeps(landing));
  return bodies_[landing].message.payload;
}

void LandedBodies::keep(Time now, Landing landing, NodeId from, Message&& message, Take take) {
  LC_CHECK(!keeps(landing) && take.bytes <= message.payload->bytes);
  if (landing >= bodies_.size()) bodies_.resize(landing + 1);
  Body& body = bodies_[landing];
  body.order = order_of(message);
  body.from = from;
  body.take = take;
  request_take(now, landing, State::kFree);
  body.message = std::move(message);
}

void LandedBodies::keep_next_stretch(Time now, Landing landing, uint64_t from, uint64_t bytes) {
  LC_CHECK(keeps(landing));
  Take& take = bodies_[landing].take;
  take = {from, take.to + take.bytes, bytes, take.seq};
  request_take(now, landing, State::kAwaited);
}

void LandedBodies::request_take(Time now, Landing landing, State from) {
  Lane& own = lane(bodies_[landing].order);
  if (own.has_place() && own.queued.empty()) return post(now, landing, from);
  own.queued.push(landing);
  move(landing, from, State::kQueued);
}

void LandedBodies::post(Time now, Landing landing, State from) {
  const Body& body = move(landing, from, State::kTaking);
  if ((lanes_[0].open | lanes_[1].open) == 0) waiting_since_ = now;
  Lane& own = lane(body.order);
  const uint32_t place = own.posted % TakeQueue::kPlaces;
  own.open |= uint64_t{1} << place;
  landing_in(body.order, place) = landing;
  tally_.add(Event::kPostTask, from != State::kFree);  // Otherwise it is a part of receiving.
  board_[body.order].post(own.posted++, body.take);
}

bool LandedBodies::poll(Time now) {
  // Each that has finished is a line of another core's.
  for (const TakeOrder order : kTakeOrders) {
    for (uint64_t rest = lane(order).open; rest != 0; rest &= rest - 1)
      board_[order].prefetch(std::countr_zero(rest));
  }
  bool progressed = false;
  for (const TakeOrder order : kTakeOrders) progressed |= collect(now, order);
  awaits_late_ranks_ &= !progressed;
  // Once the ranks have not come, the engine takes all that is left without waiting again.
  if (progressed && now - waiting_since_ < kPatienceForLateRanks) waiting_since_ = now;
  return progressed;
}

bool LandedBodies::collect(Time now, TakeOrder order) {
  Lane& own = lane(order);
  const uint64_t open = own.open;
  if (open == 0) return false;
  const int oldest = static_cast<int>(own.posted % TakeQueue::kPlaces);
  for (uint64_t rest = std::rotr(open, oldest); rest != 0; rest &= rest - 1) {
    const uint32_t place = (oldest + std::countr_zero(rest)) % TakeQueue::kPlaces;
    const std::optional<Checksum> digest = board_[order].digest_in(place);
    if (!digest) continue;
    own.open &= ~(uint64_t{1} << place);
    tally_.add(Event::kCollectTask);
    handle_taken(now, landing_in(order, place), *digest);
  }
  if (own.open == open) return false;
  while (!own.queued.empty() && own.has_place()) post(now, own.queued.pop(), State::kQueued);
  return true;
}

void LandedBodies::handle_taken(Time now, Landing landing, Checksum digest) {
  const Body& body = move(landing, State::kTaking, State::kAwaited);
  if (node_.settle(landing, digest) != net::Verdict::kSound) return;
  const bool is_whole = body.take.bytes == body.message.payload->bytes;
  deliver(now, landing, State::kAwaited, is_whole ? digest : kNoChecksum);
}

void LandedBodies::handle_sent_again(Time now, Landing landing) {
  deliver(now, landing, State::kAwaited, kNoChecksum);
}

void LandedBodies::handle_withdrawn(Landing landing) {
  move(landing, State::kAwaited, State::kFree).message.payload = nullptr;
}

void LandedBodies::deliver(Time now, Landing landing, State from, Checksum digest) {
  Body& body = move(landing, from, State::kFree);
  node_.deliver(now, body.from, std::move(body.message), digest);
  body.message.payload = nullptr;
}

bool LandedBodies::needs_engine(Time now, uint32_t awake_ranks, bool has_operation) {
  if (empty()) return false;
  awaits_late_ranks_ |= !has_operation;
  if (awaits_late_ranks_) return now >= poll_timeout();
  return awake_ranks == 0 || now - waiting_since_ > kPatience;
}

Time LandedBodies::poll_timeout() const {
  return !empty() && board_.has_unclaimed() ? waiting_since_ + kPatienceForLateRanks : kNever;
}

void LandedBodies::discard_all() {
  for (Landing landing = 0; !empty(); ++landing) {
    if (!keeps(landing)) continue;
    move(landing, bodies_[landing].state, State::kFree);
    node_.discard(landing);
  }
  for (Lane& each : lanes_) {
    each.open = 0;
    each.queued.clear();
  }
  closed_ = true;
}

}  // namespace lc::engine
