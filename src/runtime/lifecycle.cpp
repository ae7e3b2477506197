#include "runtime/lifecycle.hpp"

#include <numeric>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace lc::runtime {

namespace {

using protocol::Algorithm;
using protocol::Kind;

constexpr CommId kWorldId = 1;
constexpr uint64_t kShrinkSalt = UINT64_MAX;

std::unique_ptr<Communicator> make(const std::shared_ptr<Process>& process, CommId id,
                                   std::vector<JobRank> members, node::CommMemory::Place place,
                                   Algorithm algorithm) {
  const bootstrap::Roster& roster = process->roster();
  std::vector<uint32_t> nodes;
  nodes.reserve(members.size());
  for (const JobRank member : members) nodes.push_back(roster.node_of[member]);
  const Rank rank = std::ranges::find(members, roster.self) - members.begin();
  const node::Membership membership{id, std::make_shared<protocol::Layout>(nodes), rank, algorithm};

  std::vector<std::shared_ptr<node::Neighbour>> neighbours;
  for (const Rank local : membership.local_ranks())
    neighbours.push_back(process->neighbour(members[local]));
  const size_t recovery_bytes = Watchdog::shared_bytes(neighbours.size(), members.size());
  auto memory =
      std::make_shared<node::CommMemory>(std::move(place), std::move(neighbours), recovery_bytes);
  auto group = std::make_shared<Group>(Group{membership, std::move(members), std::move(memory)});
  return std::make_unique<Communicator>(process, std::move(group), id == kWorldId);
}

void run_barrier(Communicator& comm, Request& request) {
  request.internal = true;
  comm.run(request);
}

// What each rank tells the others in a split.
struct Wish {
  int32_t color;
  int32_t key;
  int32_t file_fd;  // For the new communicator's memory, should this rank be its node's lowest.
  uint32_t algorithm;
};

std::vector<Wish> exchange_wishes(Communicator& parent, const Wish& own) {
  std::vector<Wish> wishes(parent.group().members.size());
  Request request{.call = {.count = sizeof own, .kind = Kind::kSplit},
                  .in = reinterpret_cast<const std::byte*>(&own),
                  .out = reinterpret_cast<std::byte*>(wishes.data())};
  parent.run(request);
  check(request);
  return wishes;
}

std::unique_ptr<Communicator> make_part(Communicator& parent, const std::vector<Wish>& wishes,
                                        const std::shared_ptr<Fd>& own_file) {
  const Group& group = parent.group();
  const Wish& own = wishes[group.membership.rank];
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < wishes.size(); ++rank) {
    if (wishes[rank].color == own.color) ranks.push_back(rank);
    if (wishes[rank].algorithm != own.algorithm)
      throw Error(LC_ERR_ARGUMENT, "the baselines differ");
  }
  std::ranges::stable_sort(ranks, {}, [&](Rank rank) { return wishes[rank].key; });
  std::vector<JobRank> members;
  members.reserve(ranks.size());
  for (const Rank rank : ranks) members.push_back(group.members[rank]);

  const Rank lowest =
      *std::ranges::find_if(ranks, [&](Rank rank) { return group.membership.is_local(rank); });
  const int pid = parent.process()->roster().cards[group.members[lowest]].pid;
  const auto file =
      lowest == group.membership.rank
          ? own_file
          : std::make_shared<Fd>(node::open_descriptor_of(pid, wishes[lowest].file_fd));
  return make(parent.process(), mix(group.id(), parent.calls(), own.color), std::move(members),
              {file}, static_cast<Algorithm>(own.algorithm));
}

}  // namespace

void check(const Request& request) {
  if (request.state == Request::State::kFailed) throw Error(LC_ERR_FAILED, request.error);
}

std::unique_ptr<Communicator> join_job(const lc_config& config) {
  const auto process = std::make_shared<Process>(config);
  std::vector<JobRank> everyone(process->roster().cards.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  auto world = make(process, kWorldId, std::move(everyone), {process->take_world_file()},
                    Algorithm::kLatecomer);
  Request barrier;
  run_barrier(*world, barrier);
  if (barrier.state == Request::State::kFailed) throw Error(LC_ERR_STARTUP, barrier.error);
  return world;
}

std::unique_ptr<Communicator> split(Communicator& parent, int color, int key, Algorithm algorithm) {
  // A rank that cannot do its part fails the parent, so that the split ends alike for everyone.
  const auto or_abort = [&](auto step) {
    try {
      step();
    } catch (const std::exception& error) {
      parent.abort(error.what());
    }
  };
  auto file = std::make_shared<Fd>();
  if (color >= 0) or_abort([&] { *file = node::create_shared_file("latecomer-comm"); });
  const auto wishes =
      exchange_wishes(parent, {color, key, file->get(), static_cast<uint32_t>(algorithm)});

  std::unique_ptr<Communicator> part;
  if (color >= 0) or_abort([&] { part = make_part(parent, wishes, file); });
  Request barrier{.call = {.kind = Kind::kSplit}};
  run_barrier(parent, barrier);
  check(barrier);
  return part;
}

std::unique_ptr<Communicator> shrink(Communicator& parent) {
  const Group& group = parent.group();
  const std::optional<protocol::Outcome> outcome = parent.outcome();
  if (!outcome) throw Error(LC_ERR_ARGUMENT, "the communicator has not failed");
  if (!outcome->agreed)
    throw Error(LC_ERR_NO_QUORUM, "this rank reached no quorum, so it may not go on");
  const auto blamed = [&](Rank rank) {
    return std::ranges::binary_search(outcome->complaint.blamed, rank);
  };
  if (blamed(group.membership.rank))
    throw Error(LC_ERR_NO_QUORUM, "the others go on without this rank");
  if (!parent.claim_shrink())
    throw Error(LC_ERR_ARGUMENT, "the communicator has been shrunk already");

  std::vector<JobRank> survivors;
  for (Rank rank = 0; rank < group.members.size(); ++rank) {
    if (!blamed(rank)) survivors.push_back(group.members[rank]);
  }
  const node::CommMemory::Place& place = group.memory->place();
  auto smaller = make(parent.process(), mix(group.id(), kShrinkSalt), std::move(survivors),
                      {place.file, place.generation + 1}, group.membership.algorithm);
  // If this fails, so will the caller's first collective.
  Request barrier;
  run_barrier(*smaller, barrier);
  return smaller;
}

void close(std::unique_ptr<Communicator> comm) {
  const bool failure_reported = comm->failure().cause != LC_CAUSE_NONE;
  Request barrier{.call = {.kind = Kind::kFree}};
  comm->run(barrier);
  if (!failure_reported) check(barrier);
}

}  // namespace lc::runtime
