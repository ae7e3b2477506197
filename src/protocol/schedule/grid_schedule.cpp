#include "protocol/schedule/grid_schedule.hpp"

#include <utility>

#include "base/hash.hpp"
#include "base/wire.hpp"

namespace lc::protocol {

namespace {
// A shortcut to a delegate or a root may need a new connection. Few rounds mean large pieces, and
// those are chosen where messages and connections are expensive.
constexpr uint32_t kLeastRoundsForShortcuts = 8;
// A job of this size can afford a connection from every node to every other.
constexpr uint32_t kMostNodesInFullMesh = 64;
}  // namespace

GridSchedule::GridSchedule(OpContext& context, bool adaptive, bool skips_stand_ins)
    : context_(context),
      adaptive_(adaptive),
      grid_(context.layout().node_count(), context.operation().plan),
      row_(grid_.row_of(context.self())),
      row_nodes_(grid_.hierarchy().nodes(row_)),
      pieces_owned_(grid_.pieces_owned(context.self(), context.operation().piece_count())),
      progress_(ranks_by_position(), position(context.self()), pieces_owned_),
      row_peers_(row_nodes_.size()),
      goes_direct_(context.operation().piece_count()) {
  const Operation& operation = context.operation();
  for (uint32_t piece = 0; piece < operation.piece_count(); ++piece) {
    result_awaited_.push_back(operation.sinks(piece, context.layout()).contains(context.self()));
    results_missing_ += result_awaited_.back();
  }
  const bool announces = adaptive && operation.plan.stand_ins && !skips_stand_ins;
  // Each node announces itself in a different order, or all would release their held pieces to the
  // same owner at once.
  for (uint32_t i = 0; i < row_nodes_.size(); ++i) {
    const NodeId node = row_nodes_.first + (position(context.self()) + i) % row_nodes_.size();
    if (grid_.is_straggler(node)) continue;
    row_peer(node).present = !announces || node == context.self();
    if (!row_peer(node).present) context.tell(node, Present{});
  }
}

uint32_t GridSchedule::ranks_in(NodeRange nodes) const {
  const Layout& layout = context_.layout();
  const std::optional<NodeId> straggler = grid_.straggler();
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

void GridSchedule::handle_local(uint32_t piece, Addend addend) {
  if (!contributing_) {
    redirect_to_roots(/*arriving=*/true);
    contributing_ = true;
    note_leads();
  }
  if (!goes_direct_[piece]) return route(piece, std::move(addend));
  context_.mechanisms().count(Mechanism::kJoiningAtRoot);
  contribute(grid_.root(piece), Urgency::kContribution, piece, std::move(addend));
}

bool GridSchedule::wants_ahead() const {
  // Few enough that the late rank's own pieces never queue behind them for long.
  constexpr uint32_t kMostUnsent = 4;
  const bool behind = progress_.share_of_others() >= Delegation::kLeastLead;
  return adaptive_ && behind && !all_direct_ && context_.unsent() < kMostUnsent;
}

void GridSchedule::handle_ahead(uint32_t piece, Addend addend) {
  sends_ahead_ = true;
  goes_direct_[piece] = may_join_at_root();
  if (goes_direct_[piece]) {
    addend.direct_ranks = 1;
  } else {
    ahead_through_row_.push_back(piece);
  }
  route(piece, std::move(addend));
}

// Only the node that arrives last in its row may send straight to the roots, so that a root gets no
// more direct pieces than it has rows below it.
bool GridSchedule::may_join_at_root() const {
  const bool few_connections = pieces_owned_ >= kLeastRoundsForShortcuts ||
                               context_.layout().node_count() <= kMostNodesInFullMesh;
  return adaptive_ && few_connections && grid_.hierarchy().top() != row_ &&
         (progress_.others_have_arrived() || progress_.has_all_of_others()) &&
         context_.mechanisms().allows(Mechanism::kJoiningAtRoot);
}

// Called until this node begins to contribute, since the rest of the row may turn out to be on
// time. Once the row has sent everything, its sums should climb without waiting for this node.
void GridSchedule::redirect_to_roots(bool arriving) {
  if (contributing_ || all_direct_ || !may_join_at_root()) return;
  redirect(std::exchange(ahead_through_row_, {}), 1);
  // A node of more ranks may be about to send sums ahead, which gains more than going direct as a
  // whole.
  const bool may_send_ahead = sends_ahead_ || ranks_on(context_.self()) > 2;
  if (!progress_.has_all_of_others() || (may_send_ahead && !arriving)) return;
  all_direct_ = true;
  std::vector<uint32_t> rest;
  for (uint32_t piece = 0; piece < goes_direct_.size(); ++piece) {
    if (!goes_direct_[piece]) rest.push_back(piece);
  }
  redirect(rest, ranks_on(context_.self()));
}

void GridSchedule::redirect(const std::vector<uint32_t>& pieces, uint32_t ranks) {
  std::map<NodeId, Bytes> lists;  // By owner.
  for (const uint32_t piece : pieces) {
    goes_direct_[piece] = true;
    WireWriter(lists[row_owner(piece)]).put(piece);
  }
  for (auto& [owner, list] : lists) {
    if (owner == context_.self()) {
      handle_direct(list, ranks);
    } else {
      context_.tell(owner, Direct{ranks}, std::move(list));
    }
  }
}

void GridSchedule::handle_direct(ByteView pieces, uint32_t ranks) {
  for (WireReader reader(pieces); reader.rest().size() >= sizeof(uint32_t);) {
    const auto piece = reader.get<uint32_t>();
    if (piece >= goes_direct_.size() || row_owner(piece) != context_.self()) continue;
    // A root waits for these ranks in any case, and may have finished the piece by now.
    if (grid_.root(piece) == context_.self()) continue;
    sums_.add_direct_ranks(piece, goal_of(piece), ranks);
    pass_on_if_complete(piece);
  }
}

void GridSchedule::route(uint32_t piece, Addend addend) {
  const NodeId owner = row_owner(piece);
  if (row_peer(owner).present) {
    contribute(owner, Urgency::kContribution, piece, std::move(addend));
  } else if (far_ahead_) {
    contribute(stand_in_for(piece), Urgency::kContribution, piece, std::move(addend));
  } else {
    row_peer(owner).held.emplace_back(piece, std::move(addend));
  }
}

void GridSchedule::handle_message(NodeId from, Message&& message) {
  if (const auto* contribution = std::get_if<Contribution>(&message.topic)) {
    note_delegate(from, *contribution);
    handle_contribution(from, contribution->piece,
                        addend_of(*contribution, std::move(message.payload)));
  } else if (const auto* result = std::get_if<Result>(&message.topic)) {
    handle_result(from, *result, message.payload);
  } else if (!row_nodes_.contains(from)) {
    return;
  } else if (const auto* ahead = std::get_if<Ahead>(&message.topic)) {
    progress_.note_lead(position(from), ahead->percent / 100.0);
    delegation_.reset();
  } else if (const auto* direct = std::get_if<Direct>(&message.topic)) {
    handle_direct(message.value, direct->ranks);
  } else if (std::holds_alternative<Present>(message.topic)) {
    handle_present(from);
  }
}

void GridSchedule::handle_contribution(NodeId from, uint32_t piece, Addend addend) {
  const NodeId owner = row_owner(piece);
  if (row_nodes_.contains(from)) handle_present(from);
  if (owner == context_.self() && row_nodes_.contains(from)) {
    progress_.note_received(position(from), addend, contributing_);
    divert_if_far_ahead();
  }
  if (row_peer(owner).present) {
    contribute(owner, Urgency::kHandover, piece, std::move(addend));
  } else {
    accumulate(piece, std::move(addend));
  }
  redirect_to_roots(/*arriving=*/false);
}

void GridSchedule::contribute(NodeId to, Urgency urgency, uint32_t piece, Addend addend) {
  if (to == context_.self()) return accumulate(piece, std::move(addend));
  context_.contribute(to, urgency, piece, std::move(addend));
}

PieceSums::Goal GridSchedule::goal_of(uint32_t piece) const {
  const NodeGroup subtree = grid_.subtree(context_.self(), piece);
  const NodeRange sources =
      grid_.hierarchy().nodes(subtree) & context_.operation().sources(piece, context_.layout());
  const bool at_root = subtree == grid_.hierarchy().top();
  return {.ranks = subtree.level == 0 ? 0 : ranks_in(sources),
          .final = at_root && !grid_.straggler(),
          .at_root = at_root};
}

void GridSchedule::accumulate(uint32_t piece, Addend addend) {
  sums_.add(piece, goal_of(piece), std::move(addend));
  pass_on_if_complete(piece);
}

void GridSchedule::handle_task_done(const ReduceTask& task, Payload output) {
  sums_.handle_task_done(task, std::move(output));
  const NodeId owner = row_owner(task.piece);
  if (owner == context_.self()) {
    pass_on_if_complete(task.piece);
  } else if (row_peer(owner).present || lacks_only_owner(task.piece)) {
    hand_over(task.piece);
  }
}

// Whether the stand-in's sum lacks only the owner's own ranks, and so may as well wait at the
// owner.
bool GridSchedule::lacks_only_owner(uint32_t piece) const {
  const NodeRange sources = row_nodes_ & context_.operation().sources(piece, context_.layout());
  const NodeId owner = row_owner(piece);
  const uint32_t owners_ranks = sources.contains(owner) ? ranks_on(owner) : 0;
  return sums_.is_one_addend(piece) && sums_.ranks(piece) + owners_ranks == ranks_in(sources);
}

void GridSchedule::pass_on_if_complete(uint32_t piece) {
  std::optional<Addend> total = sums_.take_complete(piece);
  if (!total) return;
  const Hierarchy& hierarchy = grid_.hierarchy();
  const NodeGroup subtree = grid_.subtree(context_.self(), piece);
  if (subtree == hierarchy.top()) {
    if (const std::optional<NodeId> straggler = grid_.straggler())
      return context_.contribute(*straggler, Urgency::kUpward, piece, std::move(*total));
    keep_result(piece, total->payload);
    return pass_down(piece, total->payload);
  }
  // This node is still waiting for its late rank, so the others' leads are still growing.
  if (!contributing_ && goes_direct_[piece]) {
    note_leads();
    delegation_.reset();
  }
  const bool named = pieces_owned_ >= kLeastRoundsForShortcuts;
  context_.contribute(grid_.owner(hierarchy.parent(subtree), piece), Urgency::kUpward, piece,
                      std::move(*total), named ? delegate_for(piece) : Contribution::kNobody);
}

void GridSchedule::handle_present(NodeId owner) {
  if (grid_.is_straggler(owner) || std::exchange(row_peer(owner).present, true)) return;
  tell_ahead(owner);
  for (auto& [piece, addend] : std::exchange(row_peer(owner).held, {})) {
    contribute(owner, Urgency::kContribution, piece, std::move(addend));
  }
  for (const uint32_t piece : sums_.pieces()) {
    if (row_owner(piece) == owner) hand_over(piece);
  }
}

void GridSchedule::hand_over(uint32_t piece) {
  for (Addend& addend : sums_.take_idle(piece)) {
    contribute(row_owner(piece), Urgency::kHandover, piece, std::move(addend));
  }
}

void GridSchedule::handle_idle() {
  if (!adaptive_) return;
  for (uint32_t piece = 0; piece < context_.operation().piece_count(); ++piece) {
    if (!row_peer(row_owner(piece)).present) yield_to_better_stand_in(piece);
  }
  for (NodeId owner = row_nodes_.first; owner < row_nodes_.end; ++owner) {
    if (!row_peer(owner).present && !grid_.is_straggler(owner)) tell_ahead(owner);
  }
  if (grace_over_) divert_held();
  sums_.handle_idle();
}

void GridSchedule::handle_grace_over() {
  grace_over_ = adaptive_;
  divert_if_far_ahead();
}

void GridSchedule::divert_if_far_ahead() {
  if (!grace_over_ || far_ahead_) return;
  far_ahead_ = pieces_owned_ == 0 || progress_.share_of_row() >= Delegation::kLeastLead;
  if (far_ahead_) divert_held();
}

void GridSchedule::divert_held() {
  for (RowPeer& owner : row_peers_) {
    for (auto& [piece, addend] : std::exchange(owner.held, {})) {
      contribute(stand_in_for(piece), Urgency::kContribution, piece, std::move(addend));
    }
  }
}

// Nodes that arrived at different times chose different stand-ins, so a sum moves on to the best
// one known. Its score only rises, so this ends.
void GridSchedule::yield_to_better_stand_in(uint32_t piece) {
  if (!sums_.is_one_addend(piece)) return;
  const NodeId best = stand_in_for(piece);
  if (best == context_.self()) return;
  contribute(best, Urgency::kContribution, piece, std::move(sums_.take_idle(piece).front()));
}

// Rendezvous hashing: nodes that see nearly the same set of neighbours mostly choose the same one.
NodeId GridSchedule::stand_in_for(uint32_t piece) const {
  const auto score = [&](NodeId node) { return mix(context_.seq(), piece, node); };
  NodeId best = context_.self();
  for (NodeId node = row_nodes_.first; node < row_nodes_.end; ++node) {
    if (row_peers_[node - row_nodes_.first].present && score(node) > score(best)) best = node;
  }
  return best;
}

void GridSchedule::tell_ahead(NodeId late) {
  if (!contributing_) return;
  if (const std::optional<double> lead = progress_.lead_to_tell(position(late)))
    context_.tell(late, Ahead{static_cast<uint32_t>(100 * *lead)});
}

void GridSchedule::note_leads() {
  for (NodeId node = row_nodes_.first; node < row_nodes_.end; ++node) {
    if (row_peer(node).present) progress_.judge_lead(position(node));
  }
}

NodeId GridSchedule::delegate_for(uint32_t piece) {
  if (!adaptive_) return Contribution::kNobody;
  if (!delegation_)
    delegation_.emplace(progress_.leads(), position(context_.self()), pieces_owned_);
  const auto delegate = delegation_->delegate(piece / row_nodes_.size());
  return delegate ? row_nodes_.first + *delegate : Contribution::kNobody;
}

void GridSchedule::note_delegate(NodeId owner, const Contribution& contribution) {
  if (contribution.delegate == Contribution::kNobody || contribution.delegate == owner) return;
  if (row_nodes_.contains(owner)) return;  // Only a sum that goes up names one.
  if (!grid_.hierarchy().nodes(grid_.row_of(owner)).contains(contribution.delegate)) return;
  named_delegates_[{contribution.piece, owner}] = contribution.delegate;
}

void GridSchedule::handle_result(NodeId from, Result result, const Payload& payload) {
  keep_result(result.piece, payload);
  if (result.delegated) return distribute(result.piece, payload, from);
  // An owner that gets its piece from within the row has it from its own delegate.
  const bool from_delegate = row_nodes_.contains(from) && !grid_.is_straggler(from);
  if (row_owner(result.piece) == context_.self() && !from_delegate)
    pass_down(result.piece, payload);
}

void GridSchedule::keep_result(uint32_t piece, const Payload& payload) {
  if (!result_awaited_[piece]) return;
  result_awaited_[piece] = false;
  --results_missing_;
  context_.store_result(piece, payload);
}

void GridSchedule::pass_down(uint32_t piece, const Payload& payload) {
  const NodeId delegate = delegate_for(piece);
  if (delegate == Contribution::kNobody) return distribute(piece, payload, context_.self());
  context_.send(delegate, Urgency::kDownward, Result{piece, true}, payload);
}

void GridSchedule::distribute(uint32_t piece, const Payload& payload, NodeId has_it) {
  const Hierarchy& hierarchy = grid_.hierarchy();
  const NodeRange sinks = context_.operation().sinks(piece, context_.layout());
  // The largest groups first: they have the longest way to go.
  for (NodeGroup group = grid_.subtree(row_owner(piece), piece); group.level > 0;) {
    NodeGroup own{0, context_.self()};
    while (own.level + 1 < group.level) own = hierarchy.parent(own);
    const uint32_t children = hierarchy.child_count(group);
    const Urgency urgency = group.level > 1 ? Urgency::kDownward : Urgency::kFanOut;
    for (uint32_t i = 1; i < children; ++i) {
      const NodeGroup child = hierarchy.child(group, (hierarchy.position(own) + i) % children);
      const NodeId to = grid_.owner(child, piece);
      if (to == has_it || grid_.is_straggler(to) || (hierarchy.nodes(child) & sinks).size() == 0)
        continue;
      const auto named = named_delegates_.find({piece, to});
      const bool delegated = named != named_delegates_.end();
      context_.send(delegated ? named->second : to, urgency, Result{piece, delegated}, payload);
    }
    group = own;
  }
}

}  // namespace lc::protocol
