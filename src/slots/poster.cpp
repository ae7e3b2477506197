#include "slots/poster.hpp"

#include <bit>

#include "base/check.hpp"

namespace lc::slots {

namespace {
// A peer whose link has failed is avoided for so many times the patience.
constexpr int kPatiencesAvoided = 8;
constexpr int kChecksPerPatience = 4;
constexpr auto kControl = static_cast<size_t>(script::Urgency::kControl);
}  // namespace

Poster::Poster(const Area& area, const Keys& keys, const protocol::Ledger& ledger, Wire& wire,
               Options options)
    : area_(area),
      keys_(keys),
      ledger_(ledger),
      wire_(wire),
      options_(std::move(options)),
      peers_(options_.node_count) {
  LC_CHECK(area.sets().size() <= UINT32_MAX);
}

Poster::Peer& Poster::peer(NodeId node) {
  LC_CHECK(node < peers_.size() && node != options_.node);
  if (!peers_[node]) {
    auto made = std::make_unique<Peer>();
    made->node = node;
    known_.push_back(made.get());
    peers_[node] = std::move(made);
  }
  return *peers_[node];
}

std::shared_ptr<const Poster::Chart> Poster::chart_of(CommId comm,
                                                      const protocol::Operation& operation,
                                                      script::Topic topic) {
  return charts_.get({operation, topic}, [&] { return Chart{keys_.tag_of(comm, operation)}; });
}

bool Poster::has_arrived(const Gist& gist) {
  return gist.seq + (gist.is_agreement() ? protocol::kWindow : 0) <= committed_ ||
         open_of(gist).seq > gist.seq;
}

Parcel Poster::parcel_of(const Letter& letter) {
  const Call& call = open_of(letter.gist).call;
  return {letter.gist.head_in(call.comm, call.operation), letter.place, letter.send};
}

bool Poster::has_work() const {
  return !early_.empty() || std::ranges::any_of(known_, &Peer::queued) ||
         std::ranges::any_of(area_.rings(), &OrderRing::front);
}

bool Poster::is_busy() const { return !written_[0].empty() || !written_[1].empty() || has_work(); }

bool Poster::take_turn(Time now) {
  now_ = now;
  const bool collected = collect_orders();
  follow_commits();
  if (now >= next_check_) check_peers();
  for (Peer* each : refused_) offer(*each);
  refused_.clear();
  const bool posted = std::exchange(may_post_, false) && post();
  meter_.end_turn(now, window_bytes_ >= options_.window.bytes, ledger_.link_health());
  const Time overdue = now - options_.patience;
  const bool had_pieces = repeat(written_[0], overdue);
  const bool had_agreements = repeat(written_[1], committed_at_ <= overdue ? overdue : Time::min());
  return collected || posted || had_pieces || had_agreements;
}

// ---- Orders ----

bool Poster::collect_orders() {
  bool any = false;
  for (OrderRing& ring : area_.rings()) {
    for (; const Order* order = ring.front(); ring.pop(), any = true) {
      Gist gist = order->gist;
      gist.from = options_.node;
      if (has_arrived(gist)) continue;
      if (Open& open = open_of(gist); open.seq != gist.seq) {
        const Call& call = order->call;
        open = {gist.seq, call, chart_of(call.comm, call.operation, gist.label.topic)};
      }
      for (const script::Send& send : std::span(order->sends).first(order->send_count))
        enqueue({gist, order->place, send});
    }
  }
  return any;
}

void Poster::follow_commits() {
  const Seq committed = ledger_.committed();
  if (committed == committed_) return;
  committed_ = committed;
  committed_at_ = now_;
  std::erase_if(early_, [&](const Letter& letter) {
    if (has_arrived(letter.gist)) return true;
    const bool is_due = open_of(letter.gist).call.set.follows <= committed;
    if (is_due) enqueue(letter);
    return is_due;
  });
}

void Poster::enqueue(const Letter& letter) {
  if (open_of(letter.gist).call.set.follows > committed_) return early_.push_back(letter);
  Peer& to = peer(letter.send.to);
  const auto urgency = static_cast<size_t>(letter.send.urgency);
  to.queues[urgency].push(letter);
  to.queued |= 1U << urgency;
  if (urgency <= kControl || to.writes < options_.window.writes_per_peer || now_ < to.avoided_until)
    offer(to);
}

// A peer without room stays out of the turns until this is called again.
void Poster::offer(Peer& to) {
  for (uint32_t wanted = to.queued & ~to.in_turns; wanted != 0; wanted &= wanted - 1) {
    const int urgency = std::countr_zero(wanted);
    turns_[urgency].push(&to);
    to.in_turns |= 1U << urgency;
    may_post_ = true;
  }
}

// ---- Writing ----

bool Poster::post() {
  bool any = false;
  for (size_t urgency = 0; urgency < turns_.size(); ++urgency) {
    for (Fifo<Peer*>& turns = turns_[urgency]; !turns.empty();) {
      if (urgency > kControl && window_bytes_ >= options_.window.bytes) return any;
      Peer& to = *turns.front();
      Fifo<Letter>& queue = to.queues[urgency];
      const Fate fate = post_one(to, queue.front());
      turns.drop_front();
      if (fate == Fate::kRefused) refused_.push_back(&to);
      if (fate == Fate::kGone) queue.drop_front(), any = true;
      if (queue.empty()) to.queued &= ~(1U << urgency);
      if (fate == Fate::kGone && !queue.empty()) {
        turns.push(&to);
      } else {
        to.in_turns &= ~(1U << urgency);
      }
    }
  }
  return any;
}

Poster::Fate Poster::post_one(Peer& to, const Letter& letter) {
  const Gist& gist = letter.gist;
  const auto send_reliably = [&] { return wire_.send_reliably(parcel_of(letter)), Fate::kGone; };
  if (has_arrived(gist)) return Fate::kGone;
  if (now_ < to.avoided_until) return send_reliably();
  if (letter.send.urgency > script::Urgency::kControl &&
      to.writes >= options_.window.writes_per_peer)
    return Fate::kNoRoom;

  const Open& open = open_of(gist);
  const Set set = open.call.set;
  LC_CHECK(open.seq == gist.seq && set.follows <= committed_);
  Lane& lane = lane_for(open, to.node, gist.label);
  uint32_t& filled = lane.filled[set.number % kLongSets];
  if (std::exchange(lane.seqs[set.number % kLongSets], gist.seq) != gist.seq) filled = 0;
  if (filled == lane.slots || gist.bytes + sizeof(Trailer) > lane.slot_bytes)
    return send_reliably();

  const Parcel parcel = parcel_of(letter);
  Trailer trailer{.gist = gist};
  if (is_veiled(parcel.head)) trailer.gist.digest ^= keys_.pad_of(gist);
  trailer.seal = keys_.seal_of(trailer.gist, open.chart->tag, to.node);
  const uint64_t end = area_.start_of(set) + lane.offset + uint64_t{filled + 1} * lane.slot_bytes;
  const Wire::Status status = wire_.write(parcel, trailer, end);
  if (status == Wire::Status::kNoLink) return send_reliably();
  to.waiting_since = std::min(to.waiting_since, now_);
  if (status == Wire::Status::kLater) return Fate::kRefused;

  ++filled, ++to.writes;
  const uint32_t piece_bytes = gist.is_agreement() ? 0 : gist.bytes;
  to.window_bytes += piece_bytes;
  window_bytes_ += piece_bytes;
  written_[gist.is_agreement()].push({letter, now_});
  return Fate::kGone;
}

// It has no slots if the peer has no such stream.
Poster::Lane& Poster::lane_for(const Open& open, NodeId to, script::Label label) {
  FlatMap<Lane>& lanes = open.chart->lanes;
  if (Lane* known = lanes.find(key_of(to, label.stage))) return *known;
  const protocol::Operation& operation = open.call.operation;
  if (open.call.set.is_long() && options_.ask_for_stream) {
    options_.ask_for_stream(to, operation, label.stage);
  } else {
    for (const Stream& stream : streams_of(options_.script_of(to, operation, label.topic),
                                           operation, area_.bytes_of(open.call.set))) {
      if (stream.has_sender(options_.node)) add_lane(*open.chart, to, stream);
    }
  }
  return lanes.find_or_add(key_of(to, label.stage));
}

// A lane that is known stays as it is: an operation may be filling it.
void Poster::add_lane(const Chart& chart, NodeId to, const Stream& stream) {
  if (Lane& lane = chart.lanes.find_or_add(key_of(to, stream.stage)); lane.slots == 0)
    lane = {static_cast<uint32_t>(stream.offset), stream.slot_bytes, stream.slots};
}

void Poster::learn_stream(NodeId to, CommId comm, const protocol::Operation& operation,
                          const Stream& stream) {
  add_lane(*chart_of(comm, operation, script::Topic::kPieces), to, stream);
}

void Poster::on_written(NodeId to, uint32_t bytes) {
  Peer& done = peer(to);
  LC_CHECK(done.writes > 0);
  const uint64_t freed_bytes = std::min<uint64_t>(bytes, done.window_bytes);
  done.window_bytes -= freed_bytes;
  window_bytes_ -= freed_bytes;
  meter_.note_written(freed_bytes);
  done.waiting_since = --done.writes > 0 ? now_ : kNever;
  offer(done);
  may_post_ = true;
}

// ---- When something goes wrong ----

void Poster::on_failed(NodeId to) {
  peer(to).has_failed = true;
  next_check_ = {};
}

// A peer that takes nothing must not hold the window against the others.
void Poster::check_peers() {
  next_check_ = now_ + options_.patience / kChecksPerPatience;
  for (Peer* each : known_) {
    const bool has_failed = std::exchange(each->has_failed, false);
    if (!has_failed && each->waiting_since > now_ - options_.patience) continue;
    each->avoided_until = now_ + (has_failed ? kPatiencesAvoided : 1) * options_.patience;
    if (each->writes == 0) each->waiting_since = kNever;
    window_bytes_ -= std::exchange(each->window_bytes, 0);
    offer(*each);
    may_post_ = true;
    for (Fifo<Written>& written : written_) {
      written.erase_if([&](const Written& write) {
        const bool is_its = write.letter.send.to == each->node;
        if (is_its && !has_arrived(write.letter.gist)) wire_.send_reliably(parcel_of(write.letter));
        return is_its;
      });
    }
  }
}

bool Poster::repeat(Fifo<Written>& written, Time written_by) {
  bool any = false;
  for (; !written.empty(); written.drop_front()) {
    const auto& [letter, when] = written.front();
    if (has_arrived(letter.gist)) continue;
    if (when > written_by) break;
    wire_.send_reliably(parcel_of(letter));
    any = true;
  }
  return any;
}

}  // namespace lc::slots
