#include "rig/replay/rank.hpp"

#include <set>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "rig/replay/link.hpp"
#include "runtime/scripts/slot_carrier.hpp"
#include "shm/piece_buffers.hpp"
#include "shm/short_buffers.hpp"

namespace lc::replay {

namespace {

using script::Action;

void require(bool holds, const char* what) {
  if (!holds) throw Error(LC_ERR_FAILED, what);
}

// It carries only notes, and answers for the peers at once. They know the card's address already.
struct OnlyNotes final : script::Carrier {
  using SlotCarrier = runtime::SlotCarrier;

  OnlyNotes(const runtime::Group& own, SlotCarrier& own_carrier)
      : group(own), carrier(own_carrier) {}

  void send(const script::Head& head, const script::Body& /*body*/,
            std::span<const script::Send> sends) override {
    require(SlotCarrier::is_note(head), "a message has gone as a frame");
    if (head.label.stage != SlotCarrier::kQuestion) return;
    const NodeId peer = sends.front().to;
    const script::Script script = SlotCarrier::script_of(
        group.layout(), group.agreement_radix, peer, head.operation, script::Topic::kPieces);
    const std::vector streams = slots::streams_of(script, head.operation, SlotCarrier::kSetBytes);
    carrier.receive_note(SlotCarrier::answer_to(head, peer, streams), {});
  }

  const runtime::Group& group;
  SlotCarrier& carrier;
};

class RankPlay {
 public:
  RankPlay(const Scene& scene, Stage& stage, uint32_t index)
      : scene_(scene), stage_(stage), index_(index), group_(scene.group_of(index)) {
    if (index > 0) return;
    link_.emplace(scene, stage);
    for (const NodeId peer : link_->peers()) carrier_.receive_note({.label = {.origin = peer}}, {});
    for (int hop = 0; hop < 2; ++hop) carrier_.post({}), link_->let_peers_answer();
  }

  // Writing the input empties this core's caches, as a program's work would.
  void play(uint32_t step) {
    const Bytes& input = scene_.inputs[index_];
    copy_bytes(input, memory_.at(input_address(), input.size()).data());
    ++stage_.ranks_ready;
    while (stage_.step.load() != step) relax();
    if (step > 1) enter(Scene::scalar_seq(step), scene_.scalar, nullptr);
    enter(Scene::vector_seq(step), scene_.agreement, &scene_.pieces);
    if (link_) return post(step), check(step);
    while (memory_.ledger().committed() < Scene::vector_seq(step)) play_row();
  }

 private:
  shm::Address input_address() const {
    return {shm::Address::kHeap, index_, shm::LocalProcess::kHeapStartBytes};
  }

  // ---- Entering is not timed. It stands in for InputStager and CommPlayer. ----

  void enter(Seq seq, const Part& agreement, const Part* pieces) {
    const protocol::Operation& operation = agreement.operation;
    const uint32_t ticket = memory_.slot(seq).tickets.fetch_add(1) % memory_.local_ranks();
    if (ticket == 0 && pieces != nullptr) open(seq, *pieces);
    shm::Entry& entry = memory_.entry(seq, ticket);
    entry.operation = operation;
    entry.local_index = index_;
    entry.input = pieces != nullptr ? input_address() : memory_.control_address(&entry.small_input);
    entry.given = operation.elements();
    entry.entered = monotonic_now();
    entry.ready_pieces = operation.piece_count();
    entry.giver.reset(index_, entry.entered, {}, operation.piece_count());
    entry.seq = seq;
    while (!memory_.is_open(seq)) relax();

    script::Play play{.comm = Scene::kComm, .seq = seq, .operation = operation};
    if (pieces != nullptr) {
      play.script = pieces->script;
      play.board = memory_.board_of_pieces(seq, play.script->rows().size());
      play.buffers = &pieces_.emplace(memory_, group_.info, play, sums_, piece_rooms_);
      join(play);
    }
    play.buffers = &shorts_[seq % shorts_.size()].emplace(
        memory_, group_.info, seq, operation, pieces ? &play : nullptr, sums_, short_rooms_);
    play.script = agreement.script;
    play.board = memory_.board_of_agreement(seq);
    join(play);
  }

  void open(Seq seq, const Part& pieces) {
    const Seq over = memory_.ledger().committed();
    const auto lend_board = [&](size_t lines) {
      const uint64_t bytes = lines * sizeof(script::Board::Line);
      return memory_.board_pool().lend(memory_.file(), bytes, seq, over).address;
    };
    const uint32_t count = pieces.operation.piece_count();
    shm::Slot& slot = memory_.slot(seq);
    slot.board = lend_board(pieces.script->rows().size());
    slot.presums = lend_board(script::Presums::board_lines(memory_.local_ranks(), count));
    slot.stored.reset(count);
    slot.result = memory_.lend_result(pieces.operation.bytes(), seq, over, 0).address;
  }

  void join(script::Play& play) {
    carrier_.join(play);
    player_.join(play);
  }

  // ---- What is timed ----

  // A presum's own time is charged to the row that it serves.
  void play_row() {
    meter_.begin();
    const std::optional<Action> action = carrier_.play(player_, script::Player::Reach::kAllQueues);
    const bool has_presummed = !action && pieces_->make_any_presum(monotonic_now());
    const double ns = meter_.end();
    if (has_presummed) return meter_.add(Job::kReduce, ns, 0);
    meter_.add(action ? job_of(*action) : Job::kIdleLook, ns);
  }

  Job job_of(Action action) const {
    const uint64_t bytes = meter_.pass_bytes();
    if (action == Action::kTake) {
      return bytes == 0                            ? Job::kTakeControl
             : bytes == scene_.options.piece_bytes ? Job::kTakeResult
                                                   : Job::kTakeAddend;
    }
    if (!script::Row{.action = action}.reduces()) return Job::kForward;
    return bytes > 0 || action == Action::kFold ? Job::kReduce : Job::kReduceControl;
  }

  // A turn's time is shared among its writes and completions. One that only took orders is charged
  // to the next.
  void post(uint32_t step) {
    const size_t due = expected_writes(step).size();
    link_->sent.clear();
    double ns = 0;
    while (link_->sent.size() < due || !link_->is_idle() ||
           memory_.ledger().committed() < Scene::vector_seq(step)) {
      meter_.begin();
      const Time now = monotonic_now();
      link_->set_time(now);
      if (!carrier_.post(now)) continue;
      ns += meter_.end();
      if (link_->events.empty()) continue;
      for (const auto& [job, is_write] : link_->events)
        meter_.add(job, ns / link_->events.size(), is_write);
      link_->events.clear();
      ns = 0;
    }
  }

  // ---- Checking ----

  using Write = std::tuple<Seq, script::Label, NodeId>;

  std::multiset<Write> expected_writes(uint32_t step) const {
    std::multiset<Write> writes;
    for (const Part* part : {&scene_.scalar, &scene_.pieces, &scene_.agreement}) {
      const Seq seq = part == &scene_.scalar ? Scene::scalar_seq(step) : Scene::vector_seq(step);
      if (seq == 0) continue;
      for (const script::Row& row : part->script->rows()) {
        for (const NodeId to : receivers_of(row)) writes.emplace(seq, row.label, to);
      }
    }
    return writes;
  }

  void check(uint32_t step) {
    const Part& pieces = scene_.pieces;
    std::map<script::Label, const Bytes*> outcomes;
    for (size_t id = 0; const script::Row& row : pieces.script->rows()) {
      const Bytes& outcome = pieces.outcomes[id++];
      if (row.is_spare()) continue;
      if (!row.sends.empty()) outcomes[row.label] = &outcome;
      if (!row.yields_result()) continue;
      const shm::Address place = memory_.slot(Scene::vector_seq(step)).result +
                                 shm::offset_of_piece(pieces.operation, row.label.piece);
      require(std::ranges::equal(memory_.at(place, outcome.size()), outcome), "a result is wrong");
    }
    std::multiset<Write> writes;
    for (const auto& [to, gist, body] : link_->sent) {
      writes.emplace(gist.seq, gist.label, to);
      if (gist.is_agreement()) continue;
      require(digest_of(memory_.body_key(), body) == gist.digest, "a digest is wrong");
      require(rounded(pieces.operation, gist.form, body) ==
                  rounded(pieces.operation, gist.form, *outcomes.at(gist.label)),
              "a wrong sum has been sent");
    }
    require(writes == expected_writes(step), "the node has not sent what its scripts say");
    require(step == 1 || std::ranges::equal(memory_.ledger().result(Scene::scalar_seq(step)),
                                            std::as_bytes(std::span(&Scene::kScalarResult, 1))),
            "the scalar is wrong");
  }

  const Scene& scene_;
  Stage& stage_;
  uint32_t index_;
  Meter& meter_ = meter();
  runtime::Group group_;
  shm::CommMemory& memory_ = *group_.memory;
  std::optional<Link> link_;
  runtime::SlotFabric fabric_{.job_key = Scene::kJobKey,
                              .patience = std::chrono::hours(1),
                              .open_card = [this] { return link_->open_card(); }};
  OnlyNotes frames_{group_, carrier_};
  shm::PathLog paths_{{}, 0};
  runtime::SlotCarrier carrier_{group_, fabric_, frames_, paths_};
  shm::RowSums sums_{memory_, group_.info};
  shm::Rooms short_rooms_{memory_, shm::kPageBytes};
  shm::Rooms piece_rooms_{memory_, shm::Rooms::kPieceBlockBytes};
  std::optional<shm::PieceBuffers> pieces_;
  std::array<std::optional<shm::ShortBuffers>, script::kAgreementsKept> shorts_;
  script::Player player_{memory_.ledger(), script::queue_of_rank(index_)};
};

}  // namespace

void play_rank(const Scene& scene, Stage& stage, uint32_t local_index, Tally& tally) {
  const auto rank = std::make_unique<RankPlay>(scene, stage, local_index);
  for (uint32_t step = 1; step <= scene.options.steps; ++step) {
    if (step > scene.options.warm_up_steps) meter().tally = &tally;
    rank->play(step);
  }
}

}  // namespace lc::replay
