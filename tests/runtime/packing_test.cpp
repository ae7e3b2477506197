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
