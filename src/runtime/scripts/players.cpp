#include "runtime/scripts/players.hpp"

namespace lc::runtime {

namespace {
// Far more than the barrier that opens a communicator can bring one node.
constexpr size_t kMostUnexpected = 4096;
}  // namespace

std::shared_ptr<CommPlayer> Players::attach(std::shared_ptr<const Group> group) {
  const CommId id = group->id();
  auto player = std::make_shared<CommPlayer>(std::move(group),
                                             CommPlayer::Services{watchdog_, paths_, frames_});
  const std::lock_guard lock(mutex_);
  busy_.reserve(all_.size() + 1);
  std::erase_if(unexpected_, [&](const Unexpected& message) {
    if (message.head.comm == id) player->receive(message.head, message.body);
    return message.head.comm == id;
  });
  return all_[id] = player;
}

void Players::detach(CommId id) {
  const std::lock_guard lock(mutex_);
  std::erase_if(busy_, [&](const CommPlayer* player) { return player->group().id() == id; });
  is_busy_ = !busy_.empty();
  all_.erase(id);
}

void Players::post(CommPlayer& player, CommPlayer::Call call) {
  const std::lock_guard lock(mutex_);
  player.post(std::move(call));
  if (std::ranges::find(busy_, &player) == busy_.end()) busy_.push_back(&player);
  is_busy_ = true;
}

void Players::let_go() {
  const std::lock_guard lock(mutex_);
  drop_idle();
}

void Players::drop_idle() {
  if (std::erase_if(busy_, [](CommPlayer* player) { return !player->is_busy(); }) > 0)
    is_busy_ = !busy_.empty();
}

// While some rank of the node waits, the engine's thread only goes on with what it has received.
bool Players::take_turn(Time now, Caller caller) {
  if (!is_busy() || watchdog_.is_in_quarantine(now)) return false;
  const std::lock_guard lock(mutex_);
  drop_idle();
  return std::ranges::any_of(busy_, [&](CommPlayer* player) {
    const bool helps = caller == Caller::kRank || player->group().memory->awake_ranks() == 0;
    return player->take_turn(helps ? CommPlayer::Reach::kAllQueues : CommPlayer::Reach::kFollowers);
  });
}

bool Players::hand_over(protocol::Pacer& pacer) {
  if (!has_work()) return false;
  const std::lock_guard lock(mutex_);
  return frames_.take_turn(busy_, pacer);
}

void Players::forget_frames(CommId id) {
  const std::lock_guard lock(mutex_);
  frames_.forget(id);
}

// A communicator opens with a barrier, so a piece for an unknown one is for one that has failed.
std::optional<net::Body> Players::place_body(ByteView head, uint64_t body_bytes) {
  const std::optional<FrameCarrier::Frame> frame = FrameCarrier::decode(head);
  if (!frame) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto found = all_.find(frame->head.comm);
  if (found == all_.end() || body_bytes != frame->head.content.bytes) return net::Body{};
  return frames_.place_body(found->second, frame->head);
}

bool Players::on_frame(ByteView head, const net::Body& body) {
  const std::optional<FrameCarrier::Frame> frame = FrameCarrier::decode(head);
  if (!frame) return false;
  const std::lock_guard lock(mutex_);
  if (body.owner) {
    frames_.on_body(body);
  } else if (frame->rest.size() != frame->head.content.bytes) {
    return true;
  } else if (const auto found = all_.find(frame->head.comm); found != all_.end()) {
    found->second->receive(frame->head, frame->rest);
  } else {
    if (unexpected_.size() == kMostUnexpected) unexpected_.pop_front();
    unexpected_.push_back({frame->head, {frame->rest.begin(), frame->rest.end()}});
  }
  return true;
}

}  // namespace lc::runtime
