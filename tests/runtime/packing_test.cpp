// Packed and truncated pieces in real jobs of several nodes: sum/packing.hpp and
// protocol/schedule/refetch.hpp.

#include <filesystem>
#include <fstream>

#include "runtime/job.hpp"
#include "runtime/mechanism_uses.hpp"
#include "support/oracle.hpp"
#include "support/scoped_environment.hpp"
#include "workload/inputs.hpp"

namespace lc::test {
namespace {

using protocol::Mechanism;
using workload::DataKind;

constexpr size_t kCount = 100'001;

class Packing : public Job {
 protected:
  Inputs<double> inputs_of(DataKind kind) const {
    const workload::Inputs source(
        {.ranks = static_cast<uint32_t>(size), .vector_bytes = 8 * kCount, .data = kind});
    Inputs<double> inputs;
    for (int other = 0; other < size; ++other)
      inputs.push_back(tabulate(kCount, [&](size_t i) { return source.element(other, 0, i); }));
    return inputs;
  }

  void expect_used(Mechanism mechanism) {
    EXPECT_GT(uses_of(mechanism, comm), 0)
        << protocol::kMechanismNames[static_cast<size_t>(mechanism)];
  }

  // The payloads that this process sent for one sum of `data`, in place.
  static uint64_t bytes_sent_for(std::vector<double>& data) {
    const auto folder =
        std::filesystem::temp_directory_path() / ("lc-packing-" + std::to_string(getpid()));
    {
      const testing::ScopedEnvironment environment{{"LATECOMER_PATHS", folder}};
      latecomer::Communicator::init().allreduce(data, data);
    }
    uint64_t total = 0;
    std::ifstream file(std::filesystem::directory_iterator(folder)->path());
    for (std::string line; std::getline(file, line);) {
      if (line.find(",sent_") != std::string::npos)
        total += std::stoull(line.substr(line.rfind(',') + 1));
    }
    std::filesystem::remove_all(folder);
    return total;
  }
};

TEST_F(Packing, ALateInputOfAnyKindIsSummedExactly) {
  auto input = comm.allocate<double>(kCount);
  std::vector<double> out(kCount);
  int late = 0;
  for (const std::string_view name : workload::kDataKindNames) {
    const Inputs<double> inputs = inputs_of(*workload::data_kind_named(name));
    const std::vector<double> expected = exact_sum(inputs);
    std::ranges::copy(inputs[rank], input.begin());
    comm.barrier();
    if (rank == (late += 3) % size) std::this_thread::sleep_for(100ms);
    comm.allreduce(input, out);
    EXPECT_EQ(first_difference(out, expected), "") << name;
  }
}

TEST_F(Packing, WideDataThatCancelsAcrossNodesIsSummedExactly) {
  for (const size_t stride : {30'000, 1, 1}) {
    Inputs<double> inputs = inputs_of(DataKind::kWide);
    for (size_t i = 0; i < kCount; i += stride) {
      inputs.front()[i] = 0x1p90;
      inputs.back()[i] = -0x1p90;
    }
    std::vector<double> data = inputs[rank];
    dawdle();
    comm.allreduce(data, data);
    EXPECT_EQ(first_difference(data, exact_sum(inputs)), "");
  }
  expect_used(Mechanism::kTruncation);
}

// Ranks overwrite each piece of their inputs as its result comes, while other pieces are refetched.
TEST_F(Packing, ALibraryBufferSummedInPlaceCanBeRefetched) {
  Inputs<double> inputs = inputs_of(DataKind::kWide);
  for (size_t i = 0; i < kCount; i += kCount / 2) {
    inputs.front()[i] = 0x1p90;
    inputs.back()[i] = -0x1p90;
  }
  const std::vector<double> expected = exact_sum(inputs);
  auto data = comm.allocate<double>(kCount);
  for (int call = 0; call < 12; ++call) {
    // A new communicator truncates again, however often the last had to refetch.
    latecomer::Communicator fresh = comm.dup();
    std::ranges::copy(inputs[rank], data.begin());
    dawdle();
    fresh.allreduce(data, data);
    EXPECT_EQ(first_difference({data.begin(), data.end()}, expected), "");
    if (call == 0) expect_used(Mechanism::kTruncation);
  }
}

// The nodes in between have ordinary data, so their ranks go on folding inputs that they never
// copy.
using DirectFolds = Packing;

TEST_F(DirectFolds, TheirPiecesCanBeRefetched) {
  Inputs<double> inputs = inputs_of(DataKind::kForces);
  const Inputs<double> wide = inputs_of(DataKind::kWide);
  inputs.front() = wide.front();
  inputs.back() = wide.back();
  for (size_t i = 0; i < kCount; i += kCount / 4) {
    inputs.front()[i] = 0x1p90;
    inputs.back()[i] = -0x1p90;
  }
  std::vector<double> expected = exact_sum(inputs);
  std::vector<double> out(kCount);
  for (int call = 0; call < 40; ++call) {
    comm.barrier();
    comm.allreduce(inputs[rank], out);
    EXPECT_EQ(first_difference(out, expected), "");
    for (double& value : inputs[rank]) value *= 2;
    for (double& value : expected) value *= 2;
  }
  expect_used(Mechanism::kDirectFolds);
  expect_used(Mechanism::kTruncation);
}

// The ranks take two processors in turn, and hwloc is told that each has a memory of its own.
class DomainFolds : public Packing {
 protected:
  static constexpr size_t kLongCount = 140'001;

  static void SetUpTestSuite() {
    cpu_set_t allowed{};
    ::sched_getaffinity(0, sizeof allowed, &allowed);
    const char* own_rank = std::getenv("RANK");
    int cpu = 0;
    for (int skipped = std::stoi(own_rank ? own_rank : "0") % 2;
         !CPU_ISSET(cpu, &allowed) || skipped-- > 0;)
      cpu = (cpu + 1) % CPU_SETSIZE;
    cpu_set_t own{};
    CPU_SET(cpu, &own);
    ::sched_setaffinity(0, sizeof own, &own);
    const testing::ScopedEnvironment environment{{"HWLOC_SYNTHETIC", "package:1024 [numa] pu:1"}};
    world().barrier();
    ::sched_setaffinity(0, sizeof allowed, &allowed);
  }
};

TEST_F(DomainFolds, AddUpWhoeverIsLateOrAway) {
  const std::vector<double> in = input_of(rank, kLongCount);
  for (int call = 0; call < 3; ++call) {
    std::vector<double> out(kLongCount);
    if (call == 1 && rank == 3) std::this_thread::sleep_for(300ms);
    lc_request* request = nullptr;
    lc_iallreduce(comm.get(), in.data(), out.data(), kLongCount, LC_FLOAT64, LC_SUM, &request);
    // One domain does not wait until the other has its result.
    latecomer::Communicator other = world().dup();
    if (call == 2 && rank % 2 == 1) other.barrier();
    EXPECT_EQ(lc_wait(&request), LC_OK);
    if (call == 2 && rank % 2 == 0) other.barrier();
    EXPECT_EQ(first_difference(out, total_of(size, kLongCount)), "");
  }
  expect_used(Mechanism::kDomainFolds);
}

// A domain's sum is then truncated between nodes, and too long for its room on one.
TEST_F(DomainFolds, KeepWhatCancelsBetweenDomains) {
  std::vector<double> data = input_of(rank - 2, kLongCount);
  if (rank < 2) std::ranges::fill(data, rank == 0 ? 0x1.23456789p150 : -0x1.23456789p150);
  comm.allreduce(data, data);
  EXPECT_EQ(first_difference(data, total_of(size - 2, kLongCount)), "");
}

TEST_F(DomainFolds, ServeOtherTypesAndOperations) {
  std::vector<float> mean(2 * kLongCount, static_cast<float>(rank));
  comm.allreduce(mean, mean, LC_AVG);
  EXPECT_EQ(std::ranges::count(mean, (size - 1) / 2.0F), mean.size());
  std::vector<int32_t> most(2 * kLongCount, rank);
  comm.allreduce(most, most, LC_MAX);
  EXPECT_EQ(std::ranges::count(most, size - 1), most.size());
}

TEST_F(Packing, ZerosCostLittleMoreThanHeaders) {
  std::vector<double> data(kCount);
  data[rank] = -0.0;
  data[5000] = 1;
  EXPECT_LT(bytes_sent_for(data), kCount / 10);
  std::vector<double> expected(kCount);
  expected[5000] = size;
  EXPECT_EQ(first_difference(data, expected), "");
}

}  // namespace
}  // namespace lc::test
