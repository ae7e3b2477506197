#include "mpi/session.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <numeric>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/settings.hpp"
#include "latecomer/extension.h"
#include "mpi/allocations.hpp"
#include "mpi/lookouts.hpp"
#include "mpi/loss_alarm.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/roll_call.hpp"
#include "mpi/wait_clock.hpp"

namespace lc::mpi {

namespace {

// Unless it is told not to, Open MPI goes on to wait for all ranks in its launcher. After a loss,
// the alarm would end this one there, and that can hang the launcher of Open MPI 4.
void wait_outside_the_launcher(MPI_Comm all) {
  const void* waits_for_nobody = dlsym(RTLD_DEFAULT, "ompi_async_mpi_finalize");
  if (!waits_for_nobody || *static_cast<const bool*>(waits_for_nobody) || Ulfm::is_on()) return;
  LC_REAL(Barrier)(all);
  // The launcher wakes a stopped rank as it ends the job, and that one passes the first barrier.
  LC_REAL(Barrier)(all);
}

lc_cause cause_of_failure(lc_comm* comm) {
  lc_failure failure{};
  lc_comm_failure(comm, &failure);
  return failure.cause;
}

void meet_ranks() {
  int size = 0;
  PMPI_Comm_size(MPI_COMM_WORLD, &size);
  if (size == 1) return require_job_of_one();
  if (call_roll_of_world() != MPI_SUCCESS)
    throw Error(LC_ERR_STARTUP, "MPI cannot reach all ranks");
}

MPI_Comm meet_parents() {
  MPI_Comm parents = MPI_COMM_NULL;
  PMPI_Comm_get_parent(&parents);
  if (call_roll(parents) != MPI_SUCCESS)
    throw Error(LC_ERR_STARTUP, "MPI cannot reach the ranks that have spawned this one");
  return parents;
}

// Not by lc_comm_dup, which would count among the program's collectives.
lc_comm* copy_of(lc_comm* world) {
  std::vector<int> ranks(lc_comm_size(world));
  std::iota(ranks.begin(), ranks.end(), 0);
  MPI_Comm comm = MPI_COMM_WORLD;
  lc_comm* copy = nullptr;
  if (lc_comm_create(world, ranks.data(), ranks.size(), allgather_over_mpi, &comm, &copy) != LC_OK)
    throw Error(LC_ERR_STARTUP, lc_last_error());
  return copy;
}

}  // namespace

lc_comm* join_library(MPI_Comm comm, void (*idle)(void*), void* idle_context) {
  lc_config config = LC_CONFIG_INIT;
  config.allgather = allgather_over_mpi;
  config.allgather_context = &comm;
  config.idle = idle;
  config.idle_context = idle_context;
  // Plain MPI waits for a stopped rank, so the shim does unless some rank is told not to.
  config.wait_for_stopped =
      read_settings().wait_for_stopped || !environment_value("LATECOMER_WAIT_FOR_STOPPED");
  LC_REAL(Allreduce)(MPI_IN_PLACE, &config.wait_for_stopped, 1, MPI_INT, MPI_MIN, comm);
  PMPI_Comm_rank(comm, &config.rank);
  PMPI_Comm_size(comm, &config.size);
  lc_comm* joined = nullptr;
  lc_init(&config, &joined);
  return joined;
}

int Session::start() {
  try {
    // Never deleted: MPI may free a request or a communicator of ours after we have stopped.
    running = new Session;
  } catch (const std::exception& error) {
    return raise_on(MPI_COMM_WORLD, error.what());
  }
  // MPI_Finalize begins by deleting these attributes, the oldest last. So libraries that clean up
  // in the same way can still free their buffers and use their communicators.
  const auto on_finalize = [](MPI_Comm, int, void* session, void*) -> int {
    static_cast<Session*>(session)->stop();
    return MPI_SUCCESS;
  };
  int key = MPI_KEYVAL_INVALID;
  PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_finalize, &key, nullptr);
  PMPI_Comm_set_attr(MPI_COMM_SELF, key, running);
  return PMPI_Comm_free_keyval(&key);
}

Session::Session() {
  int level = MPI_THREAD_SINGLE;  // MPI's own settings can raise it, also in MPI_Init.
  PMPI_Query_thread(&level);
  if (level == MPI_THREAD_MULTIPLE) Backlog::note_threads();
  Ulfm::detect();
  meet_ranks();
  agree_on_settings();
  MPI_Comm parents = meet_parents();
  // MPICH answers a probe of one rank without polling the network. Under ULFM, one of the world
  // would fail after a loss.
  LC_REAL(Comm_dup)(Ulfm::is_on() ? MPI_COMM_SELF : MPI_COMM_WORLD, &own_comm_);
  LC_REAL(Comm_set_errhandler)(own_comm_, MPI_ERRORS_RETURN);
  if (!Ulfm::is_on()) mailbox_.emplace(own_comm_);
  pool_ = std::make_shared<CommPool>(join());
  request_pool_ = std::make_shared<CommPool>(world());
  directory_.emplace(pool_);
  Allocations::instance().open(world());
  spare_ = copy_of(world());
  node_ = join_own_node();
  LossAlarm::instance().watch(world(), spare_, node_);
  look_out_across(parents);
  ShownWait::word = lc_mpi_wait_word(world());
}

// A launcher may forward a variable to some machines only.
void Session::agree_on_settings() {
  Process::instance().start();
  Process::instance().agree_on_settings();
  deadline_ = read_settings().deadline;
}

lc_comm* Session::join() {
  // Another rank may be blocked in a send that only this one's MPI can complete.
  const auto idle = [](void* self) { static_cast<Session*>(self)->keep_mpi_moving(); };
  lc_comm* world = join_library(MPI_COMM_WORLD, idle, this);
  if (!world) throw Error(LC_ERR_STARTUP, lc_last_error());
  // Until the alarm watches it, since the rest of the start waits in MPI.
  const auto on_failure = [](lc_cause cause, const char* text, void*) {
    if (cause == LC_CAUSE_LOST) LossAlarm::instance().sound(text);
  };
  lc_comm_on_failure(world, on_failure, nullptr);
  return world;
}

// Null if it is of no use, or cannot be made.
lc_comm* Session::join_own_node() {
  const int own = lc_comm_node(world(), lc_comm_rank(world()));
  std::vector<int> ranks = world_ranks_in(MPI_COMM_WORLD, lc_comm_size(world()));
  const size_t elsewhere =
      std::erase_if(ranks, [&](int rank) { return lc_comm_node(world(), rank) != own; });
  if (!mailbox_ || elsewhere == 0 || ranks.size() == 1) return nullptr;
  Meeting meeting(*mailbox_, /*name=*/0, ranks, Duration(0), [] { return std::nullopt; });
  lc_comm* node = nullptr;
  lc_comm_create(world(), ranks.data(), ranks.size(), Meeting::allgather, &meeting, &node);
  return node;
}

void Session::keep_mpi_moving() const {
  if (forbids_progress || has_stopped_) return;
  Backlog::advance();
  int found = 0;
  LC_REAL(Iprobe)(MPI_ANY_SOURCE, Mailbox::kTag + 1, own_comm_, &found, MPI_STATUS_IGNORE);
}

// Not in a call on the spare: that could miss its deadline, and would then report no loss.
bool Session::is_true_anywhere(Question question, bool own, Duration deadline) {
  if (!mailbox_) return false;
  static std::atomic<bool> spare_has_failed = false;
  const auto note = [](lc_cause, const char*, void*) { spare_has_failed = true; };
  lc_comm_on_failure(spare_, note, nullptr);
  Meeting meeting(*mailbox_, origin_of(MPI_COMM_WORLD).name - static_cast<uint64_t>(question),
                  world_ranks_in(MPI_COMM_WORLD, lc_comm_size(spare_)), deadline, [] {
                    return spare_has_failed ? std::optional<std::string>("a loss") : std::nullopt;
                  });
  std::vector<char> all(lc_comm_size(spare_));
  return Meeting::allgather(&own, all.data(), sizeof own, &meeting) == MPI_SUCCESS &&
         std::ranges::count(all, 0) < std::ssize(all);
}

// A cut recording fails the exit, and a launcher then kills ranks that may still be saving their
// results. So all keep the spare until they exit, and wait for each other there.
void Session::free_spare() {
  if (Process::instance().is_recorded() &&
      is_true_anywhere(Question::kIsCut, lc_is_recording_cut(spare_) != 0)) {
    lc_comms_free_at_exit(&spare_, 1);
  } else if (lc_comm_free(spare_) == LC_ERR_RESOURCE) {
    lc_comms_free_at_exit(nullptr, 0);
  }
}

// With a rank gone, the real MPI would wait for ever, so that sounds the alarm. A world that has
// failed cannot tell whether one is, and the spare is asked. But only then, because a pause that
// the world has borne may have failed the spare.
void Session::free_world() {
  LossAlarm::instance().release();
  const bool had_failed = cause_of_failure(world()) != LC_CAUSE_NONE;
  const bool fails_now = lc_comm_free(world()) != LC_OK;
  // A program that has had its error may take longer than the deadline to save its state.
  if (had_failed || fails_now)
    is_true_anywhere(Question::kHasCome, true, fails_now ? deadline_ : Duration(0));
  if ((had_failed || fails_now) && lc_barrier(spare_) != LC_OK &&
      (fails_now || cause_of_failure(spare_) == LC_CAUSE_LOST))
    LossAlarm::instance().sound(lc_last_error());
  if (node_ && !LossAlarm::instance().keeps_node()) {
    if (had_failed || fails_now) lc_comm_abort(node_);  // Another rank may keep it.
    lc_comm_free(node_);
  }
  free_spare();
}

void Session::stop() {
  running = nullptr;
  ShownWait::word = nullptr;
  Allocations::instance().close();
  pool_->close();
  request_pool_->close();
  const std::string transport = lc_comm_transport(world());
  free_world();
  end_lookouts();  // Only now can no other job be waiting for a rank of this one.
  CallCounts* counts = Process::instance().call_counts();
  if (counts && !LossAlarm::instance().has_sounded()) print_summary(*counts, transport);
  wait_outside_the_launcher(own_comm_);
  has_stopped_ = true;
}

void Session::print_summary(CallCounts& counts, const std::string& transport) {
  const std::string own = counts.serialise();
  counts.clear();
  Totals totals = Meter::totals();
  const int own_bytes = own.size();
  MPI_Comm survivors = MPI_COMM_WORLD;
  if (Ulfm::is_on()) {
    LC_REAL_NEWER(Comm_shrink)(MPI_COMM_WORLD, &survivors);
    LC_REAL(Comm_set_errhandler)(survivors, MPI_ERRORS_RETURN);
  }
  int rank = 0;
  int size = 0;
  PMPI_Comm_rank(survivors, &rank);
  PMPI_Comm_size(survivors, &size);
  LC_REAL(Allreduce)
  (MPI_IN_PLACE, &totals, sizeof totals / sizeof(int64_t), MPI_INT64_T, MPI_SUM, survivors);
  std::vector<int> bytes(size);
  if (LC_REAL(Gather)(&own_bytes, 1, MPI_INT, bytes.data(), 1, MPI_INT, 0, survivors) !=
      MPI_SUCCESS)
    return;
  std::vector<int> offsets(bytes.size());
  std::exclusive_scan(bytes.begin(), bytes.end(), offsets.begin(), 0);
  std::string all(offsets.back() + bytes.back(), '\0');
  const int code = LC_REAL(Gatherv)(own.data(), own_bytes, MPI_CHAR, all.data(), bytes.data(),
                                    offsets.data(), MPI_CHAR, 0, survivors);
  if (rank != 0 || code != MPI_SUCCESS) return;
  CallCounts total;
  total.add(all);
  fmt::print(stderr, "latecomer: MPI collectives, counted over all {} ranks\n{}{}", size,
             total.describe(), totals.describe());
  fmt::print(stderr, "latecomer: transport between nodes: {}\n", transport);
}

}  // namespace lc::mpi
