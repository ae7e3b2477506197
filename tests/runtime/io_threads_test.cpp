// Needs two nodes of three ranks.

#include <sched.h>

#include <filesystem>
#include <fstream>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

class IoThreads : public Job {
 protected:
  struct Usage {
    int threads = 0;
    int64_t switches = 0;  // Away from a core, for any reason.
  };

  static Usage usage() {
    Usage total;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::ifstream status(task.path() / "status");
      std::string key;
      std::string value;
      if (!(status >> key >> value) || value != "lc-io") continue;
      ++total.threads;
      while (status >> key) {
        int64_t count = 0;
        if (key.ends_with("_ctxt_switches:") && status >> count) total.switches += count;
      }
    }
    return total;
  }

  void sum(size_t count, int calls) {
    const std::vector<double> in = input_of(rank, count);
    std::vector<double> out(count);
    for (int call = 0; call < calls; ++call) comm.allreduce(in, out);
    EXPECT_TRUE(out == total_of(size, count));
  }

  bool each_rank_has_a_core() {
    cpu_set_t cpus{};
    ::sched_getaffinity(0, sizeof cpus, &cpus);
    const std::span words(reinterpret_cast<uint64_t*>(&cpus), sizeof cpus / sizeof(uint64_t));
    comm.allreduce(words, words, LC_BIT_OR);
    return CPU_COUNT(&cpus) >= size;
  }
};

TEST_F(IoThreads, WorkOnlyWhileRanksWaitForALongVector) {
  const int expected = each_rank_has_a_core() && rank % 3 == 0 ? 2 : 0;
  sum(1000, 20);
  EXPECT_EQ(usage().threads, 0);

  sum(500'000, 20);
  std::this_thread::sleep_for(500ms);
  const Usage after_long_vectors = usage();
  EXPECT_EQ(after_long_vectors.threads, expected);
  EXPECT_GE(after_long_vectors.switches, 2 * expected) << "each was woken, and sleeps again";

  sum(1000, 200);
  std::this_thread::sleep_for(100ms);
  EXPECT_LE(usage().switches, after_long_vectors.switches + expected);
}

}  // namespace
}  // namespace lc::test
