// One rank is far behind in every step. The recorded paths must show that its node was then sent
// the others' sum, and made the results itself.

#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "runtime/job.hpp"
#include "support/scoped_environment.hpp"

namespace lc::test {
namespace {

constexpr size_t kCount = 20'001;
constexpr int kSteps = 40;
// A step has a small sum and then a vector, and the first operation is lc_init's barrier.
constexpr int kOperationsInAStep = 2;
constexpr int kFirstVector = 3;
// A node becomes the straggler only if it is late by about as long as the call then takes.
#ifdef __SANITIZE_THREAD__
constexpr auto kLateness = 250ms;
#else
constexpr auto kLateness = 50ms;
#endif

enum Buffers { kPrivate, kPrivateInPlace, kLibraryInPlace, kSharedResult, kKindsOfBuffers };

class Straggler : public Job, public ::testing::WithParamInterface</*local=*/bool> {
 protected:
  template <typename AnyRequest>
  static auto await(AnyRequest& request) -> decltype(request.wait()) {
    return GetParam() ? request.wait_local() : request.wait();
  }

  int late_rank(int step) const { return changes ? 5 * step % size : size - 1; }

  void play_step(latecomer::Communicator& traced, int step) {
    const int buffers = step % kKindsOfBuffers;
    const std::span<double> in = buffers >= kLibraryInPlace ? std::span(library_) : std::span(own_);
    const std::span<double> out = buffers == kPrivate ? std::span(result_) : in;
    for (size_t i = 0; i < kCount; ++i) in[i] = value_of(rank, i + step);
    const auto expected = tabulate(kCount, [&](size_t i) { return sum_of(size, i + step); });
    double energy = value_of(rank, step);
    if (rank == late_rank(step)) std::this_thread::sleep_for(kLateness);

    latecomer::Request small = traced.iallreduce({&energy, 1}, std::span(&energy, 1));
    const auto check = [&](std::span<const double> total) {
      EXPECT_TRUE(std::ranges::equal(total, expected)) << step;
      EXPECT_EQ(energy, sum_of(size, step));
      std::ranges::fill(in, -1);
      traced.agree();
    };
    if (buffers == kSharedResult) {
      auto request = traced.iallreduce_shared(in);
      return check(await(request));
    }
    latecomer::Request request = traced.iallreduce(in, out);
    await(request);
    check(out);
  }

  void play(const std::filesystem::path& folder) {
    const testing::ScopedEnvironment environment{{"LATECOMER_PATHS", folder}};
    latecomer::Communicator traced = latecomer::Communicator::init();
    library_ = traced.allocate<double>(kCount);
    for (int step = 0; step < kSteps; ++step) play_step(traced, step);
    library_ = {};
  }

  // By operation, the kinds of event that the engine of that rank's node saw.
  std::map<int, std::set<std::string>> read(const std::filesystem::path& folder, int of) const {
    int engine = 0;
    while (comm.node(engine) != comm.node(of)) ++engine;
    std::ifstream file(folder / ("paths-" + std::to_string(engine) + ".csv"));
    std::map<int, std::set<std::string>> events;
    for (std::string line; std::getline(file, line);) {
      std::ranges::replace(line, ',', ' ');
      std::string unused;
      std::string what;
      int seq = 0;
      if (std::istringstream(line) >> unused >> unused >> seq >> what) events[seq].insert(what);
    }
    return events;
  }

  static bool made_the_results(const std::set<std::string>& events) {
    const auto is_a_result = [](auto& what) { return what.starts_with("received_result"); };
    const auto was_sent = [](auto& what) { return what.starts_with("sent_result"); };
    return std::ranges::any_of(events, was_sent) && std::ranges::none_of(events, is_a_result);
  }

  std::filesystem::path play_and_record() {
    int id = getpid();
    comm.broadcast(std::span(&id, 1), 0);
    auto folder = std::filesystem::temp_directory_path() / ("lc-last-" + std::to_string(id));
    play(folder);
    comm.barrier();
    return folder;
  }

  void check_the_last_node(bool is_root) {
    const auto folder = play_and_record();
    if (rank != 0) return;

    auto events = read(folder, size - 1);
    std::filesystem::remove_all(folder);
    std::set<int> buffers_as_root;
    bool small_sums_came_ahead = false;
    for (int step = 0; step < kSteps; ++step) {
      const int seq = kFirstVector + kOperationsInAStep * step;
      if (made_the_results(events[seq])) buffers_as_root.insert(step % kKindsOfBuffers);
      EXPECT_TRUE(step > 0 || buffers_as_root.empty()) << "it cannot have been known so soon";
      small_sums_came_ahead |= events[seq - 1].contains("received_for_straggler");
    }
    EXPECT_EQ(buffers_as_root.size(), is_root ? kKindsOfBuffers : 0);
    EXPECT_EQ(small_sums_came_ahead, GetParam());
  }

  bool changes = false;

 private:
  std::vector<double> own_ = std::vector<double>(kCount);
  std::vector<double> result_ = std::vector<double>(kCount);
  latecomer::Buffer<double> library_;
};

TEST_P(Straggler, MakesTheResultsItselfIfItCompletesLocally) { check_the_last_node(GetParam()); }

TEST_P(Straggler, NeedNotCompleteLocallyIfItsNodeCanClaim) { check_the_last_node(true); }

TEST_P(Straggler, MayBeAnotherNodeInEachStep) {
  changes = true;
  const auto folder = play_and_record();
  if (rank != 0) return;

  std::set<int> buffers_as_root;
  std::set<int> roots;
  for (int step = 0; step < kSteps; ++step) {
    const int seq = kFirstVector + kOperationsInAStep * step;
    if (!made_the_results(read(folder, late_rank(step))[seq])) continue;
    buffers_as_root.insert(step % kKindsOfBuffers);
    roots.insert(comm.node(late_rank(step)));
  }
  std::filesystem::remove_all(folder);
  EXPECT_EQ(buffers_as_root.size(), kKindsOfBuffers);
  EXPECT_EQ(roots.size(), 3);
}

INSTANTIATE_TEST_SUITE_P(AgreedAndLocal, Straggler, ::testing::Bool());

}  // namespace
}  // namespace lc::test
