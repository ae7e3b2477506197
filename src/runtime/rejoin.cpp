#include "runtime/rejoin.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "bootstrap/lineup.hpp"
#include "bootstrap/rejoin_request.hpp"
#include "bootstrap/stage.hpp"
#include "runtime/lifecycle.hpp"

namespace lc::runtime {
namespace {

// Its generation counts if some rank may hold the new world, even though this one does not.
std::unique_ptr<Communicator> try_once(const lc_config& config, const Settings& settings,
                                       bootstrap::RejoinTry attempt, bool rejoins,
                                       bootstrap::Stage stage,
                                       const Process::Generation& generation) {
  checkpoints::Store& store = *generation.checkpoints;
  checkpoints::Store::Pool pool;
  const auto connect = [&] {
    pool = store.pool(*attempt.exchange);
    return std::move(attempt.exchange);
  };
  auto world = open_world(
      std::make_shared<Process>(config, settings, attempt.time_limit, rejoins, stage, connect));
  world->process()->generation() = generation;
  store.take_share(std::move(pool), world->process()->roster());
  const uint32_t latest = Process::latest_generation;
  Process::latest_generation = std::max(latest, generation.own);
  const uint32_t latest_of_line = generation.of_line->exchange(generation.own);
  const Time rejoined_at = Process::latest_rejoin_at;
  if (generation.own > latest_of_line) Process::latest_rejoin_at = monotonic_now();
  try {
    pass_first_barrier(*world);
  } catch (const bootstrap::Interrupted&) {
    if (world->failure().in_doubt != 0) throw;
    Process::latest_generation = latest;
    *generation.of_line = latest_of_line;
    Process::latest_rejoin_at = rejoined_at;
    throw;
  }
  store.begin_epoch();
  return world;
}

std::unique_ptr<Communicator> try_until(const lc_config& config, const Settings& settings,
                                        const Time deadline, bool rejoins, bootstrap::Stage stage,
                                        const Process::Generation& generation,
                                        bootstrap::RankReport report) {
  uint32_t slow_tries = 0;
  for (Time wait_until = deadline;;) {
    const bool is_last = monotonic_now() >= deadline;
    bootstrap::RejoinTry attempt =
        bootstrap::await_all_ranks(slow_tries, wait_until, settings, report);
    // Told once, since the launcher knows better for how many tries the verdict holds.
    report.blamed.clear();
    const Time slow_from = monotonic_now() + attempt.time_limit / 2;
    std::unique_ptr<Communicator> world;
    try {
      world = try_once(config, settings, std::move(attempt), rejoins, stage, generation);
    } catch (const bootstrap::Interrupted&) {
      if (is_last) throw;
    }
    if (monotonic_now() > slow_from) ++slow_tries;
    if (world) {
      bootstrap::note_loss(false);
      return world;
    }
    // Even after the deadline, it takes one more wait to learn who is missing.
    wait_until = std::max(deadline, monotonic_now() + settings.timeout);
  }
}

std::vector<JobRank> blamed_in(Communicator& failed) {
  std::vector<JobRank> ranks;
  if (const protocol::Outcome& outcome = *failed.outcome(); outcome.agreed) {
    for (const Rank rank : outcome.complaint.blamed) ranks.push_back(failed.group().members[rank]);
  }
  return ranks;
}

}  // namespace

std::unique_ptr<Communicator> join_restartable_job(const lc_config& config) {
  const Settings settings = load_settings(config);
  const bootstrap::Stage stage = bootstrap::begin_stage(config, settings);
  const Process::Generation first;
  first.checkpoints->outlast_restarts(stage);
  bootstrap::RankReport report{.stock = first.checkpoints->stock()};
  report.stock.ranks_without_state = 1;
  auto world = try_until(config, settings, monotonic_now() + settings.startup_timeout,
                         bootstrap::was_restarted(), stage, first, std::move(report));
  bootstrap::note_stage_joined(stage);
  return world;
}

std::unique_ptr<Communicator> rejoin(Communicator& failed, Duration time_limit) {
  Process& old = *failed.process();
  failed.missing_ranks().clear();
  if (!bootstrap::can_rejoin() || old.config().allgather != nullptr) {
    throw Error(LC_ERR_ARGUMENT, "only the ranks of a job under `latecomer run` can rejoin");
  }
  if (!failed.outcome()) throw Error(LC_ERR_ARGUMENT, "the communicator has not failed");
  if (failed.monitor().successor_taken()) {
    throw Error(LC_ERR_ARGUMENT, "the communicator has been shrunk already");
  }
  const Settings& settings = old.given_settings();
  if (time_limit == Duration(0)) time_limit = settings.startup_timeout;
  // Through whichever of its worlds a line rejoins, the new one supersedes them all.
  Process::Generation next = old.generation();
  next.own = std::max(*next.of_line + 1, Process::latest_generation.load());
  bootstrap::RankReport report{blamed_in(failed), next.checkpoints->stock()};
  if (Process::has_a_callers_world) report.stock.marks.fewest_nodes = 2;
  try {
    return try_until(old.config(), settings, monotonic_now() + time_limit, /*rejoins=*/true,
                     old.stage(), next, std::move(report));
  } catch (const bootstrap::RanksMissing& missing) {
    failed.missing_ranks().assign(missing.ranks().begin(), missing.ranks().end());
    throw;
  }
}

void note_loss_in(Process& process) noexcept {
  if (process.generation().own >= *process.generation().of_line) bootstrap::note_loss(true);
}

void require_no_rival(Process& process, Time failed_at, std::span<const JobRank> survivors) {
  if (process.generation().own < Process::latest_generation ||
      failed_at < Process::latest_rejoin_at.load()) {
    throw Error(LC_ERR_NO_QUORUM, "the ranks have rejoined, or some may believe so");
  }
  if (!bootstrap::takes_replacements()) return;
  // A world from the caller's allgather may be a part of the job, and in another order.
  const bool with_rank_zero =
      process.config().allgather == nullptr && std::ranges::count(survivors, 0U) > 0;
  const size_t job_ranks =
      parse_number<size_t>(environment_value("WORLD_SIZE").value_or("")).value_or(0);
  if (!bootstrap::is_majority(survivors.size(), std::max(job_ranks, process.roster().cards.size()),
                              with_rank_zero)) {
    throw Error(LC_ERR_NO_QUORUM,
                "under --max-restarts most of the job's ranks must survive a shrink, or the rest "
                "could go on as well, with replacements");
  }
}

}  // namespace lc::runtime
