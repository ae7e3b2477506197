#include "recovery/sim/node_players.hpp"

#include "base/check.hpp"
#include "recovery/sim/world.hpp"
#include "script/agreement_script.hpp"
#include "script/exchange_script.hpp"
#include "script/grid_script.hpp"

namespace lc::faultsim {

using script::Action;
using script::Outcome;
using script::Player;
using script::Row;
using script::RowId;
using script::Topic;

namespace {
constexpr Duration kResendAfter = 20ms;
}

// An outcome's place is the number of its row. Inputs are read only when a row is made.
class NodePlayers::Buffers final : public script::Buffers {
 public:
  Buffers(NodePlayers& node, Rank rank, const OpenOperation& open, Topic topic)
      : node_(node),
        rank_(rank),
        open_(open),
        rooms_(node.stages_.at({open.seq(), topic}).rooms),
        is_halo_(node.world_.is_halo(open.seq())),
        is_empty_(topic == Topic::kAgreement && (is_halo_ || open.operation().is_bulk())) {}

  bool has_inputs(const Row& row) override {
    if (row.label.topic == Topic::kExchange) return true;
    if (is_halo_ && open_.entries().size() < open_.local_ranks()) return false;
    if (is_empty_) {
      const Stage& pieces =
          node_.stages_.at({open_.seq(), is_halo_ ? Topic::kExchange : Topic::kPieces});
      return pieces.board.is_done(pieces.script->last_row());
    }
    return open_.entries().size() == open_.local_ranks() &&
           open_.ready_in_all() > open_.order().position_of(row.label.piece);
  }

  bool lags() override { return open_.entries().size() < open_.local_ranks(); }

  std::optional<Outcome> reduce(RowId id, const Row& row,
                                std::span<const Outcome> addends) override {
    point();
    if (is_empty_) return Outcome{{}, id};
    if (is_halo_) {
      if (row.sends.front().to == node_.world_.layout->node_of(node_.last_rank(1)))
        rooms_[id] = node_.world_.history.right_results[open_.seq() - 1];
      return Outcome{{static_cast<uint32_t>(rooms_[id].size())}, id};
    }
    std::vector<sum::Operand> operands;
    for (const Outcome& addend : addends)
      operands.push_back({addend.content.form, bytes_of(addend)});
    for (uint32_t ticket = 0; row.reads_inputs() && ticket < open_.local_ranks(); ++ticket)
      operands.push_back({sum::Form::kRaw, open_.input(ticket, row.label.piece)});
    const sum::Form form = row.yields_result() ? sum::Form::kRaw : sum::Form::kPartial;
    rooms_[id] = open_.sums(sum::Truncation::kNever).combine(row.label.piece, operands, form);
    return Outcome{{static_cast<uint32_t>(rooms_[id].size()), form}, id};
  }

  std::optional<uint64_t> place_for(RowId id, const Row& /*row*/,
                                    const script::Content& content) override {
    rooms_[id].resize(content.bytes);
    return id;
  }
  std::span<std::byte> bytes_of(const Outcome& outcome) override {
    return std::span(rooms_[outcome.place]).first(outcome.content.bytes);
  }

  void keep(const Row& row, const Outcome& outcome) override {
    point();
    if (row.label.topic != Topic::kPieces) return;
    LC_CHECK(open_.seq() > node_.world_.memories[node_.self_].ledger().committed());
    node_.ranks_.results().store(open_.seq(), open_.operation(), row.label.piece,
                                 protocol::payload_at(bytes_of(outcome)));
    node_.world_.nudge_ranks(node_.self_);
  }
  std::optional<ByteView> decide(const Row& /*row*/, const Outcome& outcome) override {
    point();
    return bytes_of(outcome);
  }

 private:
  void point() { node_.world_.scheduler.point(rank_); }

  NodePlayers& node_;
  Rank rank_;
  const OpenOperation& open_;
  std::vector<Bytes>& rooms_;
  bool is_halo_;
  bool is_empty_;
};

// One process's part. It plays for as long as its rank is a member, as the library's engine thread
// does for a rank that computes. It never wakes just in case.
class NodePlayers::Seat final : script::Carrier {
 public:
  Seat(NodePlayers& node, Rank rank)
      : node_(node),
        world_(node.world_),
        dice_(node.dice_),
        rank_(rank),
        ledger_(world_.memories[node.self_].ledger()),
        helps_others_(dice_.percent(50)),
        player_(ledger_, script::queue_of_rank(world_.layout->local_index(rank))) {}

  void join(const OpenOperation& open, Topic topic) {
    const Stage& stage = node_.stages_.at({open.seq(), topic});
    Buffers& buffers = buffers_.emplace_back(node_, rank_, open, topic);
    player_.join({kComm, open.seq(), open.operation(), stage.script, stage.board, &buffers, this});
  }

  void take(const Message& message) {
    inbox_.push_back(message);
    rouse();
  }

  void rouse() {
    if (!std::exchange(awake_, true)) soon([this] { take_turn(); });
  }

 private:
  // Sends nothing by the quick way.
  struct Reliably final : script::Carrier {
    explicit Reliably(Seat& its_seat) : seat(its_seat) {}
    void send(const script::Head& head, const script::Body& body,
              std::span<const script::Send> sends) override {
      for (const script::Send& each : sends) seat.send_frame(each.to, head, body.bytes);
    }

    Seat& seat;
  };

  void soon(Scheduler::Action action) {
    world_.scheduler.at(world_.scheduler.now() + dice_.up_to(5us), rank_,
                        [this, action = std::move(action)] {
                          if (world_.processes[rank_].is_member())
                            action();
                          else
                            awake_ = false;
                        });
  }

  void take_turn() {
    if (!(dice_.percent(50) ? receive() || play() : play() || receive())) awake_ = false;
  }

  bool play() {
    const std::optional<Player::Claim> claim =
        player_.claim(helps_others_ ? Player::Reach::kAllQueues : Player::Reach::kOwnQueues);
    if (!claim) return false;
    soon([this, claim = *claim] {
      const std::optional<Outcome> outcome = player_.make(claim);
      soon([=, this] { outcome ? finish(claim, *outcome) : take_turn(); });
    });
    return true;
  }

  bool receive() {
    using Answer = Player::Admission::Answer;
    for (auto message = inbox_.begin(); message != inbox_.end();) {
      const Player::Admission admission = player_.admit(message->head);
      LC_CHECK(admission.answer != Answer::kMalformed && admission.answer != Answer::kOtherCall);
      if (admission.answer == Answer::kWanted) {
        soon([=, this, body = message->body] { read_body(admission, body); });
        return true;
      }
      message = admission.answer == Answer::kLater ? message + 1 : inbox_.erase(message);
    }
    return false;
  }

  // The message stays in the inbox, so that it stands for the copy that follows a damaged one.
  void read_body(const Player::Admission& admission, ByteView body) {
    const bool is_damaged = dice_.percent(3);
    copy_bytes(body, admission.room.data());
    if (is_damaged) std::ranges::fill(admission.room, std::byte{0xee});
    world_.scheduler.point(rank_);
    if (!is_damaged && admission.claim.row().label.topic == Topic::kExchange) {
      for (size_t index = 0; index < admission.room.size(); ++index)
        node_.ranks_.results().store_byte(admission.claim.play().seq, index, admission.room[index]);
    }
    if (!is_damaged) return finish(admission.claim, admission.outcome);
    player_.release(admission.claim);
    node_.rouse();
    take_turn();
  }

  void finish(const Player::Claim& claim, const Outcome& outcome) {
    world_.scheduler.point(rank_);
    if (world_.scheduler.over()) return;
    finishing_ = &claim.play();
    const Action action = claim.row().action;
    const Seq seq = claim.play().seq;
    player_.finish(claim, outcome);
    world_.history.stepped_out |= action == Action::kNotice;
    if (action == Action::kCommit && ledger_.committed() >= seq) {
      world_.history.played = true;
      node_.ranks_.note_commit(seq);
    }
    if (action == Action::kReport || action == Action::kVote || action == Action::kCommit)
      node_.wake_engine_();
    node_.rouse();
    take_turn();
  }

  // The row is done by now, which the node's other players see even if this one stops here.
  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override {
    node_.rouse();
    node_.wake_engine_();
    for (const script::Send& each : sends) {
      world_.scheduler.point(rank_);
      if (head.label.topic != Topic::kPieces && dice_.percent(5)) {
        send_again_later(*finishing_);
        continue;
      }
      for (int copies = dice_.percent(10) ? 2 : 1; copies > 0; --copies)
        send_frame(each.to, head, body.bytes);
    }
  }

  void send_again_later(const script::Play& play) {
    world_.history.sent_again = true;
    world_.scheduler.at(world_.scheduler.now() + kResendAfter, rank_, [this, play] {
      Reliably carrier(*this);
      if (world_.processes[rank_].is_member()) script::send_again(play, carrier);
    });
  }

  void send_frame(NodeId to, const script::Head& head, ByteView body) {
    world_.network.send_frame(
        node_.self_, to, world_.scheduler.now() + dice_.between(1us, 40us),
        [&peer = world_.nodes[to].players(), message = Message{head, {body.begin(), body.end()}}] {
          peer.deliver(message);
        });
  }

  NodePlayers& node_;
  World& world_;
  Dice& dice_;
  Rank rank_;
  protocol::Ledger& ledger_;
  bool helps_others_;
  Player player_;
  std::deque<Buffers> buffers_;
  std::vector<Message> inbox_;
  const script::Play* finishing_ = nullptr;
  bool awake_ = false;  // A turn, or the rest of a row, is to come.
};

NodePlayers::NodePlayers(World& world, NodeId self, NodeRanks& ranks, Scheduler::Action wake_engine)
    : world_(world),
      self_(self),
      ranks_(ranks),
      wake_engine_(std::move(wake_engine)),
      dice_(mix(world.scenario.seed, 20, self)) {
  prepare_stages();
  if (stages_.empty()) return;
  for (const Rank rank : world.layout->ranks_on(self))
    seats_.push_back(std::make_unique<Seat>(*this, rank));
}

NodePlayers::~NodePlayers() = default;

Rank NodePlayers::last_rank(uint32_t offset) const {
  return world_.layout->ranks_on((self_ + offset) % world_.layout->node_count()).back();
}

void NodePlayers::prepare_stages() {
  std::map<Topic, size_t> most_rows;
  const auto add = [&](Seq seq, script::Script built) {
    const Topic topic = built.topic();
    const size_t rows = built.rows().size();
    most_rows[topic] = std::max(most_rows[topic], rows);
    stages_[{seq, topic}] = {
        std::make_shared<const script::Script>(std::move(built)), {}, std::vector<Bytes>(rows)};
  };
  for (Seq seq = 1; seq <= world_.scenario.calls.size(); ++seq) {
    if (!world_.is_scripted(seq)) continue;
    const protocol::Operation& operation = world_.operation(seq);
    if (operation.is_bulk()) add(seq, script::grid_script(*world_.layout, self_, operation));
    if (world_.is_halo(seq)) {
      std::vector<Rank> peers{last_rank(1), last_rank(world_.layout->node_count() - 1)};
      if (peers.front() == peers.back()) peers.pop_back();
      add(seq, script::exchange_script(*world_.layout, last_rank(), peers));
    }
    add(seq, script::agreement_script(*world_.layout, self_, operation.plan));
  }
  for (auto& [key, stage] : stages_) {
    const auto [seq, topic] = key;
    const size_t kept = topic == Topic::kAgreement ? script::kAgreementsKept : protocol::kWindow;
    stage.board = {boards_.try_emplace({topic, seq % kept}, most_rows[topic]).first->second, seq};
  }
}

void NodePlayers::join(Rank rank, const OpenOperation& open) {
  LC_CHECK(open.seq() <= world_.memories[self_].ledger().committed() + protocol::kWindow);
  Seat& seat = *seats_[world_.layout->local_index(rank)];
  if (open.operation().is_bulk()) seat.join(open, Topic::kPieces);
  if (world_.is_halo(open.seq()) && rank == last_rank()) seat.join(open, Topic::kExchange);
  seat.join(open, Topic::kAgreement);
}

void NodePlayers::rouse() {
  for (const std::unique_ptr<Seat>& seat : seats_) seat->rouse();
}

void NodePlayers::notice_ledger() {
  const protocol::Ledger& ledger = world_.memories[self_].ledger();
  const Seq moves = ledger.promises().acked + ledger.promises().voted + ledger.committed();
  if (std::exchange(ledger_moves_, moves) != moves) rouse();
}

void NodePlayers::deliver(const Message& message) {
  const script::Head& head = message.head;
  seats_[is_parcel(head) ? script::receiver_of(head.label) : dice_.below(seats_.size())]->take(
      message);
}

}  // namespace lc::faultsim
