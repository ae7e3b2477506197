// A connection that swallows what is written to it, and is then reset.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <set>

#include "baselines/communicator.hpp"
#include "protocol/core/stripe.hpp"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

constexpr int kNone = -1;
constexpr int kNextWithAPayload = -2;
constexpr size_t kCount = 1000;  // Short enough for the engine itself to write.

std::atomic<int> swallowing = kNone;  // A socket, or one of the above.
// The connection that replaces it may get the same descriptor, before `swallowing` is cleared.
std::atomic<uint64_t> swallowing_cookie;

uint64_t cookie_of(int socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  ::getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &size);
  return cookie;
}

constexpr size_t kLeastPieceBytes =
    10'000;  // More than a window of agreements that are sent again.
std::mutex payload_mutex;
std::set<uint64_t> payload_sockets;  // By cookie: those to which a long write has gone.

bool swallows(int socket, size_t bytes) {
  if (bytes >= kLeastPieceBytes) {
    const std::lock_guard lock(payload_mutex);
    payload_sockets.insert(cookie_of(socket));
  }
  int armed = kNextWithAPayload;
  if (bytes >= kCount && swallowing.compare_exchange_strong(armed, socket))
    swallowing_cookie = cookie_of(socket);
  return swallowing == socket && swallowing_cookie == cookie_of(socket);
}

}  // namespace
}  // namespace lc::test

// In place of the C library's.
extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int socket, const msghdr* message,
                                                          int flags) {
  size_t bytes = 0;
  for (const iovec& part : std::span(message->msg_iov, message->msg_iovlen)) bytes += part.iov_len;
  return lc::test::swallows(socket, bytes) ? bytes : ::syscall(SYS_sendmsg, socket, message, flags);
}

extern "C" [[gnu::visibility("default")]] ssize_t sendfile(int socket, int file, off_t* offset,
                                                           size_t bytes) {
  return lc::test::swallows(socket, bytes) ? bytes
                                           : ::syscall(SYS_sendfile, socket, file, offset, bytes);
}

namespace lc::test {
namespace {

// Returns once the connection has been reset.
void swallow_and_reset() {
  while (swallowing == kNextWithAPayload) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(30ms);
  ::shutdown(swallowing, SHUT_WR);
  swallowing = kNone;
}

class Reconnect : public Job, public ::testing::WithParamInterface<const char*> {
 protected:
  // `sender` is the local index of the rank whose engine carries so many doubles.
  void sum_through_resets(size_t count, int sender);
};

void Reconnect::sum_through_resets(size_t count, int sender) {
  lc_comm* baseline = nullptr;
  EXPECT_EQ(baselines::dup(comm.get(), GetParam(), &baseline), LC_OK);
  auto library_buffer = comm.allocate<double>(count);
  std::vector<double> private_buffer(count);
  for (int round = 0; round < 8; ++round) {
    const std::span<double> data = round % 2 == 0 ? std::span(private_buffer) : library_buffer;
    const int victim = (round / 2 % 2 == 0 ? 0 : size / 2) + sender;  // On each node in turn.
    if (rank == victim) swallowing = kNextWithAPayload;
    const std::jthread fault(rank == victim ? swallow_and_reset : [] {});
    for (int step = 0; comm.allreduce(int{swallowing != kNone}) > 0; ++step) {
      for (int call = 0; call < 3; ++call) {
        const double factor = 100 * round + 3 * step + call + 1;
        for (size_t i = 0; i < count; ++i) data[i] = factor * value_of(rank, i);
        ASSERT_EQ(lc_allreduce(baseline, data.data(), data.data(), count, LC_FLOAT64, LC_SUM),
                  LC_OK)
            << lc_last_error();  // On every rank.
        EXPECT_EQ(data.back(), factor * sum_of(size, count - 1));
      }
    }
  }
  EXPECT_EQ(lc_comm_free(baseline), LC_OK);
}

TEST_P(Reconnect, ABaselineSendsAgainWhatItHasFinishedWith) { sum_through_resets(kCount, 0); }

// Needs two engines on each node, and no I/O threads.
class ReconnectAStripe : public Reconnect {
 protected:
  static constexpr size_t kDividedCount = protocol::kLeastDividedBytes / sizeof(double);
};

TEST_P(ReconnectAStripe, ABaselineSendsAgainWhatItHasFinishedWith) {
  sum_through_resets(kDividedCount, size / 2 - 1);
}

// Until the idle stripe has its acknowledgements, each sum takes one more of a pool's 1,024 blocks.
TEST_P(ReconnectAStripe, ShortSumsAfterALongOneDoNotRunOutOfMemory) {
  lc_comm* baseline = nullptr;
  EXPECT_EQ(baselines::dup(comm.get(), GetParam(), &baseline), LC_OK);
  std::vector<double> data = input_of(rank, kDividedCount);
  for (int call = 0; call < 1100; ++call) {
    const size_t count = call == 0 ? kDividedCount : 1;
    ASSERT_EQ(lc_allreduce(baseline, data.data(), data.data(), count, LC_FLOAT64, LC_MAX), LC_OK)
        << lc_last_error();  // On every rank.
  }
  EXPECT_EQ(lc_comm_free(baseline), LC_OK);
}

// These need LATECOMER_SCRIPTS=long. Without pacing every rank sends, and with a window the first.
class ScriptedSums : public Reconnect {
 protected:
  static constexpr size_t kLongCount = 100'000;

  size_t count_payload_sockets() {
    const std::vector<double> input = input_of(rank, kLongCount);
    const std::vector<double> total = total_of(size, kLongCount);
    std::vector<double> output(kLongCount);
    for (int call = 0; call < 20; ++call) {
      dawdle();
      comm.allreduce(input, output);
      EXPECT_TRUE(output == total);
    }
    const std::lock_guard lock(payload_mutex);
    return payload_sockets.size();
  }
  size_t other_nodes() const { return comm.node(size - 1); }
  bool is_first() const { return rank == 0 || comm.node(rank - 1) != comm.node(rank); }
};

TEST_P(ScriptedSums, EveryRankWritesToOneRankOfEachNode) {
  const size_t sockets = count_payload_sockets();
  EXPECT_LE(sockets, other_nodes());
  EXPECT_GT(comm.allreduce(int{!is_first() && sockets > 0}), 0);
}

TEST_P(ScriptedSums, OnlyTheFirstRankWrites) {
  EXPECT_EQ(count_payload_sockets(), is_first() ? other_nodes() : 0);
}

TEST_P(ScriptedSums, OutliveResetsOfTheFirstRank) { sum_through_resets(kLongCount, 0); }

TEST_P(ScriptedSums, OutliveResetsOfAnotherRank) { sum_through_resets(kLongCount, 1); }

// These need ranks that share a core.
class CrowdedHalos : public Job {
 protected:
  void shift(int by, double factor) {
    constexpr size_t kBlockCount = 2000;
    const auto block_of = [&](int sender) {
      return tabulate(kBlockCount, [&](size_t i) { return factor * value_of(sender, i); });
    };
    const int from = (rank + size - by) % size;
    const std::vector<double> own = block_of(rank);
    std::vector<double> ghost(kBlockCount);
    comm.halo(std::array{latecomer::send_to((rank + by) % size, own)},
              std::array{latecomer::receive_from(from, ghost)});
    EXPECT_TRUE(ghost == block_of(from));
  }
};

TEST_F(CrowdedHalos, AreWrittenOnlyByFirstRanks) {
  for (int call = 0; call < 20; ++call) {
    dawdle();
    shift(call % size, call + 1);
  }
  const std::lock_guard lock(payload_mutex);
  EXPECT_EQ(payload_sockets.empty(), rank > 0 && comm.node(rank - 1) == comm.node(rank));
}

TEST_F(CrowdedHalos, OutliveResetsOfTheFirstRank) {
  for (int round = 0; round < 4; ++round) {
    if (rank == 0) swallowing = kNextWithAPayload;
    const std::jthread fault(rank == 0 ? swallow_and_reset : [] {});
    for (int call = 1; comm.allreduce(int{swallowing != kNone}) > 0; ++call)
      shift(size / 2, 100 * round + call);
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ScriptedSums, ::testing::Values("latecomer"));

const auto kBaselines = ::testing::Values("doubling", "halving", "binomial", "grid", "grid-agreed");
INSTANTIATE_TEST_SUITE_P(Each, Reconnect, kBaselines);
INSTANTIATE_TEST_SUITE_P(Each, ReconnectAStripe, kBaselines);

}  // namespace
}  // namespace lc::test
