// Shows which calls reach the scripts. The first test needs several nodes.

#include <sched.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "runtime/job.hpp"
#include "runtime/mechanism_uses.hpp"
#include "support/scoped_environment.hpp"

namespace lc::test {
namespace {

class Scripts : public Job {
 protected:
  // How many operations the nodes together have committed from scripts, in a job that makes
  // `calls`. The job's own barriers are left out: it makes `operations` between them.
  template <typename Calls>
  int count_played(const char* scripts, int operations, Calls calls) {
    int id = getpid();
    comm.broadcast(std::span(&id, 1), 0);
    const auto folder = std::filesystem::temp_directory_path() /
                        ("lc-scripts-" + std::to_string(id) + "-" + std::to_string(++jobs_));
    {
      const testing::ScopedEnvironment environment{{"LATECOMER_PATHS", folder},
                                                   {"LATECOMER_SCRIPTS", scripts}};
      latecomer::Communicator job = latecomer::Communicator::init();
      calls(job);
    }
    comm.barrier();
    int played = 0;
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
      std::ifstream lines(file.path());
      for (std::string line; std::getline(lines, line);) {
        const size_t end = line.find(",played,");
        if (end == std::string::npos) continue;
        const int seq = std::stoi(line.substr(line.rfind(',', end - 1) + 1));
        played += seq > 1 && seq <= 1 + operations;
      }
    }
    comm.barrier();
    if (rank == 0) std::filesystem::remove_all(folder);
    return played;
  }

  // Five long sums and five short ones, all in flight at once.
  void sum_in_turn(latecomer::Communicator& job) {
    std::vector<std::vector<double>> vectors;
    for (size_t i = 0; i < 10; ++i) vectors.push_back(input_of(rank, i % 2 ? i : 50'000 + i));
    std::vector<latecomer::Request> requests;
    for (std::vector<double>& vector : vectors) {
      dawdle();
      requests.push_back(job.iallreduce(vector, vector));
    }
    for (latecomer::Request& request : requests) request.wait();
    for (const std::vector<double>& vector : vectors)
      EXPECT_TRUE(vector == total_of(size, vector.size()));
  }

 private:
  int jobs_ = 0;
};

TEST_F(Scripts, PlayShortCallsAndThoseThatTheSettingNames) {
  const int nodes = comm.node(size - 1) + 1;
  const auto sums = [&](latecomer::Communicator& job) { sum_in_turn(job); };
  EXPECT_EQ(count_played("", 10, sums), 5 * nodes);
  EXPECT_EQ(count_played("long", 10, sums), 10 * nodes);
}

TEST_F(Scripts, PlayHalos) {
  const int nodes = comm.node(size - 1) + 1;
  const auto halos = [&](latecomer::Communicator& job) {
    for (int call = 0; call < 10; ++call) {
      int ghost = -1;
      const lc_halo_send send{(rank + 1) % size, &rank, sizeof rank};
      const lc_halo_receive receive{(rank + size - 1) % size, &ghost, sizeof ghost};
      EXPECT_EQ(lc_halo(job.get(), &send, 1, &receive, 1), LC_OK);
      EXPECT_EQ(ghost, receive.rank);
    }
  };
  EXPECT_EQ(count_played("", 10, halos), 10 * nodes);
}

// Long enough for rings, where each rank has a core. In the last step nobody is late.
TEST_F(Scripts, SumLongVectorsWhicheverRankIsLate) {
  const testing::ScopedEnvironment one_cache{{"HWLOC_SYNTHETIC", "l3:1 pu:1024"}};
  constexpr size_t kCount = 300'001;
  const int nodes = comm.node(size - 1) + 1;
  const std::vector<double> total = total_of(size, kCount);
  const auto sums = [&](latecomer::Communicator& job) {
    for (int late = 0; late <= size; ++late) {
      std::vector<double> vector = input_of(rank, kCount);
      job.barrier();
      if (rank == late) std::this_thread::sleep_for(std::chrono::milliseconds(5));
      job.allreduce(vector, vector);
      EXPECT_TRUE(vector == total) << "with rank " << late << " late";
    }
  };
  // One node plays no barriers.
  EXPECT_EQ(count_played("long", 2 * (size + 1), sums), (size + 1) * (nodes == 1 ? 1 : 2 * nodes));
}

// On one core each, and on a link that needs them all, ranks send while they stage.
TEST_F(Scripts, GoOnWithoutARankThatHasSentWhileItStaged) {
  cpu_set_t allowed{};
  cpu_set_t own{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  CPU_SET(::sched_getcpu(), &own);
  ::sched_setaffinity(0, sizeof own, &own);
  const testing::ScopedEnvironment environment{{"LATECOMER_SCRIPTS", "long"},
                                               {"LATECOMER_PACING", "off"}};
  latecomer::Communicator job = latecomer::Communicator::init();
  for (int step = 0; step < 2 * size; ++step) {
    const bool leaves = rank == step % size;
    std::vector<double> vector = input_of(rank, step < size ? 300'001 : 900'001);
    latecomer::Request request = job.iallreduce(vector, vector);
    if (leaves) comm.barrier();
    request.wait();
    if (!leaves) comm.barrier();
    EXPECT_TRUE(vector == total_of(size, vector.size())) << "in step " << step;
  }
  ::sched_setaffinity(0, sizeof allowed, &allowed);
}

using SteppingOut = Job;

// One rank is late, or one in each half of the job, or the two of a node.
TEST_F(SteppingOut, SumsStayExactWhoeverIsLate) {
  constexpr size_t kCount = 60'001;
  const std::vector<double> total = total_of(size, kCount);
  for (const int other : {0, size / 2 + 1, 1}) {
    for (int late = 0; late < size; ++late) {
      std::vector<double> vector = input_of(rank, kCount);
      comm.barrier();
      if (rank == late || rank == (late + other) % size)
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
      comm.allreduce(vector, vector);
      EXPECT_TRUE(vector == total) << "with rank " << late << " late";
    }
  }
  EXPECT_GE(uses_of(protocol::Mechanism::kSteppingOut, comm), 1);
  EXPECT_GE(uses_of(protocol::Mechanism::kLatePacking, comm), 1);
}

TEST_F(Scripts, PlayLongCallsOfEveryKind) {
  constexpr size_t kBlock = 20'001;
  const auto calls = [&](latecomer::Communicator& job) {
    const std::vector<double> block = input_of(rank, kBlock);
    const std::vector<double> whole = input_of(rank, size * kBlock);
    std::vector<double> out = input_of(rank, size * kBlock);
    job.broadcast(std::span(out), size - 1);
    EXPECT_TRUE(out == input_of(size - 1, size * kBlock));
    job.allgather(block, out);
    EXPECT_TRUE(std::ranges::equal(std::span(out).last(kBlock), input_of(size - 1, kBlock)));
    job.reduce(whole, out, LC_SUM, 1);
    EXPECT_TRUE(rank != 1 || out == total_of(size, size * kBlock));
    job.reduce_scatter(whole, std::span(out).first(kBlock));
    EXPECT_EQ(out[0], total_of(size, size * kBlock)[rank * kBlock]);
  };
  EXPECT_EQ(count_played("long", 4, calls), 4 * (comm.node(size - 1) + 1));
}

using ScriptedPacking = Job;

TEST_F(ScriptedPacking, LeavesOutZeros) {
  std::vector<double> data(100'001);
  std::vector<double> total(data.size());
  for (size_t i = 3; i < data.size(); i += 97)
    data[i] = rank + 1, total[i] = size * (size + 1) / 2.0;
  comm.allreduce(data, data);
  EXPECT_TRUE(data == total);
  EXPECT_GT(uses_of(protocol::Mechanism::kZeroPacking, comm), 0);
}

TEST_F(Scripts, RefuseAnUnknownWord) {
  const testing::ScopedEnvironment environment{{"LATECOMER_SCRIPTS", "all"}};
  EXPECT_THAT(
      [] { latecomer::Communicator::init(); },
      ::testing::ThrowsMessage<latecomer::Error>(::testing::HasSubstr("LATECOMER_SCRIPTS")));
}

}  // namespace
}  // namespace lc::test
