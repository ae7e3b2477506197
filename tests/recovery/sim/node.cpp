#include "recovery/sim/node.hpp"

#include <utility>

#include "base/check.hpp"
#include "engine/turn.hpp"
#include "recovery/sim/world.hpp"

namespace lc::faultsim {

namespace {

using protocol::Envelope;
using protocol::Pacer;

// Of what finds that the engine's rank has not joined yet.
constexpr Duration kRetry = 10ms;

// Nodes may differ in this. The vectors are so short that only a tiny window holds them up.
Pacer draw_pacer(Dice& dice) {
  using Mode = protocol::Pacing::Mode;
  const Mode mode = dice.one_of({Mode::kAuto, Mode::kAuto, Mode::kStatic, Mode::kOff});
  const auto backlog =
      dice.one_of({Pacer::Backlog::kUntilLeft, Pacer::Backlog::kUntilAcknowledged});
  return Pacer({mode, /*window_bytes=*/512}, backlog);
}

}  // namespace

Node::Node(World& world, NodeId self)
    : world_(world),
      self_(self),
      leader_(address_of(self)),
      dice_(mix(world.scenario.seed, 10, self)),
      ranks_(world, self, dice_, [this] { wake_at(now() + dice_.between(1us, 20us)); }),
      pacer_(draw_pacer(dice_)),
      engine_(
          {kComm, *world.layout, self, static_cast<uint32_t>(world.layout->ranks_on(self).size()),
           world.memories[self].ledger(), stripes_, ranks_.tasks(), pacer_, tally_, ranks_, ranks_,
           *this},
          {.patience = world.scenario.patience}) {}

Time Node::now() const { return world_.scheduler.now(); }

bool Node::has_joined() const { return world_.history.programs[leader_].joined_at != kNever; }

JobRank Node::address_of(NodeId node) const { return world_.layout->ranks_on(node).front(); }

void Node::wake_at(Time when) {
  if (when >= wakes_at_) return;
  wakes_at_ = when;
  world_.scheduler.at(when, leader_, [this, when] {
    if (wakes_at_ == when) take_turn();
  });
}

// The engine stops for good when its rank leaves, whatever it has not yet passed on. Unlike the
// runtime's, it never wakes just in case, so work that it overlooks hangs the job.
void Node::take_turn() {
  wakes_at_ = kNever;
  if (!has_joined()) return wake_at(now() + kRetry);
  if (!world_.processes[leader_].is_member()) return;
  engine::Turn turn;
  while (!turn.over()) turn.take_step(*this);
  LC_CHECK(!ranks_.lack_a_wake_up());
  ranks_.players().notice_ledger();
  wake_at(turn.progressed() ? now() + dice_.up_to(5us)
                            : std::min(engine_.poll_timeout(), pacer_.poll_timeout()));
}

bool Node::poll_engines() {
  const std::vector<Release> releases = std::exchange(releases_, {});
  for (const Release& release : releases) {
    backlog_bytes_ -= release.bytes;
    pacer_.handle_released(release.to, release.departure);
    engine_.handle_sent(now(), release.seq);
  }
  const bool progressed = engine_.poll(now()) || !releases.empty();
  if (progressed) decline_at_random();
  return progressed;
}

// Once for each operation at most: a lease is an event for those that hear of it.
void Node::decline_at_random() {
  const Seq oldest = engine_.over() + 1;
  if (oldest <= declined_in_ || !dice_.percent(world_.scenario.decline_percent)) return;
  declined_in_ = oldest;
  engine_.decline_share(oldest, dice_.between(1, 3));
}

bool Node::send_envelopes() {
  bool any = false;
  while (const std::optional<Envelope> envelope = pacer_.poll(now(), backlog_bytes_)) {
    stop_at_every_other_point();
    send(*envelope);
    any = true;
  }
  world_.history.paced |= pacer_.has_envelopes();
  return any;
}

// A socket copies a payload at once, and a card reads it only as the link lets it through.
void Node::send(const Envelope& envelope) {
  const NodeId to = world_.layout->node_of(envelope.to);
  const Time arrival = now() + dice_.between(1us, 40us);
  Frame frame{self_, {}, envelope.message.payload};
  encode(envelope, frame.head);
  if (frame.body) {
    if (dice_.percent(50)) frame.body = copy_of(frame.body);
    backlog_bytes_ += frame.body->bytes;
    const Release release{envelope.message.seq, envelope.to, pacer_.departure_of(envelope.stamp),
                          frame.body->bytes};
    world_.scheduler.at(arrival, [this, release] {
      releases_.push_back(release);
      wake_at(now());
    });
  }
  const auto arrive = [&peer = world_.nodes[to], frame = std::move(frame)] {
    peer.put_in_inbox(frame);
  };
  if (envelope.urgency != protocol::Urgency::kExpress)
    return world_.network.send_frame(self_, to, arrival, arrive);
  if (!world_.network.is_cut(self_, to) && dice_.percent(50)) world_.scheduler.at(arrival, arrive);
}

void Node::put_in_inbox(const Frame& frame) {
  if (!has_joined())
    return world_.scheduler.at(now() + kRetry, leader_, [this, frame] { put_in_inbox(frame); });
  inbox_.push_back({frame.from, frame.head, frame.body ? copy_of(frame.body) : nullptr});
  wake_at(now());
}

bool Node::receive(bool /*idle*/) {
  const Time start = now();
  const std::vector<Frame> frames = std::exchange(inbox_, {});
  for (const Frame& frame : frames) handle_frame(frame);
  pacer_.handle_caught_up(start);
  return !frames.empty();
}

void Node::handle_frame(const Frame& frame) {
  Envelope envelope{};
  protocol::MessageParts parts;
  LC_CHECK(decode(frame.head, envelope, parts));
  pacer_.handle_arrival(now(), address_of(frame.from), envelope.stamp,
                        frame.body ? frame.body->bytes : 0);
  if (!envelope.stamp.has_message()) return;
  envelope.message.payload = frame.body;
  ranks_.results().note_received(envelope.message);
  engine_.handle_message(now(), frame.from, std::move(envelope.message));
  decline_at_random();
}

void Node::note_sent(NodeId to, const protocol::Message& message) {
  LC_CHECK(to != self_);
  stop_at_every_other_point();
  world_.history.declined |= std::holds_alternative<protocol::Lease>(message.topic);
  world_.history.refetched |= std::holds_alternative<protocol::Refetch>(message.topic);
  const auto* standing = std::get_if<protocol::Standing>(&message.topic);
  world_.history.claimed |= standing && standing->word == protocol::Standing::Word::kClaim;
}

// A message passes two, inside the protocol's step and as it leaves. If both always counted, a
// fault that waits for some points would reach only half as far into a run of messages.
void Node::stop_at_every_other_point() {
  if (dice_.percent(50)) world_.scheduler.point(leader_);
}

// All ranks make the same calls.
void Node::complain(protocol::Complaint /*complaint*/) { LC_CHECK(false); }

}  // namespace lc::faultsim
