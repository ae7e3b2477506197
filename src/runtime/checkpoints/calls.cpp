// A save and a restore are the same but for where the parts come from. The ranks tell each other
// what they have, and move each part to its heir and to the keeper of the heir's copies. After a
// barrier each makes its mark, and only after another does any of them drop anything.

#include "runtime/checkpoints/calls.hpp"

#include "base/clock.hpp"
#include "base/codec.hpp"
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

Copy room_for(HeldPart label) {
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
        request_(request),
        outlasts_a_loss_(have_room_for_copies(group_.members, comm.process()->roster().node_of)) {
    const std::lock_guard lock(store_->user_mutex);
    require_no_user(*store_);
    store_->user = &request;
    store_->left_over = {};
  }

  ~CheckpointCall() override {
    const std::lock_guard lock(store_->user_mutex);
    if (store_->user != &request_) return;
    store_->user = nullptr;
    store_->left_over = {std::move(own_), std::move(kept_)};
  }

  void take_input(ByteView input, uint64_t first, uint64_t bytes) override {
    if (first == 0) own_ = room_for({.bytes = input.size()});
    std::ranges::copy(input.subspan(first, bytes), own_.data.get() + first);
    // Not before, since the input may be a part that has been restored.
    if (first + bytes == input.size()) store_->restored.reset();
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

  void finish() noexcept override {
    if (mark_) store_->confirm(*mark_, outlasts_a_loss_, std::move(kept_));
    if (purpose_ == Purpose::kRestore && (choice_.problem.empty() || !choice_.routes.empty()))
      store_->restored = std::move(restored_);
  }

  void check() const override {
    if (!choice_.problem.empty()) throw Refusal(LC_ERR_CHECKPOINT_LOST, choice_.problem);
  }

 private:
  struct Head {
    uint64_t latest;  // These two are as in Marks.
    uint64_t fewest_nodes;
    uint64_t bytes;  // Of the rank's part, or of its Inventory.
  };

  struct Inventory {
    bool asks_again = false;  // A verdict is due that may clear the strays. It is the first byte.
    bool has_strays = false;
    Bytes marks;  // Most ranks have the same, which are then read once.
    std::vector<HeldPart> parts;

    auto fields() { return std::tie(asks_again, has_strays, marks, parts); }
  };

  // Of the part of a route, from or to this rank.
  struct Transfer {
    Rank peer;
    Copy copy;
  };

  // A call is a barrier by default.
  bool take_next_step(Request& request) {
    if (heads_.empty() || (moved_bytes_ == 0 && some_rank_asks_again())) {
      inventories_.clear();
      gather_heads(request);
    } else if (purpose_ == Purpose::kRestore && inventories_.empty()) {
      gather_inventories(request);
    } else if (moved_bytes_ == 0 || moved_bytes_ < longest_bytes_) {
      if (moved_bytes_ == 0) make_plan();
      move_round(request);
    } else if (mark_ && !std::exchange(is_holding_, true)) {
      store_->hold(kept_);
    } else {
      if (mark_) store_->learn({.all = {*mark_}});
      return true;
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
    const Marks numbers = store_->numbers();
    Head own{numbers.latest, numbers.fewest_nodes, own_.label.bytes};
    if (purpose_ == Purpose::kRestore) {
      Stock stock = store_->stock();
      inventory_ = {false, false, to_bytes(Marks{std::move(stock.marks.all)}),
                    std::move(stock.parts)};
      own.bytes = to_bytes(inventory_).size();
    }
    gather<Head>(request, {&own, 1}, heads_);
  }

  // The first stage has been committed, so a rank that was paused has read its alarms.
  void gather_inventories(Request& request) {
    Process& process = *comm_.process();
    for (const Strays::Group& strays : process.strays().beside(RankSet::of(group_.members))) {
      if (!could_save_after_a_shrink(strays.ranks, process.roster().node_of,
                                     bootstrap::takes_replacements()) ||
          (strays.given_up && !process.watchdog().was_missed_after(*strays.given_up)))
        continue;
      inventory_.has_strays = true;
      inventory_.asks_again |=
          strays.awaits_its_outcome && monotonic_now() < began_at_ + process.settings().timeout;
    }
    Bytes own = to_bytes(std::move(inventory_));
    own.resize(std::ranges::max(heads_, {}, &Head::bytes).bytes);
    gather<std::byte>(request, own, inventories_);
  }

  bool some_rank_asks_again() const {
    for (size_t at = 0; at < inventories_.size(); at += inventories_.size() / heads_.size()) {
      if (inventories_[at] != std::byte{0}) return true;
    }
    return false;
  }

  Census take_census() const {
    Census census;
    std::set<Bytes> marks;
    for (Rank rank = 0; rank < heads_.size(); ++rank) {
      const size_t room = inventories_.size() / heads_.size();
      auto told =
          from_bytes<Inventory>(ByteView(inventories_).subspan(rank * room, heads_[rank].bytes));
      LC_CHECK(told.has_value());
      census.has_strays |= told->has_strays;
      census.parts.push_back(std::move(told->parts));
      marks.insert(std::move(told->marks));
    }
    census.marks = merge_marks(marks);
    return census;
  }

  // At least one round follows, so no rank makes the mark before all know its number.
  void make_plan() {
    const uint64_t number = std::ranges::max(heads_, {}, &Head::latest).latest + 1;
    store_->note_number(number);
    store_->note_subgroup(std::ranges::min(heads_, {}, &Head::fewest_nodes).fewest_nodes);
    std::vector<JobRank> places = group_.members;
    if (purpose_ == Purpose::kSave) {
      const CheckpointId id{number, group_.members[0], static_cast<uint32_t>(heads_.size())};
      for (Rank rank = 0; rank < heads_.size(); ++rank) {
        choice_.routes.push_back(
            {{id, rank, group_.members[rank], heads_[rank].bytes}, rank, {rank}});
      }
      own_.label = choice_.routes[self_].label;
      places.insert(places.end(), group_.left_out.begin(), group_.left_out.end());
    } else {
      choice_ = choose(take_census(), group_.members);
    }
    if (choice_.problem.empty() && !choice_.routes.empty()) {
      mark_ = {number, choice_.routes[0].label.checkpoint, RankSet::of(group_.members),
               RankSet::of(std::move(places))};
    }
    plan_transfers();
  }

  void plan_transfers() {
    const std::vector<Rank> keepers = keepers_in(comm_);
    std::vector<uint32_t> copies(keepers.size());
    for (const auto& [label, heir, holders] : choice_.routes) {
      const auto holds = [&](Rank rank) { return std::ranges::count(holders, rank) > 0; };
      const Rank keeper = mark_ ? keepers[heir] : holders.front();
      for (const Rank to : {heir, keeper}) {
        ++copies[to];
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
    if (mark_) mark_->most_copies = std::ranges::max(copies);
  }

  Copy held_copy(const HeldPart& label) const {
    return purpose_ == Purpose::kSave ? own_ : store_->copy_of(label);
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

  const Purpose purpose_;
  const Communicator& comm_;  // This and the group may be gone once the request has ended.
  const Group& group_;
  const Rank self_;
  const std::shared_ptr<Store> store_;
  const Request& request_;
  const bool outlasts_a_loss_;
  const Time began_at_ = monotonic_now();

  Copy own_;
  std::vector<Head> heads_;
  Inventory inventory_;
  Bytes inventories_;
  Choice choice_;
  std::optional<Mark> mark_;  // None for a restore that changes nothing.
  bool is_holding_ = false;
  std::vector<Transfer> sends_;
  std::vector<Transfer> receives_;
  std::vector<Copy> kept_;
  Restored restored_;
  uint64_t longest_bytes_ = 0;  // Of the parts that any rank moves.
  uint64_t moved_bytes_ = 0;
};

void prepare_call(Purpose purpose, Request& request, Communicator& comm, ByteView input) {
  request.call = protocol::call_for(purpose, {});
  give_stages(request, comm, std::make_unique<CheckpointCall>(purpose, comm, request), input);
}

}  // namespace

void prepare_save(Request& request, Communicator& comm, const void* data, uint64_t bytes) {
  require(bytes < kMostBytes, "the part is too large");
  require_buffer(data, bytes, "the part to save");
  // Its loss would leave the others with an older checkpoint, and no sign of this one.
  require(have_room_for_copies(comm.group().members, comm.process()->roster().node_of),
          "the communicator has only one of the job's nodes, or of the ranks of its only node, so "
          "no other can keep a copy");
  prepare_call(Purpose::kSave, request, comm, {static_cast<const std::byte*>(data), bytes});
}

void prepare_restore(Request& request, Communicator& comm) {
  prepare_call(Purpose::kRestore, request, comm, {});
}

void check_open_restore(const Communicator& comm) {
  Store& store = store_of(comm);
  const std::lock_guard lock(store.user_mutex);
  const Request* const user = store.user;
  if (user != nullptr && !user->pending() && user->comm == &comm) runtime::check(*user);
}

lc_checkpoint restored_to(const Communicator& comm) {
  Store& store = store_of(comm);
  const std::lock_guard lock(store.user_mutex);
  require_no_user(store);
  require(store.restored.has_value(),
          "no restore has succeeded on this rank since it last started a save or a restore");
  return {static_cast<int>(store.restored->part_count), store.restored->parts.data(),
          store.restored->parts.size()};
}

}  // namespace lc::runtime::checkpoints
