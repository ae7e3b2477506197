#include "engine/landed_bodies.hpp"

#include <bit>
#include <ranges>

#include "base/check.hpp"

namespace lc::engine {

using net::Landing;
using protocol::Block;
using protocol::Message;
using protocol::ReduceTask;

namespace {

// In place of a landing that has ended with no bytes in the block.
constexpr Landing kSummed = Block::kVerified - 1;
constexpr Landing kLost = Block::kVerified - 2;

TakeOrder order_of(const Message& message) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  const bool stays = result ? result->duty == protocol::Result::Duty::kNone
                            : std::holds_alternative<protocol::Halo>(message.topic);
  return stays ? TakeOrder::kStaying : TakeOrder::kOnward;
}

template <typename Item, typename Predicate>
std::optional<Item> extract_first(std::vector<Item>& items, Predicate predicate) {
  const auto found = std::ranges::find_if(items, predicate);
  if (found == items.end()) return std::nullopt;
  Item item = std::move(*found);
  items.erase(found);
  return item;
}

}  // namespace

LandedBodies::Body& LandedBodies::move(Landing landing, State from, State to) {
  LC_CHECK(!closed_ && landing < bodies_.size() && bodies_[landing].state == from);
  bodies_[landing].state = to;
  count_ += (from == State::kFree) - (to == State::kFree);
  if (empty()) unread_.clear();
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
  body.is_delivered = std::holds_alternative<protocol::Contribution>(message.topic) &&
                      take.bytes == message.payload->bytes;
  if (!body.is_delivered) {
    request_take(now, landing, State::kFree);
    body.message = std::move(message);
    return;
  }
  body.due = now + kLongestUnread;
  unread_.push({landing, body.due});
  move(landing, State::kFree, State::kUnread).message.payload = message.payload;
  message.payload->landing = landing;
  try {
    node_.deliver(now, from, std::move(message));
  } catch (const std::exception&) {
    forget(landing, State::kUnread, kLost);
    throw;
  }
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
  own.landings[place] = landing;
  tally_.add(Event::kPostTask, from != State::kFree);  // Otherwise it is a part of receiving.
  board_[body.order].post(own.posted++, body.take);
}

bool LandedBodies::poll(Time now) {
  bool progressed = false;
  for (const TakeOrder order : kTakeOrders) progressed |= collect(now, order);
  if (progressed) waiting_since_ = now;
  return take_overdue(now) || progressed;
}

bool LandedBodies::take_overdue(Time now) {
  bool any = false;
  for (; !unread_.empty(); unread_.drop_front()) {
    const auto [landing, due] = unread_.front();
    Body& body = bodies_[landing];
    if (body.state != State::kUnread || body.due != due) continue;
    if (due > now && !node_.is_short_of_slots()) break;
    body.order = TakeOrder::kStaying;
    request_take(now, landing, State::kUnread);
    any = true;
  }
  return any;
}

bool LandedBodies::collect(Time now, TakeOrder order) {
  Lane& own = lane(order);
  const uint64_t open = own.open;
  const int oldest = static_cast<int>(own.posted % TakeQueue::kPlaces);
  for (uint64_t rest = std::rotr(open, oldest); rest != 0; rest &= rest - 1) {
    const uint32_t place = (oldest + std::countr_zero(rest)) % TakeQueue::kPlaces;
    const std::optional<Checksum> digest = board_[order].digest_in(place);
    if (!digest) continue;
    own.open &= ~(uint64_t{1} << place);
    tally_.add(Event::kCollectTask);
    handle_taken(now, own.landings[place], *digest);
  }
  if (own.open == open) return false;
  while (!own.queued.empty() && own.has_place()) post(now, own.queued.pop(), State::kQueued);
  return true;
}

void LandedBodies::handle_taken(Time now, Landing landing, Checksum digest) {
  const Body& body = move(landing, State::kTaking, State::kAwaited);
  if (node_.settle(landing, digest) != net::Verdict::kSound) return;
  if (body.take.bytes == body.message.payload->bytes)
    node_.note_digest(body.message.payload, digest);
  deliver(now, landing);
}

void LandedBodies::handle_sent_again(Time now, Landing landing) { deliver(now, landing); }

void LandedBodies::handle_withdrawn(Landing landing) { forget(landing, State::kAwaited, kLost); }

void LandedBodies::forget(Landing landing, State from, Landing mark) {
  Body& body = move(landing, from, State::kFree);
  if (body.is_delivered) body.message.payload->landing = mark;
  body.message.payload = nullptr;
}

void LandedBodies::deliver(Time now, Landing landing) {
  if (keeps(landing) && bodies_[landing].is_delivered)
    return forget(landing, State::kAwaited, Block::kVerified);
  Body& body = move(landing, State::kAwaited, State::kFree);
  node_.deliver(now, body.from, std::move(body.message));
  body.message.payload = nullptr;
}

bool LandedBodies::is_unread(const Block& addend) const {
  LC_CHECK(addend.landing != kSummed);
  return keeps(addend.landing) && bodies_[addend.landing].state == State::kUnread;
}

bool LandedBodies::begin_sum(const ReduceTask& task) {
  const auto is_at_hand = [&](const protocol::Addend& addend) {
    return addend.payload->is_verified() || is_unread(*addend.payload);
  };
  if (!std::ranges::all_of(task.addends, is_at_hand)) return false;
  for (const protocol::Addend& addend : task.addends) {
    if (!addend.payload->is_verified())
      move(addend.payload->landing, State::kUnread, State::kSumming);
  }
  return true;
}

uint64_t LandedBodies::slot_of(const Block& addend) const {
  LC_CHECK(keeps(addend.landing) && bodies_[addend.landing].state == State::kSumming);
  return bodies_[addend.landing].take.from;
}

bool LandedBodies::end_sum(Time now, uint32_t place, const ReduceTask& task) {
  const auto is_sound = [&](size_t index) {
    const Block& addend = *task.addends[index].payload;
    return addend.is_verified() ||
           (!closed_ && node_.is_sound(addend.landing, node_.digest_of_addend(place, index)));
  };
  const auto indices = std::views::iota(size_t{0}, task.addends.size());
  const bool all_sound = std::ranges::all_of(indices, is_sound);
  for (const size_t index : indices) {
    const Landing landing = task.addends[index].payload->landing;
    if (closed_ || landing == Block::kVerified) continue;
    if (!all_sound && is_sound(index)) {
      request_take(now, landing, State::kSumming);
      continue;
    }
    move(landing, State::kSumming, State::kAwaited);
    const net::Verdict verdict = node_.settle(landing, node_.digest_of_addend(place, index));
    LC_CHECK(verdict == (all_sound ? net::Verdict::kSound : net::Verdict::kDamaged));
    if (all_sound) forget(landing, State::kAwaited, kSummed);
  }
  return all_sound;
}

std::optional<ReduceTask> LandedBodies::resume_sum(Seq over) {
  std::erase_if(parked_sums_, [over](const ReduceTask& task) { return task.seq <= over; });
  return extract_first(parked_sums_, [&](const ReduceTask& task) { return begin_sum(task); });
}

std::optional<LandedBodies::Send> LandedBodies::resume_send(Time now) {
  return extract_first(parked_sends_, [&](const Send& send) {
    const Block& addend = *send.message.payload;
    if (is_unread(addend)) request_take(now, addend.landing, State::kUnread);
    return addend.is_verified();
  });
}

bool LandedBodies::needs_engine(Time now, uint32_t awake_ranks) const {
  return !empty() && (awake_ranks == 0 || now - waiting_since_ > kPatience);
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
