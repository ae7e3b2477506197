#include "runtime/lifecycle.hpp"
#include "runtime/failure_text.hpp"

#include <numeric>
#include <thread>

#include "base/error.hpp"
#include "base/fingerprint.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/rejoin_request.hpp"
#include "bootstrap/stage.hpp"
#include "runtime/create_exchange.hpp"
#include "runtime/rejoin.hpp"

namespace lc::runtime {

namespace {

using protocol::Algorithm;
using protocol::Kind;

constexpr CommId kWorldId = 1;

// By the time of lc_init it may be too late, and other ranks may have to be told so.
[[gnu::constructor]] void set_memory_aside() { keep_memory_reserve(); }

status::Directory directory_of(const Process& process, const Group& group) {
  const bootstrap::Roster& roster = process.roster();
  const bootstrap::BusinessCard& first = roster.cards.front();
  status::Directory directory{{fingerprint_of(first.pid, first.control.ip, first.control.port),
                               group.id(), monotonic_now(),
                               static_cast<uint64_t>(roster.cards.size())}};
  for (Rank rank = 0; rank < group.members.size(); ++rank)
    directory.members.push_back({group.members[rank], group.layout().node_of(rank)});
  for (const Rank rank : group.info.local_ranks())
    directory.locals.push_back({rank, roster.cards[group.members[rank]].pid});
  for (NodeId node = 0; node < group.layout().node_count(); ++node)
    directory.hosts.push_back(process.host_of(group.engine_of(node)));
  return directory;
}

std::unique_ptr<Communicator> open(const std::shared_ptr<Process>& process,
                                   const std::shared_ptr<FailureMonitor>& monitor) {
  const Group& group = *monitor->group();
  if (group.info.rank == group.info.local_ranks().front())
    if_memory_allows([&] { publish(directory_of(*process, group), *group.memory); });
  return std::make_unique<Communicator>(process, monitor, group.id() == kWorldId);
}

std::unique_ptr<Communicator> make(const std::shared_ptr<Process>& process, CommId id,
                                   std::vector<JobRank> members, shm::CommMemory::Place place,
                                   Algorithm algorithm, const Group* predecessor) {
  auto group =
      make_group(*process, id, std::move(members), std::move(place), algorithm, predecessor);
  return open(process, std::make_shared<FailureMonitor>(*process, std::move(group)));
}

// Returns null if that has been done before.
std::unique_ptr<Communicator> open_successor(Communicator& parent) {
  std::shared_ptr<FailureMonitor> monitor;
  try {
    monitor = parent.monitor().take_successor();
    if (!monitor) return nullptr;
    return open(parent.process(), monitor);
  } catch (const std::exception&) {
    retry_on_bad_alloc([&] { parent.process()->watchdog().withdraw(parent.group().id()); });
    throw;
  }
}

ExportedFd offer_new_file(Communicator& parent, Fd& file) {
  file = shm::create_shared_file("latecomer-comm");
  return parent.process()->local_files().offer(file);
}

// What each rank tells the others in a split.
struct SplitRequest {
  int32_t color;
  int32_t key;
  ExportedFd file;  // For the new communicator's memory, should this rank be its node's lowest.
  uint64_t algorithm_hash;
};

Request allgather_of(const SplitRequest& own, Rank rank, std::span<SplitRequest> all) {
  return {.call = {.count = sizeof own, .kind = Kind::kSplit},
          .in = reinterpret_cast<const std::byte*>(&own),
          .given = {rank * sizeof own, sizeof own},
          .out = reinterpret_cast<std::byte*>(all.data())};
}

// An owner that has died must get the blame, and not this rank for failing to open its file. It
// may have entered the next collective first, so that could succeed without this report.
Fd open_file_of(Communicator& parent, Rank owner, ExportedFd file) {
  Process& process = *parent.process();
  // An owner that stays silent fails the parent, unless that has failed before.
  const auto keeps_waiting = [&](Duration waited) {
    return waited < process.settings().timeout / 2 || !parent.outcome();
  };
  try {
    return process.local_files().open(parent.group().members[owner], file, keeps_waiting);
  } catch (const LocalFiles::OwnerGone& error) {
    parent.report_lost(owner, error.what());
    throw Error(LC_ERR_FAILED, "lost rank " + std::to_string(owner) + ": " + error.what());
  }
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
      std::ranges::find_if(ranks, [&](Rank rank) { return group.info.is_local(rank); }) -
      ranks.begin();
  const auto file = ranks[lowest] == group.info.rank
                        ? own_file
                        : std::make_shared<Fd>(open_file_of(parent, ranks[lowest], fd_of(lowest)));
  const Group* predecessor = members.size() == group.members.size() ? &group : nullptr;
  return make(parent.process(), id, std::move(members), {file}, algorithm, predecessor);
}

// Such a part may save a checkpoint that no other rank hears of. It has no nodes if it cannot.
bootstrap::Subgroup subgroup_of(const Communicator& parent, std::span<const Rank> ranks) {
  if (ranks.size() == parent.group().members.size()) return {};
  std::vector<JobRank> members;
  for (const Rank rank : ranks) members.push_back(parent.group().members[rank]);
  const uint32_t nodes = checkpoints::count_nodes(members, parent.process()->roster().node_of);
  return {nodes > 1 ? nodes : 0, bootstrap::RankSet::of(std::move(members))};
}

void note_parts(const Communicator& parent, const std::vector<SplitRequest>& requests) {
  std::map<int32_t, std::vector<Rank>> parts;
  for (Rank rank = 0; rank < requests.size(); ++rank) {
    if (requests[rank].color >= 0) parts[requests[rank].color].push_back(rank);
  }
  bootstrap::Marks news;
  for (const auto& [color, ranks] : parts) {
    if (const auto subgroup = subgroup_of(parent, ranks); subgroup.nodes > 0) news.add(subgroup);
  }
  if (!news.subgroups.empty()) parent.process()->generation().checkpoints->learn(news);
}

std::unique_ptr<Communicator> make_part(Communicator& parent, uint64_t call_number,
                                        const std::vector<SplitRequest>& requests,
                                        const std::shared_ptr<Fd>& own_file, Algorithm algorithm) {
  const Group& group = parent.group();
  const SplitRequest& own = requests[group.info.rank];
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < requests.size(); ++rank) {
    if (requests[rank].color == own.color) ranks.push_back(rank);
    if (requests[rank].algorithm_hash != own.algorithm_hash)
      throw Error(LC_ERR_ARGUMENT, "the algorithms differ");
  }
  std::ranges::stable_sort(ranks, {}, [&](Rank rank) { return requests[rank].key; });
  return make_of(
      parent, ranks, group.id_of(Group::Child::kSplit, call_number, own.color), own_file,
      [&](size_t member) { return requests[ranks[member]].file; }, algorithm);
}

// The other members may have got `part`, and need this rank's help to agree on its end. But after a
// loss, which fails the parent too, this rank's error is due. And no verdict may come if some
// member has failed a round earlier.
void stay_for_verdict(Communicator& part, Communicator& parent, bool had_parent_failed) {
  const Time limit =
      monotonic_now() + parent.process()->settings().timeout / (had_parent_failed ? 4 : 2);
  while (part.monitor().outcome() == nullptr && monotonic_now() < limit &&
         (had_parent_failed || !parent.group().memory->ledger().frozen()))
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

bool has_only_met_a_farewell(Communicator& comm, const Request& barrier) {
  const lc_failure failure = comm.failure();
  return failure.cause == LC_CAUSE_MISMATCH && failure.sequence == barrier.number &&
         tells_of_farewell_and_free(barrier.error);
}

void require_leave_to_go_on(Communicator& failed, const protocol::Outcome& outcome) {
  if (!outcome.agreed && !failed.monitor().has_successor())
    throw Error(LC_ERR_NO_QUORUM, "this rank reached no quorum, so it may not go on");
  if (outcome.agreed && failed.failure().in_doubt != 0)
    throw Error(LC_ERR_NO_QUORUM, "this rank lacks a result that the others may have");
  if (!failed.monitor().has_successor())
    throw Error(LC_ERR_NO_QUORUM, "the others go on without this rank");
}

}  // namespace

void check(const Request& request) {
  if (request.stages && request.state == Request::State::kSucceeded) request.stages->check();
  if (request.state != Request::State::kFailed) return;
  if (request.failure_told) *request.failure_told = true;
  throw Error(LC_ERR_FAILED, request.error.empty() ? "the collective failed" : request.error);
}

std::unique_ptr<Communicator> join_job(const lc_config& config) {
  // Before anything can fail, since only this tells the ranks that wait in the caller's allgather.
  auto exchange = config.allgather ? bootstrap::open_caller_exchange(config) : nullptr;
  if (exchange) Process::has_a_callers_world = true;
  reserve_standard_streams();
  if (!exchange && bootstrap::is_restartable()) return join_restartable_job(config);
  const Settings settings = load_settings(config);
  const bootstrap::Stage stage = bootstrap::begin_stage(config, settings);
  const auto connect = [&] {
    return exchange ? std::move(exchange) : bootstrap::find_exchange(config, settings);
  };
  auto world = open_world(std::make_shared<Process>(config, settings, settings.startup_timeout,
                                                    /*rejoins=*/false, stage, connect));
  if (bootstrap::is_restartable() && bootstrap::has_stages_file()) {
    // The launcher does not number the worlds that come of the caller's allgather.
    static std::atomic<uint16_t> number = 0;
    world->process()->generation().checkpoints->outlast_restarts({stage.name, --number});
  }
  pass_first_barrier(*world);
  return world;
}

std::unique_ptr<Communicator> open_world(const std::shared_ptr<Process>& process) {
  std::vector<JobRank> everyone(process->roster().cards.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  auto world = make(process, kWorldId, std::move(everyone), {process->take_world_file()},
                    Algorithm::kLatecomer, nullptr);
  // From the first commit on, a neighbour's silence is a loss.
  process->watchdog().await_line(kWorldId);
  return world;
}

void pass_first_barrier(Communicator& world) {
  Request barrier{.internal = true};
  world.run(barrier);
  if (barrier.state == Request::State::kFailed) throw bootstrap::Interrupted(barrier.error);
  world.process()->keep_recording();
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
  const std::string_view name = algorithm.name;
  SplitRequest own{color, key, {}, fingerprint_of_bytes(std::as_bytes(std::span(name)))};
  if (color >= 0) or_abort([&] { own.file = offer_new_file(parent, *file); });
  std::vector<SplitRequest> requests(parent.group().members.size());
  Request exchange = allgather_of(own, parent.group().info.rank, requests);
  Request barrier{.call = {.kind = Kind::kSplit}, .internal = true};

  std::unique_ptr<Communicator> part;
  parent.run_and_hold(exchange, barrier);
  if (exchange.state == Request::State::kSucceeded) or_abort([&] { note_parts(parent, requests); });
  if (color >= 0 && exchange.state == Request::State::kSucceeded)
    or_abort([&] { part = make_part(parent, exchange.number, requests, file, algorithm); });
  parent.run_held(barrier);
  if (part && barrier.state == Request::State::kFailed) part->discard();
  check(exchange);
  check(barrier);
  return part;
}

std::unique_ptr<Communicator> create(Communicator& parent, std::span<const Rank> ranks,
                                     const Gather& gather) {
  CreateExchange exchange(parent, ranks, gather);
  const bool had_parent_failed = parent.group().memory->ledger().frozen();
  ExportedFd own_file;
  // A member that cannot do its part still tells the others, so that it ends alike for everyone.
  const auto together = [&](auto step) {
    try {
      step();
    } catch (const std::exception&) {
      exchange.round({});
      throw;
    }
    exchange.round(own_file);
  };
  std::shared_ptr<Fd> file;
  together([&] {
    parent.process()->generation().checkpoints->note_subgroup(subgroup_of(parent, ranks).nodes);
    file = std::make_shared<Fd>();
    own_file = offer_new_file(parent, *file);
  });
  std::unique_ptr<Communicator> part;
  try {
    together([&] {
      part = make_of(
          parent, ranks, exchange.take_id(), file,
          [&](size_t member) { return exchange.take_file(member); }, Algorithm::kLatecomer);
    });
  } catch (const std::exception&) {
    if (part) part->discard();
    if (part && !exchange.has_failed_for_all()) stay_for_verdict(*part, parent, had_parent_failed);
    throw;
  }
  return part;
}

void await_verdict(Communicator& failed) {
  const protocol::Outcome* outcome = failed.outcome();
  if (!outcome) throw Error(LC_ERR_ARGUMENT, "the communicator has not failed");
  std::ignore = failed.failure();  // This waits for any thread that is just returning a success.
  if (!outcome->agreed) failed.monitor().await_late_verdict();
  require_leave_to_go_on(failed, *outcome);
}

std::unique_ptr<Communicator> shrink(Communicator& parent) {
  const protocol::Outcome* outcome = parent.outcome();
  if (!outcome) throw Error(LC_ERR_ARGUMENT, "the communicator has not failed");
  note_loss_in(*parent.process());  // No call need have failed.
  require_leave_to_go_on(parent, *outcome);
  std::vector<JobRank> survivors;
  retry_on_bad_alloc([&] { survivors = parent.monitor().survivors(); });
  require_no_rival(*parent.process(), parent.monitor().failed_at(), survivors);
  std::unique_ptr<Communicator> smaller = open_successor(parent);
  if (!smaller) throw Error(LC_ERR_ARGUMENT, "the communicator has been shrunk already");
  // If this fails, so will the caller's first collective.
  Request barrier{.internal = true};
  smaller->run(barrier);
  return smaller;
}

void close(Communicator& comm) {
  comm.monitor().listen({});  // From here on, an outcome may be an orderly end.
  Request barrier{.call = {.kind = Kind::kFree}};
  // Nothing else would end the requests that are still open.
  retry_on_bad_alloc([&] { comm.run(barrier); });
  if (barrier.state == Request::State::kSucceeded)
    comm.process()->strays().note_end(comm.monitor(), /*is_orderly=*/true);
  // The rank may now exit at once, while its peers still lack a vote or the commit.
  if (barrier.state == Request::State::kSucceeded) comm.process()->engine().flush();
  if (comm.failure_told() || has_only_met_a_farewell(comm, barrier)) return;
  if (barrier.state == Request::State::kFailed) note_loss_in(*comm.process());
  check(barrier);
}

}  // namespace lc::runtime
