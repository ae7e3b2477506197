#include "protocol/schedule/grid_schedule.hpp"

#include <utility>

namespace lc::protocol {

namespace {
// If a smaller part of the row is ahead, the lateness is general. The few early nodes would get the
// work of many, and their lead is spent before the results come.
constexpr double kLeastLeaders = 0.75;
}  // namespace

GridSchedule::GridSchedule(OpContext& context, bool adaptive)
    : grid_(context.layout().node_count(), context.operation().plan),
      context_(context),
      row_(grid_.row_of(self())),
      row_nodes_(grid_.hierarchy().nodes(row_)),
      adaptive_(adaptive),
      takes_claims_(adaptive && Candidacy::is_possible(context)),
      shares_(grid_, context.operation()),
      last_owned_(row_nodes_.size(), kMaxPieces),
      progress_(ranks_by_position(), position(self()), count_own_pieces()),
      meter_(row_nodes_.size()),
      sums_(ranks_by_level()),
      routes_(grid_, context.layout(), context.operation(), row_) {
  const Operation& operation = context.operation();
  for (uint32_t piece = 0; piece < operation.piece_count(); ++piece) {
    const bool handled = context.pieces().contains(piece);
    result_wanted_[piece] = handled && operation.sinks(piece, context.layout()).contains(self());
    if (handled) last_owned_[piece % row_nodes_.size()] = piece;
  }
  results_wanted_ = result_wanted_.count();
  leaders_.reserve(row_nodes_.size());
  if (takes_claims_) {
    held_.reserve(operation.piece_count());
    roots_.reserve(operation.piece_count());
  }
  restart();
}

void GridSchedule::restart() {
  shares_.restart();
  progress_.restart();
  meter_.restart(context_.seq());
  sums_.restart();
  result_awaited_ = result_wanted_;
  results_missing_ = results_wanted_;
  leaders_.clear();
  knows_leaders_ = sends_ahead_ = measures_pace_ = false;
  if (takes_claims_) candidacy_ = {};
  held_.clear();
  if (is_straggler()) become_straggler();
}

uint32_t GridSchedule::count_own_pieces() const {
  const uint32_t end = context_.operation().piece_count();
  uint32_t count = 0;
  for (uint32_t piece = position(self()); piece < end; piece += row_nodes_.size())
    count += context_.pieces().contains(piece);
  return count;
}

uint32_t GridSchedule::ranks_in(NodeRange nodes) const {
  const Layout& layout = context_.layout();
  const std::optional<NodeId> straggler = shares_.straggler();
  const bool among_them = straggler && nodes.contains(*straggler);
  return layout.ranks_in(nodes) - (among_them ? layout.ranks_on(*straggler).size() : 0);
}

std::vector<uint32_t> GridSchedule::ranks_by_position() const {
  std::vector<uint32_t> ranks;
  ranks.reserve(row_nodes_.size());
  for (NodeId node = row_nodes_.first; node < row_nodes_.end; ++node)
    ranks.push_back(ranks_on(node));
  return ranks;
}

std::vector<uint32_t> GridSchedule::ranks_by_level() const {
  const Hierarchy& hierarchy = grid_.hierarchy();
  std::vector<uint32_t> ranks;
  for (NodeGroup group = row_; group != hierarchy.top(); group = hierarchy.parent(group))
    ranks.push_back(ranks_in(hierarchy.nodes(group)));
  return ranks;
}

void GridSchedule::handle_message(NodeId from, Message&& message) {
  if (const auto* contribution = std::get_if<Contribution>(&message.topic)) {
    handle_contribution(from, contribution->piece,
                        addend_of(*contribution, std::move(message.payload)));
  } else if (const auto* result = std::get_if<Result>(&message.topic)) {
    handle_result(from, *result, message.payload);
  } else if (const auto* timing = std::get_if<Timing>(&message.topic)) {
    if (row_nodes_.contains(from)) meter_.note_timing(position(from), *timing);
  } else if (const auto* standing = std::get_if<Standing>(&message.topic)) {
    handle_standing(from, *standing);
  }
}

Pace GridSchedule::pace() {
  if (is_straggler()) return {.late = shares_.has_claim()};
  // A node that has sent sums ahead had less to do than the others.
  Pace pace = sends_ahead_ ? Pace{} : meter_.pace();
  pace.declined = shares_.has_declined(self());
  pace.others_declined = shares_.declined_in(row_nodes_) - pace.declined;
  pace.late = !leaders().empty();
  return pace;
}

// ---- On the way up ----

void GridSchedule::handle_local(uint32_t piece, Addend addend) {
  if (is_straggler()) return add_as_straggler(piece, std::move(addend));
  progress_.note_start();
  meter_.note_contribution(now());
  contribute_own(piece, std::move(addend));
}

bool GridSchedule::wants_ahead() const {
  // Few enough that the late rank's own pieces never queue behind them for long. A card counts
  // a payload until it has been acknowledged, and with fewer the link would wait for that.
  constexpr uint32_t kMostUnsent = 8;
  return is_straggler() || (adaptive_ && progress_.is_behind() && !candidacy_.is_undecided() &&
                            context_.unsent() < kMostUnsent);
}

void GridSchedule::handle_ahead(uint32_t piece, Addend addend) {
  if (is_straggler()) {
    addend.direct_ranks = 1;  // So that the others' sum is added before the last rank comes.
    return add_as_straggler(piece, std::move(addend));
  }
  sends_ahead_ = true;
  contribute_own(piece, std::move(addend));
}

void GridSchedule::contribute_own(uint32_t piece, Addend addend) {
  const NodeId owner = acting_row_owner(piece);
  if (owner == self()) return add(self(), piece, std::move(addend));
  if (takes_claims_) {
    if (candidacy_.holds_for(owner)) return held_.push_back({piece, std::move(addend)});
    candidacy_.note_addend(owner, piece);
  }
  context_.contribute(owner, Urgency::kContribution, piece, std::move(addend));
}

void GridSchedule::handle_contribution(NodeId from, uint32_t piece, Addend addend) {
  if (is_sum_of_others(addend)) {
    roots_[piece] = from;
    return add_as_straggler(piece, std::move(addend));
  }
  const NodeId summer = summer_of_received(piece);
  if (summer == self()) return add(from, piece, std::move(addend));
  note_progress(from, piece, addend);
  context_.contribute(summer, Urgency::kUpward, piece, std::move(addend));
}

// The sender knew that all before this node in the order of succession have declined.
NodeId GridSchedule::summer_of_received(uint32_t piece) const {
  return shares_.has_declined(self(), piece) ? shares_.successor(self(), piece) : self();
}

void GridSchedule::add(NodeId from, uint32_t piece, Addend addend) {
  if (is_straggler()) return add_as_straggler(piece, std::move(addend));
  if (takes_claims_) candidacy_.note_addend(self(), piece);
  note_progress(from, piece, addend);
  if (sums_.is_taken(piece)) {
    if (routes_.of(piece).at_root) return context_.report_fault(from, "a result got an addend");
    relay(piece, std::move(addend));
  } else {
    if (!sums_.add(piece, goal_of(piece), std::move(addend)))
      context_.report_fault(from, "a sum got an addend too many");
    pass_on_if_complete(piece);
  }
  excuse_late_ranks();
}

PieceSums::Goal GridSchedule::goal_of(uint32_t piece) {
  const Routes::Route& route = routes_.of(piece);
  if (shares_.straggler()) return {ranks_in(route.sources), /*final=*/false, route.at_root};
  return {route.ranks, /*final=*/route.at_root, route.at_root};
}

void GridSchedule::handle_task_done(const ReduceTask& task, Payload output) {
  sums_.handle_task_done(task, std::move(output));
  pass_on_if_complete(task.piece);
}

void GridSchedule::pass_on_if_complete(uint32_t piece) {
  std::optional<Addend> total = sums_.take_complete(piece);
  if (!total) return;
  if (is_straggler()) {
    keep_result(piece, total->payload);
    return hand_back(piece, total->payload);
  }
  if (const Routes::Route& route = routes_.of(piece); !route.at_root) {
    const bool will_relay = total->direct_ranks > 0 && sums_.excused_ranks() > 0;
    const NodeId parent = shares_.acting_for(route.parent, piece);
    context_.contribute(parent, Urgency::kUpward, piece, std::move(*total));
    // There is time for that now, and will be none when the late node has come.
    if (will_relay) context_.io().expect_payload(root_of(piece));
    return;
  }
  if (const std::optional<NodeId> straggler = shares_.straggler())
    return context_.contribute(*straggler, Urgency::kUpward, piece, std::move(*total));
  keep_result(piece, total->payload);
  pass_down(piece, total->payload);
}

void GridSchedule::pass_on_all_that_are_complete() {
  const uint32_t end = context_.operation().piece_count();
  for (uint32_t piece = 0; piece < end; ++piece) pass_on_if_complete(piece);
}

// ---- Joining at the root ----

void GridSchedule::note_progress(NodeId from, uint32_t piece, const Addend& addend) {
  if (row_nodes_.contains(from) && row_owner(piece) == self())
    progress_.note_received(now(), position(from), addend);
}

void GridSchedule::excuse_late_ranks() {
  if (progress_.late_ranks() == sums_.excused_ranks() || !adaptive_ || shares_.has_claim() ||
      !context_.mechanisms().allows(Mechanism::kJoiningAtRoot))
    return;
  sums_.excuse(progress_.late_ranks());
  pass_on_all_that_are_complete();
}

void GridSchedule::relay(uint32_t piece, Addend addend) {
  context_.mechanisms().count(Mechanism::kJoiningAtRoot);
  context_.contribute(root_of(piece), Urgency::kUpward, piece, std::move(addend));
}

// ---- On the way down ----

void GridSchedule::handle_result(NodeId from, const Result& result, const Payload& payload) {
  keep_result(result.piece, payload);
  if (result.duty == Result::Duty::kOwner) return pass_down(result.piece, payload);
  if (result.duty == Result::Duty::kSubstitute) return distribute(result.piece, payload, from);
  if (is_last_owned(from, result.piece)) meter_.note_last_result(now(), position(from));
}

void GridSchedule::keep_result(uint32_t piece, const Payload& payload) {
  if (!result_awaited_[piece]) return;
  result_awaited_[piece] = false;
  --results_missing_;
  context_.store_result(piece, payload);
}

// A result is passed on once at most, so whoever distributes it knows who has it already.
void GridSchedule::pass_down(uint32_t piece, const Payload& payload) {
  const NodeId distributor = distributor_of(piece);
  if (distributor == self()) return distribute(piece, payload, self());
  // If only this row waits for it, it gives way to the late input, for which everybody waits.
  const Urgency urgency = routes_.of(piece).subtree == row_ ? Urgency::kFanOut : Urgency::kDownward;
  context_.send(distributor, urgency, Result{piece, Result::Duty::kSubstitute}, payload);
}

// The nodes of the row that were well ahead when this one began, if enough were for it to be late.
const std::vector<NodeId>& GridSchedule::leaders() {
  std::vector<NodeId>& leaders = leaders_;
  if (std::exchange(knows_leaders_, true)) return leaders;
  // In a row of two, the substitute would be the only recipient.
  if (!adaptive_ || row_nodes_.size() <= 2 || !progress_.is_behind()) return leaders;
  if (!context_.mechanisms().allows(Mechanism::kLateRelief)) return leaders;
  for (NodeId node = row_nodes_.first; node < row_nodes_.end; ++node) {
    if (progress_.leads(position(node)) && !shares_.has_declined(node)) leaders.push_back(node);
  }
  if (leaders.size() < kLeastLeaders * (row_nodes_.size() - 1)) leaders.clear();
  return leaders;
}

// Any node of the row can distribute a result, so a late one chooses among those that lead it.
NodeId GridSchedule::distributor_of(uint32_t piece) {
  if (leaders().empty()) return summer_of_received(piece);
  context_.mechanisms().count(Mechanism::kLateRelief);
  return leaders()[shares_.turn(row_nodes_, piece) % leaders().size()];
}

// The largest groups go first: they have the longest way to go.
void GridSchedule::distribute(uint32_t piece, const Payload& payload, NodeId has_it) {
  const Hierarchy& hierarchy = grid_.hierarchy();
  const Routes::Route& route = routes_.of(piece);
  for (NodeGroup group = route.subtree; group != row_;) {
    NodeGroup own = row_;
    while (own.level + 1 < group.level) own = hierarchy.parent(own);
    const uint32_t children = hierarchy.child_count(group);
    for (uint32_t i = 1; i < children; ++i) {
      const NodeGroup child = hierarchy.child(group, (hierarchy.position(own) + i) % children);
      if ((hierarchy.nodes(child) & route.sinks).size() == 0) continue;
      context_.send(shares_.acting_owner(child, piece), Urgency::kDownward,
                    Result{piece, Result::Duty::kOwner}, payload);
    }
    group = own;
  }
  fan_out(piece, payload, has_it);
}

void GridSchedule::fan_out(uint32_t piece, const Payload& payload, NodeId has_it) {
  const NodeRange sinks = routes_.of(piece).sinks;
  for (uint32_t i = 1; i < row_nodes_.size(); ++i) {
    const NodeId to = after_self(i);
    if (to != has_it && !shares_.is_straggler(to) && sinks.contains(to))
      context_.send(to, Urgency::kFanOut, Result{piece}, payload);
  }
  if (measures_pace_ && is_last_owned(self(), piece)) tell_timings();
}

void GridSchedule::tell_timings() {
  for (uint32_t i = 1; i < row_nodes_.size(); ++i) {
    const Duration held = now() - progress_.last_arrival(position(after_self(i)));
    if (meter_.is_timed(i) && held > Duration::zero()) context_.tell(after_self(i), Timing{held});
  }
}

}  // namespace lc::protocol
