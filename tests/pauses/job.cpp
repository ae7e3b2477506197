#include "pauses/job.hpp"

#include <fmt/ranges.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "net/fabric/flow_rules.hpp"
#include "pauses/program.hpp"

namespace lc::pauses {

namespace {

using namespace std::chrono_literals;

constexpr int kMostRanks = 8;
// A job has hung once nothing has been written to its shared memory for this long.
constexpr Duration kLongestStandstill = 60s;

// The node of each rank. The seeds take them in turn.
const std::vector<std::vector<int>> kLayouts{
    {0, 0, 1, 1}, {0, 0, 0}, {0, 0, 0, 1, 2}, {0, 1, 2}, {0, 0, 0, 0, 0, 0, 1}, {0, 1, 1, 2, 2, 3}};

struct Setup {
  static Setup draw(uint64_t seed) {
    Dice dice(seed);
    Setup setup{kLayouts[seed % kLayouts.size()]};
    const int ranks = setup.node_of.size();
    setup.cores = dice.one_of({2, ranks, CPU_SETSIZE});
    setup.piece_bytes = dice.one_of({0, 1024, 4096});
    setup.row_nodes = dice.one_of({0, 2});
    setup.address_space_bytes = dice.percent(40) ? 4 * kMiB : 0;
#ifdef LATECOMER_HAS_LIBFABRIC
    // Peers then write into slots.
    if (dice.percent(30)) setup.transport = "libfabric:net";
#endif
    return setup;
  }

  std::vector<int> node_of;  // By rank.
  int cores;                 // They decide who spins, and who drives the engine.
  int piece_bytes;
  int row_nodes;
  uint64_t address_space_bytes;
  const char* transport = "tcp";
  int pretended_cores = 0;
};

// Where the ranks meet at the start.
struct Meeting {
  std::atomic<int> arrivals;
  std::array<std::array<char, 64 * kKiB>, kMostRanks> posts;
};

struct Member {
  Meeting& meeting;
  int rank;
  int size;
  int barriers = 0;

  void barrier() {
    ++meeting.arrivals;
    for (++barriers; meeting.arrivals < barriers * size;) std::this_thread::sleep_for(100us);
  }

  static int allgather(const void* mine, void* all, size_t bytes, void* context) {
    Member& self = *static_cast<Member*>(context);
    if (bytes > self.meeting.posts[0].size()) return 1;
    std::memcpy(self.meeting.posts[self.rank].data(), mine, bytes);
    self.barrier();
    for (int other = 0; other < self.size; ++other)
      std::memcpy(static_cast<char*>(all) + other * bytes, self.meeting.posts[other].data(), bytes);
    self.barrier();
    return 0;
  }
};

void keep_to_cores(int cores, uint64_t seed) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  for (Dice dice(seed); CPU_COUNT(&allowed) > cores;) {
    const uint32_t cpu = dice.below(CPU_SETSIZE);
    CPU_CLR(cpu, &allowed);
  }
  ::sched_setaffinity(0, sizeof allowed, &allowed);
}

int run_rank(const Setup& setup, uint64_t seed, Repertoire repertoire, Member member) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  keep_to_cores(setup.cores, seed);
  pretend_address_space(setup.address_space_bytes);
  pretend_cores(setup.pretended_cores);
  for (const auto& [name, value] : {std::pair("LATECOMER_NODE", setup.node_of[member.rank]),
                                    {"LATECOMER_PIECE_BYTES", setup.piece_bytes},
                                    {"LATECOMER_ROW_NODES", setup.row_nodes}}) {
    ::setenv(name, std::to_string(value).c_str(), 1);
  }
  ::setenv("LATECOMER_TRANSPORT", setup.transport, 1);
  lc_config config = LC_CONFIG_INIT;
  config.allgather = Member::allgather;
  config.allgather_context = &member;
  config.rank = member.rank;
  config.size = member.size;
  config.interface = "lo";
  config.timeout_s = 20;  // Many pauses in a row must not look like a lost rank.
  try {
    lc_comm* world = nullptr;
    if (lc_init(&config, &world) != LC_OK) throw Violation(lc_last_error());
    run_program(world, seed, repertoire);
    if (lc_comm_free(world) != LC_OK) throw Violation(lc_last_error());
    return 0;
  } catch (const Violation& violation) {
    fmt::print(stderr, "FAILED seed {}, rank {}: {}\n", seed, member.rank, violation.what());
    return 1;
  }
}

bool await_ranks(uint64_t seed, std::map<pid_t, int>& running, const JobPauses& pauses) {
  uint64_t writes = 0;
  Time last_write = monotonic_now();
  while (!running.empty()) {
    int status = 0;
    if (const pid_t pid = ::waitpid(-1, &status, WNOHANG); pid > 0) {
      const int rank = running.extract(pid).mapped();
      if (WIFSIGNALED(status))
        fmt::print(stderr, "FAILED seed {}, rank {}: {}\n", seed, rank,
                   ::strsignal(WTERMSIG(status)));
      if (status != 0) return false;
    }
    std::this_thread::sleep_for(2ms);
    if (std::exchange(writes, pauses.writes) != writes) last_write = monotonic_now();
    if (monotonic_now() < last_write + kLongestStandstill) continue;
    fmt::print(stderr, "FAILED seed {}: the job has hung\n", seed);
    return false;
  }
  return true;
}

}  // namespace

bool run_job(uint64_t seed, Variant variant, Coverage& coverage) {
  Setup setup = Setup::draw(seed);
  if (variant.through_slots) {
    if (setup.node_of.back() == 0) setup.node_of = {0, 0, 0, 1, 1, 1};  // One node has no slots.
    setup.transport = "libfabric:net";
    setup.piece_bytes = 2 * net::fabric::kMostCopiedBytes;
    setup.address_space_bytes = 0;  // With little, no rank maps the slots.
    setup.pretended_cores = setup.node_of.size() - 1;
  }
  const int size = setup.node_of.size();
  auto& meeting = make_inherited<Meeting>();
  auto& pauses = make_inherited<JobPauses>();
  std::map<pid_t, int> running;
  for (int rank = 0; rank < size; ++rank) {
    const pid_t pid = ::fork();
    if (pid < 0) return false;
    if (pid == 0) {
      start_pausing(seed / kLayouts.size(), rank, pauses, coverage);
      ::_exit(run_rank(setup, seed, variant.repertoire, {meeting, rank, size}));
    }
    running[pid] = rank;
  }
  if (await_ranks(seed, running, pauses)) return true;
  for (const auto& [pid, rank] : running) ::kill(pid, SIGKILL);
  fmt::print(stderr, "Seed {} has its ranks on nodes {}, over {}. {}", seed, setup.node_of,
             setup.transport, describe_latest(pauses));
  return false;
}

}  // namespace lc::pauses
