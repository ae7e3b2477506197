// A remote write that comes late must not spoil an answer. One rank's engine is paused just before
// it hands a write to libfabric. The communicator fails, the others go on, and in the midst of
// their sums the write is let go, with rubbish for its bytes. Runs as a job of one rank a node.

#include <netinet/in.h>
#include <rdma/fi_rma.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "net/fabric/domain.hpp"
#include "net/fabric/wire.hpp"
#include "runtime/job.hpp"
#include "slots/trailer.hpp"

namespace lc::test {
namespace {

using latecomer::Communicator;
using Kind = net::fabric::Content;  // Of a write: a whole frame, or a stretch of an offered one.

constexpr int kSender = 1;
constexpr size_t kCount = 64 * kKiB;

// Stands between the library and its provider, whose endpoints all share one table of functions.
class Pause {
 public:
  static void install() {
    const std::string transport = ::getenv("LATECOMER_TRANSPORT");
    const net::fabric::Domain domain(transport.substr(transport.find(':') + 1), INADDR_LOOPBACK);
    write_ = std::exchange(domain.endpoint()->rma->writemsg, &write);
    std::signal(SIGUSR1, [](int) { resumed_ = true; });
  }
  static void arm(Kind kind) {
    kind_ = kind;
    resumed_ = false;
    state_ = State::kArmed;
  }
  // A script's poster holds a mutex that the caller needs, so its whole process stops.
  static void arm_for_slot() { stops_ = true; }
  // If not, it is called off.
  static bool happens_within(int milliseconds) {
    for (int i = 0; i < milliseconds && state_ == State::kArmed; ++i)
      std::this_thread::sleep_for(1ms);
    return !leave_armed(State::kOff);
  }
  static void await_write() {
    while (state_ == State::kPaused) std::this_thread::sleep_for(1ms);
  }

 private:
  enum class State : uint8_t { kOff, kArmed, kPaused };

  static bool leave_armed(State next) {
    State armed = State::kArmed;
    return state_.compare_exchange_strong(armed, next);
  }
  static ssize_t write(fid_ep* endpoint, const fi_msg_rma* message, uint64_t flags) {
    if (message->iov_count < 2) return write_(endpoint, message, flags);
    // No frame's end is as short.
    if (message->msg_iov[1].iov_len == sizeof(slots::Trailer) && stops_.exchange(false)) {
      std::raise(SIGSTOP);
      std::memset(message->msg_iov[0].iov_base, 0x7f, message->msg_iov[0].iov_len);
    }
    // The caller's own thread must stay free, to get the error.
    const auto* trailer = static_cast<net::fabric::Header*>(message->msg_iov[1].iov_base);
    const bool pauses = ::gettid() != ::getpid() && trailer->content == kind_;
    if (!pauses || !leave_armed(State::kPaused)) return write_(endpoint, message, flags);
    while (!resumed_) std::this_thread::sleep_for(1ms);
    std::memset(message->msg_iov[0].iov_base, 0x7f, message->msg_iov[0].iov_len);
    const ssize_t status = write_(endpoint, message, flags);
    state_ = State::kOff;
    return status;
  }

  static inline decltype(fi_ops_rma::writemsg) write_ = nullptr;
  static inline std::atomic<Kind> kind_;
  static inline std::atomic<State> state_ = State::kOff;
  static inline std::atomic<bool> resumed_ = false;
  static inline std::atomic<bool> stops_ = false;
};

enum class After : uint8_t { kFailure, kShrink, kRejoin };

class LateWrite : public testing::TestWithParam<std::tuple<Kind, After>> {
 protected:
  static void SetUpTestSuite() {
    // The sender must write results too. It would seem slow and give its share away.
    ::setenv("LATECOMER_DISABLE", "late-relief,slow-relief,straggler-as-root,slow-link-packing", 1);
    world.emplace(Communicator::init());
    Pause::install();
  }
  static void TearDownTestSuite() { world.reset(); }

  // The sender is paused in an operation that the others are waiting for, and then fails it.
  void fail(Communicator& comm) const {
    const Kind kind = std::get<Kind>(GetParam());
    const std::vector<double> input = input_of(rank, kCount);
    std::vector<double> output(kCount * comm.size());
    // Which kinds of write an operation needs depends on what has been granted by then. Slots that
    // are not used are given back, and then a body is offered.
    lc_status status = LC_OK;
    for (int tries = 0; status == LC_OK && tries < 100; ++tries) {
      if (rank == kSender) Pause::arm(kind);
      if (kind == Kind::kStretch && tries > 0) std::this_thread::sleep_for(250ms);
      lc_request* request = nullptr;
      kind == Kind::kStretch
          ? lc_iallgather(comm.get(), input.data(), output.data(), kCount, LC_FLOAT64, &request)
          : lc_iallreduce(comm.get(), input.data(), output.data(), kCount, LC_FLOAT64, LC_SUM,
                          &request);
      // On a busy machine, the others may take long to come.
      if (rank == kSender && Pause::happens_within(60 * (1 + tries))) lc_comm_abort(comm.get());
      status = lc_wait(&request);
    }
    EXPECT_EQ(status, LC_ERR_FAILED);
  }

  // Every result is kept to the end, so a write that hits one is seen whenever it comes.
  void sum_while_the_write_comes(Communicator& comm, int signal = SIGUSR1) const {
    const std::vector<double> input = input_of(comm.rank(), kCount);
    const std::vector<double> total = total_of(comm.size(), kCount);
    std::vector<const void*> results(30);
    for (const void*& result : results) {
      if (&result == &results[10] && comm.rank() == 0) ::kill(sender_, signal);
      EXPECT_EQ(lc_allreduce_shared(comm.get(), input.data(), &result, kCount, LC_FLOAT64, LC_SUM),
                LC_OK);
      std::this_thread::sleep_for(1ms);
    }
    for (const void* result : results)
      EXPECT_TRUE(result && std::memcmp(result, total.data(), kCount * sizeof(double)) == 0);
  }

  static inline std::optional<Communicator> world;
  const int rank = world->rank();

 private:
  const pid_t sender_ = world->allreduce(rank == kSender ? ::getpid() : 0);
};

TEST_P(LateWrite, SpoilsNoAnswer) {
  const After after = std::get<After>(GetParam());
  std::optional<Communicator> others = world->split(rank == kSender ? 1 : 0, rank);
  std::optional<Communicator> old = std::exchange(world, std::nullopt);
  fail(*old);
  if (after == After::kRejoin) {
    others.reset();
    world = old->rejoin();
    // The receivers' old cards close, and their memory goes back. The sender's is still in use.
    if (rank != kSender) old.reset();
    sum_while_the_write_comes(*world);
  } else if (rank != kSender) {
    if (after == After::kShrink) others = old->shrink();
    sum_while_the_write_comes(*others);
  }
  if (rank == kSender) Pause::await_write();
  if (world) return;
  if (rank != kSender && after == After::kShrink) {
    lc_comm_abort(others->get());
    failure_of([&] { others->barrier(); });
    old = std::move(others);
  }
  world = old->rejoin();
}

INSTANTIATE_TEST_SUITE_P(All, LateWrite,
                         testing::Combine(testing::Values(Kind::kFrame, Kind::kStretch),
                                          testing::Values(After::kFailure, After::kShrink,
                                                          After::kRejoin)));

using LateWriteIntoASlot = LateWrite;

TEST_F(LateWriteIntoASlot, SpoilsNoAnswerOfTheSurvivors) {
  const std::vector<double> input = input_of(rank, kCount);
  const std::vector<double> total = total_of(world->size(), kCount);
  std::vector<double> output(kCount);
  const latecomer::Failed failed = failure_of([&] {
    for (int step = 0; step < 2000; ++step) {
      if (step == 10 && rank == kSender) Pause::arm_for_slot();
      world->allreduce(input, output);
      EXPECT_TRUE(output == total);
    }
  });
  EXPECT_THAT(failed.failure().ranks, testing::ElementsAre(kSender)) << failed.what();
  if (rank == kSender) return;
  Communicator survivors = world->shrink();
  sum_while_the_write_comes(survivors, SIGCONT);
  for (int more = 0; more < 3; ++more) sum_while_the_write_comes(survivors, 0);
}

}  // namespace
}  // namespace lc::test
