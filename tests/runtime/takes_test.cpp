// Over libfabric, waiting ranks copy long bodies out of their slots, and verify them. Runs as a job
// of two nodes of two ranks. Damage ends a link's use of the fabric, so each test is a job.

#include <netinet/in.h>
#include <rdma/fi_rma.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>

#include "engine/tally.hpp"
#include "net/fabric/domain.hpp"
#include "net/fabric/wire.hpp"
#include "protocol/flow/outbox.hpp"
#include "runtime/job.hpp"
#include "runtime/turn_timer.hpp"
#include "sum/work_timer.hpp"

namespace {

thread_local bool in_turn = false;
std::atomic<uint64_t> verified_by_engine_bytes = 0;
std::atomic<uint64_t> verified_by_rank_bytes = 0;
// On a busy machine, ranks must not give their cores away, and an engine must.
std::atomic<bool> ranks_come_first = false;
std::function<void()> while_holding_a_take;  // For the rank's own thread, once.

}  // namespace

extern "C" {

void lc_turn_begins() { in_turn = true; }
void lc_turn_ends(const lc::engine::Tally* /*tally*/) {
  in_turn = false;
  if (ranks_come_first) ::syscall(SYS_sched_yield);
}
void lc_work_ends(const lc::sum::TimedWork* work) {
  if (work->kind != lc::sum::TimedWork::kTake) return;
  (in_turn ? verified_by_engine_bytes : verified_by_rank_bytes) += work->bytes;
  if (!in_turn && ::gettid() == ::getpid() && while_holding_a_take)
    std::exchange(while_holding_a_take, nullptr)();
}

[[gnu::visibility("default")]] int sched_yield() {
  return ranks_come_first ? 0 : static_cast<int>(::syscall(SYS_sched_yield));
}

// Only ranks with a core each take, so this adds some that do not exist.
[[gnu::visibility("default")]] int sched_getaffinity(pid_t pid, size_t bytes, cpu_set_t* cpus) {
  CPU_ZERO_S(bytes, cpus);
  if (::syscall(SYS_sched_getaffinity, pid, bytes, cpus) < 0) return -1;
  for (int cpu = CPU_SETSIZE - 8; cpu < CPU_SETSIZE; ++cpu) CPU_SET_S(cpu, bytes, cpus);
  return 0;
}
}

namespace lc::test {
namespace {

using engine::Event;

// Stands between the library and its provider, whose endpoints all share one table of functions.
class Damage {
 public:
  static void install() {
    const net::fabric::Domain domain("net", INADDR_LOOPBACK);
    write_ = std::exchange(domain.endpoint()->rma->writemsg, &write);
  }
  static void arm(Event kind) { kind_ = kind; }
  static bool is_done() { return kind_ == kNone; }

 private:
  static constexpr Event kNone = Event::kSendControl;

  static ssize_t write(fid_ep* endpoint, const fi_msg_rma* message, uint64_t flags) {
    const auto view = [](iovec part) {
      return ByteView(static_cast<std::byte*>(part.iov_base), part.iov_len);
    };
    std::array parts{message->msg_iov[0], message->msg_iov[1]};
    protocol::Envelope envelope;
    envelope.message.payload = make_ref<protocol::Block>();
    protocol::MessageParts rest;
    const ByteView head = net::fabric::Parsed::from(view(parts[1]))->head;
    // Of the scripts' frames, only a halo's have bodies here.
    const bool is_halo =
        WireReader(head).get<protocol::Stamp>().kind == protocol::Stamp::Kind::kScript;
    if (is_halo ? kind_ != Event::kSendHalo
                : !decode(head, envelope, rest) || engine::sending_of(envelope.message) != kind_)
      return write_(endpoint, message, flags);

    static Bytes body;
    body.assign(view(parts[0]).begin(), view(parts[0]).end());
    body[body.size() / 2] ^= std::byte{1};
    parts[0].iov_base = body.data();
    fi_msg_rma changed = *message;
    changed.msg_iov = parts.data();
    const ssize_t status = write_(endpoint, &changed, flags);
    if (status == 0) kind_ = kNone;
    return status;
  }

  static inline decltype(fi_ops_rma::writemsg) write_ = nullptr;
  static inline std::atomic<Event> kind_ = kNone;
};

class Takes : public Job {
 protected:
  static constexpr size_t kCount = 64 * kKiB;
  static constexpr size_t kHaloCount = 4 * kKiB;
  static constexpr int kHolder = 1;  // Runs no engine.

  static void SetUpTestSuite() { Damage::install(); }

  static void step(latecomer::Communicator& on, size_t halo_count = kHaloCount) {
    const int peer = on.size() - 1 - on.rank();
    const std::vector<double> face = input_of(on.rank(), halo_count);
    const std::vector<double> forces = input_of(on.rank(), kCount);
    std::vector<double> ghosts(halo_count);
    std::vector<double> total(kCount);
    const std::array sends{latecomer::send_to(peer, face)};
    const std::array receives{latecomer::receive_from(peer, ghosts)};
    EXPECT_EQ(on.allreduce(1.0), on.size());
    std::array<lc_request*, 2> requests{};
    latecomer::detail::check(lc_ihalo(on.get(), sends.data(), 1, receives.data(), 1, &requests[0]),
                             on.get());
    latecomer::detail::check(lc_iallreduce(on.get(), forces.data(), total.data(), kCount,
                                           LC_FLOAT64, LC_SUM, &requests[1]),
                             on.get());
    for (lc_request*& request : requests) {
      // In such short waits that the rank never goes to sleep.
      for (int done = 0; ranks_come_first && done == 0;)
        EXPECT_EQ(lc_wait_for(&request, 1e-3, &done), LC_OK);
    }
    latecomer::detail::check(lc_wait_all(requests.size(), requests.data()), on.get());
    EXPECT_TRUE(ghosts == input_of(peer, halo_count));
    EXPECT_TRUE(total == total_of(on.size(), kCount));
  }

  // Until it holds on all ranks. On a busy machine, few steps find the ranks on their cores.
  template <typename Done>
  bool step_until(Done done, size_t halo_count = kHaloCount) {
    for (int steps = 0; steps < 2000; ++steps) {
      step(comm, halo_count);
      if (comm.allreduce(done() ? 1 : 0) == size) return true;
    }
    return false;
  }

  void expect_damage_to_be_mended(Event kind) {
    for (int steps = 0; steps < 5; ++steps) step(comm);
    if (rank == 0) Damage::arm(kind);
    EXPECT_TRUE(step_until(Damage::is_done));
    step(comm);
  }

  void expect_survivors_to_go_on() {
    latecomer::Communicator others = *comm.split(rank == kHolder ? 1 : 0, rank);
    if (rank == kHolder) while_holding_a_take = fault;
    const latecomer::Failed failed = failure_of([&] { step_until([] { return false; }); });
    EXPECT_THAT(failed.failure().ranks, testing::ElementsAre(kHolder)) << failed.what();
    if (rank == kHolder) return;
    latecomer::Communicator smaller = comm.shrink();
    for (int steps = 0; steps < 40; ++steps) {
      if (steps == 20 && rank == 0 && resumes) ::kill(holder, SIGCONT);
      step(others);
      step(smaller);
    }
  }

  const pid_t holder = comm.allreduce(rank == kHolder ? ::getpid() : 0);
  std::function<void()> fault;
  bool resumes = false;
};

TEST_F(Takes, RanksAndNotEnginesVerifyASteadyStep) {
  latecomer::Communicator node = *comm.split(rank / 2, rank);
  ranks_come_first = true;
  // On a slow machine an engine always has to help, and its own rank's halo is left to it. But it
  // fails if it also verifies the addends, the results or the other rank's longer halo.
  for (const size_t halo_count : {kHaloCount, 10 * kHaloCount}) {
    bool seen = false;
    const auto ranks_did_most = [&] {
      // That process has no engine, and takes turns only for its own halo.
      if (rank % 2 == kHolder) verified_by_rank_bytes += verified_by_engine_bytes.exchange(0);
      const uint64_t by_ranks = node.allreduce(verified_by_rank_bytes.exchange(0));
      const uint64_t by_engines = node.allreduce(verified_by_engine_bytes.exchange(0));
      return seen |= by_ranks > 2 * by_engines;
    };
    EXPECT_TRUE(step_until(ranks_did_most, halo_count));
  }
}

TEST_F(Takes, DamageToAnAddend) { expect_damage_to_be_mended(Event::kSendContribution); }
TEST_F(Takes, DamageToAResult) { expect_damage_to_be_mended(Event::kSendResult); }
TEST_F(Takes, DamageToAHalo) { expect_damage_to_be_mended(Event::kSendHalo); }

// For so long that the sender sends the body again over TCP.
TEST_F(Takes, AHolderPauses) {
  latecomer::Communicator others = *comm.split(rank == kHolder ? 1 : 0, rank);
  if (rank == kHolder) while_holding_a_take = [] { std::this_thread::sleep_for(600ms); };
  const std::jthread beside([&] {
    for (int steps = 0; steps < 50; ++steps) step(others);
  });
  EXPECT_TRUE(step_until([] { return !while_holding_a_take; }));
}

TEST_F(Takes, AHolderIsStopped) {
  fault = [] { std::raise(SIGSTOP); };
  resumes = true;
  expect_survivors_to_go_on();
}

// With status 0, so that the launcher reports no failure.
TEST_F(Takes, AHolderDies) {
  fault = [] { ::_exit(0); };
  expect_survivors_to_go_on();
}

}  // namespace
}  // namespace lc::test
