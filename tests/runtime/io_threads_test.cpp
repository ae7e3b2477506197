// The threads that carry a node's traffic.

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/socket.h>

#include <filesystem>
#include <fstream>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

// Needs two nodes of three ranks.
class IoThreads : public Job {
 protected:
  struct Usage {
    int threads = 0;
    int awake = 0;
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
        if (key == "State:" && status >> value) total.awake += value != "S";
        int64_t count = 0;
        if (key.ends_with("_ctxt_switches:") && status >> count) total.switches += count;
      }
    }
    return total;
  }

  // Once the threads have gone to sleep.
  Usage settled_usage() {
    comm.barrier();
    Usage total = usage();
    for (int64_t before = -1; total.awake > 0 || total.switches != before; total = usage()) {
      before = total.switches;
      std::this_thread::sleep_for(150ms);
    }
    comm.barrier();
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

// So few payloads pass that the link is not judged, which on a busy machine could go either way.
TEST_F(IoThreads, WorkOnlyWhileRanksWaitForALongVector) {
  constexpr size_t kLong = 70'000;
  if (!each_rank_has_a_core()) GTEST_SKIP() << "ranks lend only cores of their own";
  const int expected = rank % 3 == 0 ? 2 : 0;
  sum(100, 20);
  EXPECT_EQ(usage().threads, 0);

  sum(kLong, 1);
  const Usage started = settled_usage();
  EXPECT_EQ(started.threads, expected);

  if (rank % 3 == 0) std::this_thread::sleep_for(300ms);
  sum(kLong, 1);
  const Usage after_waiting = settled_usage();
  EXPECT_EQ(after_waiting.switches > started.switches, expected > 0);

  sum(100, 200);
  EXPECT_EQ(settled_usage().switches, after_waiting.switches);
}

class Fallback : public Job {};

// With nodes of seven ranks, a card would be given three engines.
TEST_F(Fallback, AutoThatChoosesTcpRunsOneEngineOnANode) {
  if (!std::string_view(lc_comm_transport(comm.get())).starts_with("tcp"))
    GTEST_SKIP() << "this machine has a card";
  const std::vector<double> in = input_of(rank, 1 << 19);
  std::vector<double> out(in.size());
  for (int call = 0; call < 3; ++call) comm.allreduce(in, out);
  uint64_t received = 0;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    tcp_info info{};
    socklen_t bytes = sizeof info;
    if (::getsockopt(std::stoi(file.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &bytes) == 0)
      received += info.tcpi_bytes_received;
  }
  const int engines = received > 64 * 1024 ? 1 : 0;
  EXPECT_EQ(comm.allreduce(engines), comm.node(size - 1) + 1);
}

}  // namespace
}  // namespace lc::test
