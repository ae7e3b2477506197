// A split is one step in its parent's order, whatever other threads call meanwhile.

#include <fcntl.h>
#include <unistd.h>

#include <future>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using latecomer::Communicator;

class SplitOrder : public Job {
 protected:
  // Until so many splits of `comm` have begun on this rank, as its history tells.
  void await_splits(size_t count) {
    for (size_t found = 0; found < count; std::this_thread::sleep_for(1ms)) {
      const std::string text = history();
      found = 0;
      for (size_t at = 0; (at = text.find(" comm_split", at)) != std::string::npos; ++at) ++found;
    }
  }

 private:
  std::string history() {
    std::array<int, 2> ends{};
    EXPECT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
    comm.dump(ends[1]);
    std::string text(16'384, '\0');
    text.resize(::read(ends[0], text.data(), text.size()));
    for (const int end : ends) ::close(end);
    return text;
  }
};

// Rank 0 makes each call on a thread of its own, before the others have made any.
TEST_F(SplitOrder, TwoThreadsGetCopiesOfTheirOwn) {
  const auto policy = rank == 0 ? std::launch::async : std::launch::deferred;
  std::vector<std::future<Communicator>> copies;
  for (size_t count = 1; count <= 2; ++count) {
    copies.push_back(std::async(policy, [&] { return comm.dup(); }));
    if (rank == 0) await_splits(count);
  }
  world().barrier();
  Communicator first = copies[0].get();
  Communicator second = copies[1].get();
  EXPECT_NE(first.id(), second.id());
  std::array ones{1.0};
  std::array thousands{1000.0};
  latecomer::Request request = first.iallreduce(ones, ones);
  second.allreduce(thousands, thousands);
  request.wait();
  EXPECT_EQ(ones[0], size);
  EXPECT_EQ(thousands[0], 1000 * size);
}

// The others come only once the sum has been started, so starting it must not wait for the split.
TEST_F(SplitOrder, AnotherThreadsRequestComesAfterTheWholeSplit) {
  auto made = std::async(std::launch::async, [&] {
    if (rank != 0) world().barrier();
    return comm.dup();
  });
  rank == 0 ? await_splits(1) : made.wait();
  std::array values{1.0};
  latecomer::Request request = comm.iallreduce(values, values);
  if (rank == 0) world().barrier();
  request.wait();
  EXPECT_EQ(values[0], size);
  EXPECT_EQ(made.get().allreduce(1), size);
}

}  // namespace
}  // namespace lc::test
