// A poster that sees no commit in time sends its pieces again, as frames. Those can outlast their
// operation, whose memory the next one uses. That must neither spoil an answer nor fail a healthy
// job. Runs as a job of one rank a node, with long calls from scripts.

#include <netinet/in.h>
#include <rdma/fi_rma.h>

#include <atomic>

#include "base/wire.hpp"
#include "net/fabric/domain.hpp"
#include "runtime/job.hpp"
#include "slots/trailer.hpp"

namespace lc::test {
namespace {

constexpr int kWitness = 0;
constexpr size_t kCount = 64 * kKiB;
// With the job's timeout of 8 s, a poster's patience is 200 ms. A frame that is stuck then goes
// over TCP 200 to 300 ms later. So the first vote comes between the two, and the others after both.
constexpr std::array kDelaysOfVotes{270ms, 600ms};

// Stands between the library and its provider, whose endpoints all share their tables of functions.
struct Provider {
  static void install() {
    const net::fabric::Domain domain("net", INADDR_LOOPBACK);
    real_write = std::exchange(domain.endpoint()->rma->writemsg, &write);
    real_send = std::exchange(domain.endpoint()->msg->send, &send);
    real_inject = std::exchange(domain.endpoint()->msg->inject, &inject);
  }
  static ssize_t write(fid_ep* endpoint, const fi_msg_rma* message, uint64_t flags) {
    const iovec& end = message->msg_iov[message->iov_count - 1];
    // Only an agreement's message is written from one place, and no frame's end is as short.
    if (message->iov_count == 1) {
      const ByteView bytes(static_cast<const std::byte*>(end.iov_base), end.iov_len);
      const auto trailer = WireReader(bytes.last(sizeof(slots::Trailer))).get<slots::Trailer>();
      if (trailer.gist.votes != 0 && votes_delayed < kDelaysOfVotes.size())
        std::this_thread::sleep_for(kDelaysOfVotes[votes_delayed++]);
    } else if (frames_are_stuck && end.iov_len != sizeof(slots::Trailer)) {
      return -FI_EAGAIN;
    }
    return real_write(endpoint, message, flags);
  }
  static ssize_t send(fid_ep* endpoint, const void* bytes, size_t length, void* descriptor,
                      fi_addr_t to, void* context) {
    return frames_are_stuck ? -FI_EAGAIN
                            : real_send(endpoint, bytes, length, descriptor, to, context);
  }
  static ssize_t inject(fid_ep* endpoint, const void* bytes, size_t length, fi_addr_t to) {
    return frames_are_stuck ? -FI_EAGAIN : real_inject(endpoint, bytes, length, to);
  }

  static inline decltype(fi_ops_rma::writemsg) real_write = nullptr;
  static inline decltype(fi_ops_msg::send) real_send = nullptr;
  static inline decltype(fi_ops_msg::inject) real_inject = nullptr;
  static inline std::atomic<bool> frames_are_stuck = false;
  static inline std::atomic<size_t> votes_delayed = kDelaysOfVotes.size();
};

TEST(SecondCopy, ThatIsWithdrawnFailsNoNodeThatAwaitsTheCommit) {
  Provider::install();
  latecomer::Communicator world = latecomer::Communicator::init();
  int step = 0;
  const auto sum = [&](int times) {
    for (const int end = step + times; step < end; ++step) {
      const auto input = [&](size_t i) { return value_of(world.rank(), i + step); };
      const auto total = [&](size_t i) { return sum_of(world.size(), i + step); };
      std::vector<double> output(kCount);
      world.allreduce(tabulate(kCount, input), output);
      EXPECT_TRUE(output == tabulate(kCount, total));
    }
  };
  // Until the posters have found each other, votes go as frames too.
  int delayed = 0;
  for (int tries = 0; tries < 50 && delayed == 0; ++tries) {
    sum(10);
    if (world.rank() == kWitness) Provider::votes_delayed = 0;
    Provider::frames_are_stuck = true;
    sum(2);
    Provider::frames_are_stuck = false;
    const size_t own = Provider::votes_delayed.exchange(kDelaysOfVotes.size());
    delayed = world.allreduce(world.rank() == kWitness && own == kDelaysOfVotes.size() ? 1 : 0);
  }
  EXPECT_EQ(delayed, 1);
  sum(10);
}

}  // namespace
}  // namespace lc::test
