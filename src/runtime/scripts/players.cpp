#include "runtime/scripts/players.hpp"

#include "base/out_of_memory.hpp"

namespace lc::runtime {

namespace {

// Far more than the barrier that opens a communicator can bring one node.
constexpr size_t kMostUnexpected = 4096;
// No call wakes the thread. So it goes on looking for losses for this long after it last had to.
constexpr Duration kLooksGoOnFor = std::chrono::seconds(1);

// While some rank of the node waits, the engine's thread leaves it the long rows.
CommPlayer::Reach reach_of(Players::Caller caller, const CommPlayer& player) {
  using enum CommPlayer::Reach;
  const shm::CommMemory& memory = *player.group().memory;
  if (caller == Players::Caller::kPatientRank && memory.awake_ranks() >= memory.local_ranks())
    return kOwnQueues;
  if (caller == Players::Caller::kStagingRank) return kOwnQueues;
  if (caller == Players::Caller::kEngine && player.has_pieces() && memory.awake_ranks() > 0)
    return kFollowers;
  return kAllQueues;
}

}  // namespace

Players::Players(Watchdog& watchdog, shm::PathLog& paths,
                 std::unique_ptr<DatagramCarrier> datagrams, std::unique_ptr<SlotFabric> slots,
                 int doorbell_fd)
    : watchdog_(watchdog),
      paths_(paths),
      slots_(std::move(slots)),
      datagrams_(std::move(datagrams)),
      doorbell_fd_(doorbell_fd) {
  if (datagrams_) wakers_.emplace().add(doorbell_fd, EPOLLIN, 0);
}

std::shared_ptr<CommPlayer> Players::attach(std::shared_ptr<const Group> group) {
  const CommId id = group->id();
  auto player = std::make_shared<CommPlayer>(
      std::move(group),
      CommPlayer::Services{watchdog_, paths_, frames_, datagrams_.get(), slots_.get()});
  const std::lock_guard lock(mutex_);
  busy_.reserve(all_.size() + 1);
  std::erase_if(unexpected_, [&](const Unexpected& message) {
    if (message.head.comm == id) player->receive(message.head, message.body);
    return message.head.comm == id;
  });
  if (player->reads_datagrams()) looks_for_losses_ = true;
  return all_[id] = player;
}

void Players::detach(CommId id) {
  const std::lock_guard lock(mutex_);
  std::erase_if(busy_, [&](const CommPlayer* player) { return player->group().id() == id; });
  note_busy();
  all_.erase(id);
}

void Players::post(CommPlayer& player, CommPlayer::Call call) {
  const std::lock_guard lock(mutex_);
  player.post(std::move(call));
  if (std::ranges::find(busy_, &player) == busy_.end()) busy_.push_back(&player);
  note_busy();
}

void Players::let_go() {
  const std::lock_guard lock(mutex_);
  drop_idle();
}

void Players::drop_idle() {
  const auto goes = [](CommPlayer* player) {
    if (player->is_busy()) return false;
    player->make_connections();
    return true;
  };
  if (std::erase_if(busy_, goes) > 0) note_busy();
}

void Players::note_busy() {
  is_busy_ = !busy_.empty();
  is_needed_ = std::ranges::any_of(busy_, &CommPlayer::needs_own_process);
  has_pieces_ = std::ranges::any_of(busy_, &CommPlayer::has_pieces);
  reads_ = std::ranges::any_of(busy_, &CommPlayer::reads_datagrams);
}

bool Players::take_turn(Time now, Caller caller) {
  if (caller == Caller::kEngine && keeps_thread_out()) return false;
  if (!is_busy() || watchdog_.is_in_quarantine(now)) return false;
  const std::lock_guard lock(mutex_);
  drop_idle();
  const auto plays = [&](CommPlayer* player) {
    return player->take_turn(reach_of(caller, *player));
  };
  const bool advanced = std::ranges::any_of(busy_, plays) || (reads_ && read_datagram());
  flush_datagrams();
  if (caller == Caller::kEngine && !advanced) has_just_looked_ = false;
  return advanced;
}

// On a spare core it would go on for ever, and fight the waiting rank for the mutex. It still helps
// after each look for losses, since the rank may be stuck in its idle callback.
bool Players::keeps_thread_out() const {
  return looks_for_losses() && waiting_ > 0 && !has_pieces_ && !has_just_looked_;
}

// ---- Datagrams ----

// A lack of memory is one more way of losing one.
bool Players::read_datagram() {
  bool has_read = false;
  if_memory_allows([&] {
    has_read = datagrams_->receive([&](const script::Head& head, ByteView body) {
      deliver(head, body, CommPlayer::Way::kDatagram);
    });
  });
  return has_read;
}

void Players::flush_datagrams() {
  if (datagrams_) datagrams_->flush();
}

// A socket that is watched costs each of its senders more, and would wake the thread.
void Players::prepare_to_sleep() {
  const bool wanted = reads_ && waiting_ == 0;
  if (wanted == wakes_for_datagrams_) return;
  wanted ? wakers_->add(datagrams_->fd(), EPOLLIN, 0) : wakers_->remove(datagrams_->fd());
  wakes_for_datagrams_ = wanted;
}

void Players::handle_timeout(Time now) {
  if (!looks_for_losses() || now < next_look_) return;
  next_look_ = now + Losses::kLookPeriod;
  has_just_looked_ = is_busy();
  const std::lock_guard lock(mutex_);
  for (const auto& [id, player] : all_) {
    if (player->look_for_losses()) looks_end_ = now + kLooksGoOnFor;
  }
}

void Players::send_again() {
  if (!looks_for_losses()) return;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, player] : all_) player->send_again();
}

// ---- Slots ----

bool Players::post_writes(Time now) {
  if (!slots_ || !is_busy()) return false;
  const std::lock_guard lock(mutex_);
  bool posted = false;
  for (CommPlayer* player : busy_) posted |= player->post_writes(now);
  return posted;
}

bool Players::watches_slots() {
  if (!slots_ || !is_busy()) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(busy_, &CommPlayer::watches_slots);
}

// ---- Frames ----

bool Players::hand_over(protocol::Pacer& pacer) {
  if (!is_busy() && !has_unsent()) return false;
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
  } else if (frame->rest.size() == frame->head.content.bytes) {
    // Its datagram may not be lost, but only unread.
    while (looks_for_losses() && read_datagram()) continue;
    deliver(frame->head, frame->rest, CommPlayer::Way::kFrame);
  }
  flush_datagrams();
  return true;
}

void Players::deliver(const script::Head& head, ByteView body, CommPlayer::Way way) {
  if (const auto found = all_.find(head.comm); found != all_.end())
    return found->second->receive(head, body, way);
  if (unexpected_.size() == kMostUnexpected) unexpected_.pop_front();
  unexpected_.push_back({head, {body.begin(), body.end()}});
}

}  // namespace lc::runtime
