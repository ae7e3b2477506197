#include "runtime/lifecycle.hpp"

#include <numeric>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {

namespace {

using protocol::Algorithm;
using protocol::Kind;

constexpr CommId kWorldId = 1;

status::Directory directory_of(const Process& process, const Group& group) {
  const bootstrap::Roster& roster = process.roster();
  const bootstrap::Card& first = roster.cards.front();
  status::Directory directory{{mix(first.pid, first.control.ip, first.control.port), group.id(),
                               monotonic_now(), static_cast<uint64_t>(roster.cards.size())}};
  for (Rank rank = 0; rank < group.members.size(); ++rank)
    directory.members.push_back({group.members[rank], group.layout().node_of(rank)});
  for (const Rank rank : group.membership.local_ranks())
    directory.locals.push_back({rank, roster.cards[group.members[rank]].pid});
  for (NodeId node = 0; node < group.layout().node_count(); ++node)
    directory.hosts.push_back(process.host_of(group.engine_of(node)));
  return directory;
}

std::unique_ptr<Communicator> open(const std::shared_ptr<Process>& process,
                                   const std::shared_ptr<Vigil>& vigil) {
  const Group& group = *vigil->group();
  if (group.membership.rank == group.membership.local_ranks().front())
    if_memory_allows([&] { publish(directory_of(*process, group), *group.memory); });
  return std::make_unique<Communicator>(process, vigil, group.id() == kWorldId);
}

std::unique_ptr<Communicator> make(const std::shared_ptr<Process>& process, CommId id,
                                   std::vector<JobRank> members, node::CommMemory::Place place,
                                   Algorithm algorithm) {
  auto group = make_group(*process, id, std::move(members), std::move(place), algorithm);
  return open(process, std::make_shared<Vigil>(*process, std::move(group)));
}

// Returns null if that has been done before.
std::unique_ptr<Communicator> open_successor(Communicator& parent) {
  std::shared_ptr<Vigil> vigil;
  try {
    vigil = parent.vigil().take_successor();
    if (!vigil) return nullptr;
    return open(parent.process(), vigil);
  } catch (const std::exception&) {
    insist([&] { parent.process()->watchdog().withdraw(parent.group().id()); });
    throw;
  }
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

// `fd_of` gives the file that the member at a position in `ranks` has offered.
template <typename FdOf>
std::unique_ptr<Communicator> make_of(Communicator& parent, std::span<const Rank> ranks, CommId id,
                                      const std::shared_ptr<Fd>& own_file, FdOf fd_of,
                                      Algorithm algorithm) {
  const Group& group = parent.group();
  std::vector<JobRank> members;
  members.reserve(ranks.size());
  for (const Rank rank : ranks) members.push_back(group.members[rank]);

  const size_t lowest =
      std::ranges::find_if(ranks, [&](Rank rank) { return group.membership.is_local(rank); }) -
      ranks.begin();
  const int pid = parent.process()->roster().cards[members[lowest]].pid;
  const auto file = ranks[lowest] == group.membership.rank
                        ? own_file
                        : std::make_shared<Fd>(node::open_descriptor_of(pid, fd_of(lowest)));
  return make(parent.process(), id, std::move(members), {file}, algorithm);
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
  return make_of(
      parent, ranks, mix(group.id(), parent.calls(), own.color), own_file,
      [&](size_t member) { return wishes[ranks[member]].file_fd; },
      static_cast<Algorithm>(own.algorithm));
}

// What each member tells the others in lc_comm_create.
struct Bid {
  uint64_t list_hash;
  uint32_t serial;  // The first member's tells this communicator from others of the same ranks.
  int32_t file_fd;  // As in a Wish. Negative if the member has failed.
};

std::vector<Bid> exchange_bids(const Gather& gather, size_t members, const Bid& own) {
  std::vector<Bid> bids(members);
  if (gather.function(&own, bids.data(), sizeof own, gather.context) != 0)
    throw Error(LC_ERR_STARTUP, "the caller's allgather failed");
  for (const Bid& bid : bids) {
    if (bid.list_hash != own.list_hash)
      throw Error(LC_ERR_ARGUMENT, "the members' lists of ranks differ");
    if (bid.file_fd < 0 && own.file_fd >= 0)
      throw Error(LC_ERR_RESOURCE, "another member ran out of a resource");
  }
  return bids;
}

}  // namespace

void check(const Request& request) {
  if (request.state != Request::State::kFailed) return;
  throw Error(LC_ERR_FAILED, request.error.empty() ? "the collective failed" : request.error);
}

std::unique_ptr<Communicator> join_job(const lc_config& config) {
  const auto process = std::make_shared<Process>(config);
  std::vector<JobRank> everyone(process->roster().cards.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  auto world = make(process, kWorldId, std::move(everyone), {process->take_world_file()},
                    Algorithm::kLatecomer);
  // From the first commit on, a neighbour's silence is a loss.
  process->watchdog().await_line(kWorldId);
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
      parent.abort(error);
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

std::unique_ptr<Communicator> create(Communicator& parent, std::span<const Rank> ranks,
                                     const Gather& gather) {
  static std::atomic<uint32_t> serial = 0;
  Bid own{parent.group().id(), ++serial, 0};
  for (const Rank rank : ranks) own.list_hash = mix(own.list_hash, rank);
  // A member that cannot do its part still tells the others, so that it ends alike for everyone.
  const auto together = [&](auto step) {
    try {
      step();
    } catch (const std::exception&) {
      exchange_bids(gather, ranks.size(), {own.list_hash, own.serial, -1});
      throw;
    }
    return exchange_bids(gather, ranks.size(), own);
  };
  const auto file = std::make_shared<Fd>();
  const std::vector<Bid> bids = together([&] {
    *file = node::create_shared_file("latecomer-comm");
    own.file_fd = file->get();
  });
  std::unique_ptr<Communicator> part;
  together([&] {
    part = make_of(
        parent, ranks, mix(own.list_hash, bids[0].serial), file,
        [&](size_t member) { return bids[member].file_fd; }, Algorithm::kLatecomer);
  });
  return part;
}

std::unique_ptr<Communicator> shrink(Communicator& parent) {
  const protocol::Outcome* outcome = parent.outcome();
  if (!outcome) throw Error(LC_ERR_ARGUMENT, "the communicator has not failed");
  if (!outcome->agreed)
    throw Error(LC_ERR_NO_QUORUM, "this rank reached no quorum, so it may not go on");
  if (!parent.vigil().has_successor())
    throw Error(LC_ERR_NO_QUORUM, "the others go on without this rank");
  std::unique_ptr<Communicator> smaller = open_successor(parent);
  if (!smaller) throw Error(LC_ERR_ARGUMENT, "the communicator has been shrunk already");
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
