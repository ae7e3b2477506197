// A save and a restore are the same but for where the parts come from. The ranks tell each other
// what they have, move each part to its heir and to the keeper of the heir's copies, seal the
// attempt, and pass a barrier. Only then does any of them drop anything. plan.hpp has the terms.

#include "runtime/checkpoints/calls.hpp"

#include <set>

#include "base/small_limits.hpp"
#include "bootstrap/rejoin_request.hpp"
#include "runtime/api_support.hpp"
#include "runtime/lifecycle.hpp"

namespace lc::runtime::checkpoints {

namespace {

using protocol::Kind;
using protocol::Purpose;

// Of a part, in one halo exchange, all of whose blocks pass through the node's shared memory.
constexpr uint64_t kRoundBytes = scaled(4 * kMiB);

Store& store_of(const Communicator& comm) { return *comm.process()->generation().checkpoints; }

void require_no_user(const Store& store) {
  require(store.user == nullptr || !store.user->pending(),
          "this rank's last save or restore is still open: wait for that first");
}

std::vector<Rank> keepers_in(const Communicator& comm) {
  const Group& group = comm.group();
  const bootstrap::Roster& roster = comm.process()->roster();
  std::vector<Switches> switches(group.layout().node_count());
  for (NodeId node = 0; node < switches.size() && !roster.switches.empty(); ++node)
    switches[node] = roster.switches[roster.node_of[group.engine_of(node)]];
  return place_copies(group.layout(), switches);
}

Copy room_for(Label label) {
  return {label, std::shared_ptr<std::byte[]>(new std::byte[label.bytes])};
}

class CheckpointCall : public Stages {
 public:
  CheckpointCall(Purpose purpose, const Communicator& comm, const Request& request)
      : purpose_(purpose),
        comm_(comm),
        group_(comm.group()),
        self_(group_.info.rank),
        store_(comm.process()->generation().checkpoints),
        request_(request) {
    const std::lock_guard lock(store_->mutex);
    require_no_user(*store_);
    store_->user = &request;
  }

  ~CheckpointCall() override {
    const std::lock_guard lock(store_->mutex);
    if (store_->user == &request_) store_->user = nullptr;
  }

  // It may be a part that has been restored.
  void take_input(ByteView input) override {
    if (purpose_ == Purpose::kSave) {
      own_ = room_for({self_, group_.members[self_], input.size()});
      std::ranges::copy(input, own_.data.get());
    }
    store_->restored.reset();
  }

  bool fill_in_next(Request& request) override {
    request.call = {};
    request.in = request.out = nullptr;
    request.given = {};
    request.sends.clear();
    request.receives.clear();
    const bool is_last = take_next_step(request);
    request.call = protocol::call_for(purpose_, request.call);
    return is_last;
  }

  // Every rank has sealed the attempt.
  void finish() noexcept override {
    std::vector<Record>& records = store_->records;
    if (choice_.attempt) records.erase(records.begin(), records.end() - 1);
    if (choice_.problem.empty()) store_->last_informed = records.back().generation;
    if (purpose_ == Purpose::kSave || !choice_.problem.empty()) return;
    store_->restored = std::move(restored_);
    if (choice_.attempt) return;
    // All were refuted, and must stay so when the ranks that showed it are gone.
    for (Record& record : records) {
      record.attempt.sealed = 0;
      record.copies.clear();
    }
  }

  void check() const override {
    if (!choice_.problem.empty()) throw Refusal(LC_ERR_CHECKPOINT_LOST, choice_.problem);
    if (!choice_.attempt || choice_.attempt->in_doubt == 0) return;
    throw Refusal(LC_ERR_CHECKPOINT_LOST,
                  "so many ranks have been lost that they may have gone on without the rest, and "
                  "saved a newer checkpoint. If the program never shrinks, or can bear an older "
                  "one, lc_restored gives that which is left");
  }

 private:
  struct Head {
    Attempt earliest;
    Attempt latest;
    uint64_t size;  // The bytes of the rank's part, or the lines of its inventory.
    uint64_t is_new;
  };

  // Of the part of a route, from or to this rank.
  struct Transfer {
    Rank peer;
    Copy copy;
  };

  bool take_next_step(Request& request) {
    if (heads_.empty()) {
      gather_heads(request);
    } else if (purpose_ == Purpose::kRestore && census_.empty()) {
      gather_inventories(request);
    } else if (moved_bytes_ == 0 || moved_bytes_ < longest_bytes_) {
      if (moved_bytes_ == 0) begin_attempt();
      move_round(request);
    } else {
      seal();
      return true;  // With the barrier that a call is by default.
    }
    return false;
  }

  template <typename Item>
  void gather(Request& request, std::span<const Item> own, std::vector<Item>& all) const {
    static_assert(std::has_unique_object_representations_v<Item>);
    all.resize(own.size() * group_.members.size());
    Item* const place = &all[self_ * own.size()];
    std::ranges::copy(own, place);
    prepare(request, group_, {Kind::kAllgather, place, all.data(), own.size_bytes()});
  }

  void gather_heads(Request& request) {
    const std::vector<Record>& records = store_->records;
    const Head own{records.empty() ? Attempt{} : records.front().attempt,
                   records.empty() ? Attempt{} : records.back().attempt,
                   purpose_ == Purpose::kSave ? own_.label.bytes : inventory().size(), is_new()};
    gather<Head>(request, {&own, 1}, heads_);
  }

  // It has been restarted or replaced, and knows nothing yet of what was saved.
  bool is_new() const { return bootstrap::has_a_predecessor() && !store_->last_informed; }

  // Whether any of `members`, or of the job if that is empty, could have saved since `generation`
  // without a rank that `was_there`.
  bool others_could_have_saved(std::span<const JobRank> members, uint32_t generation,
                               std::predicate<Head> auto was_there) const {
    Process& process = *comm_.process();
    const std::vector<uint32_t>& node_of = process.roster().node_of;
    std::set<JobRank> unheard(members.begin(), members.end());
    for (JobRank rank = 0; members.empty() && rank < node_of.size(); ++rank) unheard.insert(rank);
    for (Rank rank = 0; rank < heads_.size(); ++rank) {
      if (was_there(heads_[rank])) unheard.erase(group_.members[rank]);
    }
    return std::ranges::any_of(process.generation().rejoins, [&](const auto& rejoin) {
      return rejoin.first > generation &&
             could_have_saved({unheard.begin(), unheard.end()}, rejoin.second, node_of,
                              bootstrap::takes_replacements());
    });
  }

  bool vouches_for(const Record& record) const {
    return !others_could_have_saved(record.members, record.generation, [&](const Head& head) {
      return head.earliest.line == record.attempt.line &&
             head.earliest.order() <= record.attempt.order();
    });
  }

  // A job whose ranks have all been restarted begins anew.
  bool vouches_for_none() const {
    if (is_new()) {
      return std::ranges::all_of(heads_, &Head::is_new) &&
             (group_.branch != 0 || heads_.size() == comm_.process()->roster().node_of.size());
    }
    return !others_could_have_saved(members_if_split(), store_->last_informed.value_or(0),
                                    [](const Head& head) { return head.is_new == 0; });
  }

  std::vector<JobRank> members_if_split() const {
    return group_.branch == 0 ? std::vector<JobRank>() : group_.members;
  }

  std::vector<Holding> inventory() const {
    std::vector<Holding> lines;
    for (const Record& record : store_->records) {
      Attempt attempt = record.attempt;
      attempt.may_be_outdated = !heads_.empty() && !vouches_for(record);
      if (record.copies.empty()) lines.push_back({attempt});
      for (const Copy& copy : record.copies) lines.push_back({attempt, copy.label});
      for (const auto& [branch, end] : record.forebears)
        lines.push_back({attempt, {}, branch, end});
    }
    return lines;
  }

  void gather_inventories(Request& request) {
    std::vector<Holding> own = inventory();
    own.resize(std::max<uint64_t>(1, std::ranges::max(heads_, {}, &Head::size).size));
    const bool doubts_none = !vouches_for_none();
    for (Holding& line : own) line.doubts_none = doubts_none;
    gather<Holding>(request, own, census_);
  }

  // At least one round follows, so no rank seals the attempt before all know its number.
  void begin_attempt() {
    const auto number = [](const Head& head) { return head.latest.number; };
    const Attempt latest = std::ranges::max(heads_, {}, number).latest;
    const uint64_t name =
        fingerprint_of(lc_comm_id(reinterpret_cast<const lc_comm*>(&comm_)), latest.number + 1);
    Attempt attempt{latest.number + 1, name, latest.number > 0 ? latest.line : name};
    if (purpose_ == Purpose::kSave) {
      attempt.part_count = heads_.size();
      attempt.branch = group_.branch;
      choice_.attempt = attempt;
      choice_.forebears = forebears_of(attempt);
      for (Rank rank = 0; rank < heads_.size(); ++rank)
        choice_.routes.push_back({{rank, group_.members[rank], heads_[rank].size}, rank, {rank}});
    } else {
      choice_ = choose(census_, group_.members);
      if (choice_.attempt) attempt.line = choice_.attempt->line;
    }
    plan_transfers();
    store_->records.push_back({attempt, comm_.process()->generation().own, members_if_split()});
  }

  Forebears forebears_of(const Attempt& save) const {
    Forebears forebears;
    for (const Record& record : store_->records) {
      const Attempt& before = record.attempt;
      if (before.sealed == 0 || before.line != save.line) continue;
      if (before.branch != save.branch && !record.is_restore && save.branch != 0) continue;
      for (const auto& [branch, end] : record.forebears) add_forebear(forebears, branch, end);
      const uint64_t end = before.inherited_order != 0 ? before.order() + 1 : save.number;
      if (before.branch != save.branch) add_forebear(forebears, before.branch, end);
    }
    return forebears;
  }

  void plan_transfers() {
    const std::vector<Rank> keepers = keepers_in(comm_);
    for (const auto& [label, heir, holders] : choice_.routes) {
      const auto holds = [&](Rank rank) { return std::ranges::count(holders, rank) > 0; };
      const Rank keeper = keepers[heir];
      for (const Rank to : {heir, keeper}) {
        if (holds(to)) continue;
        longest_bytes_ = std::max(longest_bytes_, label.bytes);
        if (self_ == holders.front()) sends_.push_back({to, held_copy(label)});
        if (self_ == to) receives_.push_back({holders.front(), room_for(label)});
      }
      if (self_ != heir && self_ != keeper) continue;
      const Copy& copy =
          kept_.emplace_back(holds(self_) ? held_copy(label) : receives_.back().copy);
      if (self_ != heir) continue;
      restored_.copies.push_back(copy);
      restored_.parts.push_back({static_cast<int>(label.part), copy.data.get(), label.bytes});
    }
    restored_.part_count = choice_.routes.size();
  }

  Copy held_copy(Label label) const {
    if (purpose_ == Purpose::kSave) return own_;
    const Copy* found = nullptr;
    for (const Record& record : store_->records) {
      for (const Copy& copy : record.copies) {
        if (record.attempt.checkpoint == choice_.attempt->checkpoint &&
            copy.label.part == label.part)
          found = &copy;
      }
    }
    LC_CHECK(found != nullptr);
    return *found;
  }

  template <typename Block>
  std::vector<Block> blocks_of(std::span<const Transfer> transfers) const {
    std::vector<Block> blocks;
    for (const auto& [peer, copy] : transfers) {
      if (copy.label.bytes <= moved_bytes_) continue;
      blocks.push_back({static_cast<int>(peer), copy.data.get() + moved_bytes_,
                        std::min(kRoundBytes, copy.label.bytes - moved_bytes_)});
    }
    return blocks;
  }

  void move_round(Request& request) {
    const auto sends = blocks_of<lc_halo_send>(sends_);
    const auto receives = blocks_of<lc_halo_receive>(receives_);
    prepare_halo(request, group_, sends.data(), sends.size(), receives.data(), receives.size());
    moved_bytes_ += kRoundBytes;
  }

  // A restore that is left unsealed has a name of its own, and so refutes nothing.
  void seal() {
    if (!choice_.attempt) return;
    Record& record = store_->records.back();
    record.attempt.checkpoint = choice_.attempt->checkpoint;
    record.attempt.part_count = choice_.attempt->part_count;
    record.attempt.branch = choice_.attempt->branch;
    record.attempt.in_doubt = choice_.attempt->in_doubt;
    if (record.attempt.branch != group_.branch)
      record.attempt.inherited_order = choice_.attempt->order();
    if (record.attempt.branch == 0) record.members.clear();
    record.attempt.sealed = 1;
    record.copies = std::move(kept_);
    record.forebears = std::move(choice_.forebears);
    record.is_restore = purpose_ == Purpose::kRestore;
  }

  const Purpose purpose_;
  const Communicator& comm_;  // This and the group may be gone once the request has ended.
  const Group& group_;
  const Rank self_;
  const std::shared_ptr<Store> store_;
  const Request& request_;

  Copy own_;
  std::vector<Head> heads_;
  std::vector<Holding> census_;
  Choice choice_;
  std::vector<Transfer> sends_;
  std::vector<Transfer> receives_;
  std::vector<Copy> kept_;
  Restored restored_;
  uint64_t longest_bytes_ = 0;  // Of the parts that any rank moves.
  uint64_t moved_bytes_ = 0;
};

void prepare_call(Purpose purpose, Request& request, const Communicator& comm, ByteView input) {
  request.call = protocol::call_for(purpose, {});
  give_stages(request, comm, std::make_unique<CheckpointCall>(purpose, comm, request), input);
}

}  // namespace

void prepare_save(Request& request, const Communicator& comm, const void* data, uint64_t bytes) {
  require(bytes < kMostBytes, "the part is too large");
  require_buffer(data, bytes, "the part to save");
  // Its loss would leave the others with an older checkpoint, and no sign of this one.
  require(have_room_for_copies(comm.group().members, comm.process()->roster().node_of),
          "the communicator has only one of the job's nodes, or of the ranks of its only node, so "
          "no other can keep a copy");
  prepare_call(Purpose::kSave, request, comm, {static_cast<const std::byte*>(data), bytes});
}

void prepare_restore(Request& request, const Communicator& comm) {
  prepare_call(Purpose::kRestore, request, comm, {});
}

void check_open_restore(const Communicator& comm) {
  Store& store = store_of(comm);
  const std::lock_guard lock(store.mutex);
  const Request* const user = store.user;
  if (user != nullptr && !user->pending() && user->comm == &comm) runtime::check(*user);
}

lc_checkpoint restored_to(const Communicator& comm) {
  Store& store = store_of(comm);
  const std::lock_guard lock(store.mutex);
  require_no_user(store);
  require(store.restored.has_value(),
          "no restore has succeeded on this rank since it last started a save or a restore");
  return {static_cast<int>(store.restored->part_count), store.restored->parts.data(),
          store.restored->parts.size()};
}

}  // namespace lc::runtime::checkpoints
