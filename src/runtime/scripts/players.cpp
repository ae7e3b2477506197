#include "runtime/scripts/players.hpp"

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {

namespace {

// No call wakes the thread. So it goes on looking for losses for this long after anything has
// moved, and then only when it wakes anyway.
constexpr Duration kLooksGoOnFor = std::chrono::milliseconds(200);

// While some rank of the node waits, the engine's thread leaves it the long rows.
CommPlayer::Reach reach_of(Players::Caller caller, const CommPlayer& player) {
  using enum CommPlayer::Reach;
  const shm::CommMemory& memory = *player.group().memory;
  if (caller == Players::Caller::kPatientRank && memory.awake_ranks() >= memory.local_ranks())
    return kOwnQueues;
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
  if (player->may_read_datagrams()) looks_for_losses_ = true;
  return all_[id] = player;
}

void Players::detach(CommId id) {
  const std::lock_guard lock(mutex_);
  const auto is_it = [&](const CommPlayer* player) { return player->group().id() == id; };
  std::erase_if(busy_, is_it);
  std::erase_if(posters_, is_it);
  note_busy();
  all_.erase(id);
}

void Players::post(CommPlayer& player, CommPlayer::Call call) {
  const std::lock_guard lock(mutex_);
  player.post(std::move(call));
  if (player.has_early_messages()) may_have_rows_ = true;
  if (std::ranges::find(busy_, &player) == busy_.end()) busy_.push_back(&player);
  note_busy();
}

void Players::let_go() {
  const std::lock_guard lock(mutex_);
  drop_idle();
}

void Players::give_up(CommPlayer& player) {
  const std::lock_guard lock(mutex_);
  player.give_up();
  drop_idle();
}

bool Players::are_put_off() {
  const std::lock_guard lock(mutex_);
  const auto is_put_off = [](CommPlayer* player) { return player->exchanges().are_put_off(); };
  return !busy_.empty() && std::ranges::all_of(busy_, is_put_off);
}

bool Players::has_open_exchanges() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(busy_, [](CommPlayer* player) {
    return player->exchanges().are_open() || player->exchanges().have_mismatch();
  });
}

void Players::drop_idle() {
  const auto goes = [](CommPlayer* player) {
    if (player->is_busy()) return false;
    player->send_last_frames();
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
  // A rank that slept on the mutex would take longer to wake than the holder takes for its turn.
  const std::unique_lock lock = caller == Caller::kPatientRank
                                    ? std::unique_lock(mutex_, std::try_to_lock)
                                    : std::unique_lock(mutex_);
  if (!lock) return false;
  drop_idle();
  const auto plays = [&](CommPlayer* player) {
    if (caller == Caller::kEngine) player->exchanges().ask_for_bell();
    return player->take_turn(reach_of(caller, *player));
  };
  const bool advanced = std::ranges::any_of(busy_, plays) || (reads_ && read_datagram(now));
  flush_datagrams();
  if (may_have_rows_ != advanced) may_have_rows_ = advanced;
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
bool Players::read_datagram(Time now) {
  bool has_read = false;
  if_memory_allows([&] {
    has_read = datagrams_->receive(now, [&](const script::Head& head, ByteView body) {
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
  const std::lock_guard lock(wakers_mutex_);
  const bool wanted = needs_reader();
  if (wanted == wakes_for_datagrams_) return;
  wanted ? wakers_->add(datagrams_->fd(), EPOLLIN, 0) : wakers_->remove(datagrams_->fd());
  wakes_for_datagrams_ = wanted;
}

bool Players::leave_to_socket() noexcept {
  try {
    prepare_to_sleep();
    return !may_have_rows_;
  } catch (const std::exception&) {
    return false;
  }
}

void Players::handle_timeout(Time now) {
  if (now < next_look_) return;
  next_look_ = now + Losses::kLookPeriod;
  has_just_looked_ = is_busy();
  const std::lock_guard lock(mutex_);
  for (const auto& [id, player] : all_) {
    player->look_for_mismatch();
    if (player->look_for_losses()) looks_end_ = now + kLooksGoOnFor;
  }
}

void Players::send_again() {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, player] : all_) player->send_again();
}

// ---- Slots ----

// A poster works for its whole node, also while its own rank is late or has left.
bool Players::post_writes(Time now) {
  if (!slots_ || slots_->posters_made == 0) return false;
  const std::lock_guard lock(mutex_);
  if (posters_seen_ != slots_->posters_made) {
    posters_.clear();
    for (const auto& [id, player] : all_) {
      if (player->has_poster()) posters_.push_back(player.get());
    }
    posters_seen_ = slots_->posters_made;
  }
  bool posted = false;
  for (CommPlayer* player : posters_) posted |= player->post_writes(now);
  return posted;
}

bool Players::watches_slots() {
  if (!slots_ || (!is_busy() && slots_->posters_made == 0)) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(busy_, &CommPlayer::watches_slots) ||
         std::ranges::any_of(posters_, &CommPlayer::watches_slots);
}

// ---- Frames ----

bool Players::hand_over(protocol::Pacer& pacer) {
  if (!is_busy() && !has_unsent() && !frames_.has_early_crates()) return false;
  const std::lock_guard lock(mutex_);
  return frames_.take_turn(pacer);
}

bool Players::collect_letters(CommId id, protocol::Pacer& pacer) {
  const std::lock_guard lock(mutex_);
  const auto found = all_.find(id);
  return found != all_.end() && frames_.collect_letters(*found->second, pacer);
}

void Players::forget_frames(CommId id) {
  const std::lock_guard lock(mutex_);
  frames_.forget(id);
}

void Players::trim_memory() {
  const std::lock_guard lock(mutex_);
  frames_.drop_used();
  for (const auto& [id, player] : all_) player->arena()->trim();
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
    while (looks_for_losses() && read_datagram(monotonic_now())) continue;
    deliver(frame->head, frame->rest, CommPlayer::Way::kFrame);
  }
  flush_datagrams();
  return true;
}

void Players::deliver(const script::Head& head, ByteView body, CommPlayer::Way way) {
  if (const auto found = all_.find(head.comm); found != all_.end())
    return found->second->receive(head, body, way);
  if (head.seq == protocol::kFirstSeq) unexpected_.push_back({head, {body.begin(), body.end()}});
}

}  // namespace lc::runtime
