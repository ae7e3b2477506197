#include "runtime/engine.hpp"

#include <sys/prctl.h>

#include <utility>

#include "base/clock.hpp"
#include "base/thread.hpp"
#include "base/wire.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;
using protocol::Urgency;

// In case a rank was paused just before it rang the doorbell.
constexpr Duration kLongestSleep = 100ms;
// Far more than the barrier that opens a communicator can bring one node.
constexpr size_t kMostStrays = 4096;

std::optional<std::pair<CommId, protocol::Message>> parse_head(ByteView head) {
  WireReader reader(head);
  const auto id = reader.get<CommId>();
  std::optional<protocol::Message> message = protocol::decode(reader.rest());
  if (!reader.ok() || !message) return std::nullopt;
  return std::pair(id, std::move(*message));
}

net::Lane lane_of(Urgency urgency) {
  if (urgency == Urgency::kExpress) return net::Lane::kExpress;
  return urgency == Urgency::kControl ? net::Lane::kControl : net::Lane::kBulk;
}

}  // namespace

// Owns a payload while the transport needs it.
struct Engine::Shipment {
  Shipment(Engine& by, protocol::Parcel& parcel)
      : engine(by),
        id(parcel.comm),
        seq(parcel.message.seq),
        payload(std::move(parcel.message.payload)) {}
  Shipment(const Shipment&) = delete;
  ~Shipment() { engine.shipped_.emplace_back(id, seq); }

  Engine& engine;
  CommId id;
  Seq seq;
  protocol::Payload payload;
};

Engine::Engine(Surroundings surroundings, std::unique_ptr<net::Transport> transport)
    : around_(surroundings), transport_(std::move(transport)) {
  const bootstrap::Roster& roster = around_.roster;
  transport_->start(
      roster.self, [&roster](JobRank rank) { return roster.cards.at(rank).transport; }, roster.key,
      around_.self.doorbell_fd());
}

Engine::~Engine() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  around_.self.wake_engine();
  thread_.join();
}

void Engine::attach(std::shared_ptr<const Group> group) {
  const CommId id = group->id();
  submit({id, std::move(group)});
}

void Engine::detach(CommId id) { submit({id, nullptr}); }

void Engine::submit(Command command) {
  const std::lock_guard lock(mutex_);
  commands_.push_back(std::move(command));
  commands_waiting_ = true;
  if (!thread_.joinable()) thread_ = start_background_thread("lc-engine", [this] { run(); });
  around_.self.wake_engine();
}

void Engine::run() {
  // The host rank's own core is the one that is busy when that rank is late.
  ::sched_setaffinity(0, sizeof(cpu_set_t), &around_.crowding.node_cpus);
  ::prctl(PR_SET_TIMERSLACK, 1000);
  Spinner spinner(around_.crowding);
  while (!stopping_) {
    try {
      turn(spinner);
    } catch (const std::exception& error) {
      // A message may have been lost with it.
      for (auto& [id, liaison] : liaisons_) liaison->abort(error.what());
      std::this_thread::sleep_for(kLongestSleep);
    }
  }
  try {
    drain();
  } catch (const std::exception&) {
    // The watchdog's goodbye tells the peers the same.
  }
}

void Engine::turn(Spinner& spinner) {
  const Time now = monotonic_now();
  if (serve(now)) spinner.note_progress();
  if (spinner.spin(now)) return exchange(0ns, spinner);

  around_.self.set_engine_asleep(true);
  const bool news = serve(now) || stopping_;
  if (news) spinner.note_progress();
  exchange(news ? 0ns : time_to_sleep(now), spinner);
  around_.self.set_engine_asleep(false);
}

bool Engine::serve(Time now) {
  obey_commands();
  bool news = !shipped_.empty();
  for (const auto& [id, seq] : std::exchange(shipped_, {})) {
    if (Liaison* liaison = find(id)) liaison->handle_sent(now, seq);
  }
  for (auto& [id, liaison] : liaisons_) news |= liaison->poll(now);
  if (news || !outbox_.empty()) return true;
  return std::ranges::any_of(liaisons_, [](auto& entry) { return entry.second->lend_a_hand(); });
}

void Engine::exchange(Duration timeout, Spinner& spinner) {
  flush_outbox();
  const net::Transport::Activity activity = transport_->poll(*this, timeout);
  if (activity.woken) around_.self.drain_doorbell();
  if (activity.progressed) spinner.note_progress();
}

Duration Engine::time_to_sleep(Time now) const {
  Time wake = now + kLongestSleep;
  for (const auto& [id, liaison] : liaisons_) wake = std::min(wake, liaison->poll_timeout());
  return std::max(wake - now, 0ns);
}

void Engine::obey_commands() {
  if (!commands_waiting_) return;
  std::unique_lock lock(mutex_);
  commands_waiting_ = false;
  const std::vector<Command> commands = std::exchange(commands_, {});
  lock.unlock();

  for (const auto& [id, group] : commands) {
    if (!group) {
      liaisons_.erase(id);
      continue;
    }
    const protocol::Participant::Options options{.algorithm = group->membership.algorithm,
                                                 .deadline = around_.settings.deadline,
                                                 .tuning = around_.tuning};
    const Liaison::Services services{outbox_, around_.watchdog, around_.paths, around_.crowding};
    Liaison& liaison = *(liaisons_[id] = std::make_unique<Liaison>(group, services, options));
    std::erase_if(strays_, [&, id = id](Stray& stray) {
      if (stray.id == id) liaison.handle_message(monotonic_now(), stray.from, stray.message);
      return stray.id == id;
    });
  }
}

Liaison* Engine::find(CommId id) {
  // A peer can learn that this process has made a communicator before this thread does.
  if (!liaisons_.contains(id)) obey_commands();
  const auto entry = liaisons_.find(id);
  return entry == liaisons_.end() ? nullptr : entry->second.get();
}

void Engine::flush_outbox() {
  while (std::optional<protocol::Parcel> parcel = outbox_.poll(true)) {
    head_.clear();
    WireWriter(head_).put(parcel->comm);
    encode(parcel->message, head_);
    net::Body body;
    if (parcel->message.payload) {
      const SharedBlock& block = SharedBlock::of(parcel->message.payload);
      body = {{block.data, block.bytes}, std::make_shared<Shipment>(*this, *parcel)};
    }
    transport_->send(parcel->to, lane_of(parcel->urgency), head_, std::move(body));
  }
}

net::Body Engine::place_body(JobRank /*from*/, ByteView head, uint64_t body_bytes) {
  const auto parsed = parse_head(head);
  // A communicator opens with a barrier, so a payload for an unknown one is for one that has
  // failed.
  Liaison* liaison = parsed ? find(parsed->first) : nullptr;
  if (!liaison) return {};
  const std::shared_ptr<SharedBlock> block = liaison->place(parsed->second, body_bytes);
  return {{block->data, block->bytes}, block};
}

void Engine::on_frame(JobRank from, ByteView head, net::Body body) {
  auto parsed = parse_head(head);
  if (!parsed) return;
  auto& [id, message] = *parsed;
  message.payload = std::static_pointer_cast<const SharedBlock>(body.owner);
  if (Liaison* liaison = find(id)) {
    liaison->handle_message(monotonic_now(), from, std::move(message));
  } else if (!message.payload) {
    if (strays_.size() == kMostStrays) strays_.pop_front();
    strays_.push_back({id, from, std::move(message)});
  }
}

void Engine::drain() {
  const Time limit = monotonic_now() + around_.settings.timeout / 4;
  around_.self.drain_doorbell();
  flush_outbox();
  while (!transport_->drained() && monotonic_now() < limit) transport_->poll(*this, 1ms);
}

}  // namespace lc::runtime
