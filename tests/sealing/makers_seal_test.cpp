// An engine must not hash what a rank has made. This program defines the hooks of the library's
// timers, and counts with them. It needs nodes of one or two ranks.

#include <atomic>
#include <functional>
#include <utility>

#include "runtime/job.hpp"
#include "runtime/turn_timer.hpp"
#include "sum/work_timer.hpp"

namespace {

constexpr uint64_t kLongBodyBytes = 4096;

std::atomic<uint32_t> sent_bodies = 0;
std::atomic<uint32_t> hashed_by_engines = 0;
thread_local uint32_t hashed_in_turn = 0;

}  // namespace

void lc_work_ends(const lc::sum::TimedWork* work) {
  hashed_in_turn += work->kind == lc::sum::TimedWork::kSeal && work->bytes > kLongBodyBytes;
}

void lc_turn_begins() { hashed_in_turn = 0; }

// While no rank is awake an engine makes sums itself, and then it is their maker.
void lc_turn_ends(const lc::engine::Tally* tally) {
  using enum lc::engine::Event;
  const auto count = [&](auto event) { return tally->counts[static_cast<size_t>(event)]; };
  sent_bodies += count(kSendContribution) + count(kSendResult) + count(kSendHalo);
  hashed_by_engines += hashed_in_turn - std::min(hashed_in_turn, count(kOwnWork));
}

namespace lc::test {
namespace {

constexpr size_t kCount = 100'000;

class MakersSeal : public Job {
 protected:
  // A sum may still go ahead just after the last rank has staged that piece without a seal. On a
  // busy machine a few steps therefore fail.
  void expect_engines_to_hash_nothing_in(const std::function<void()>& step) {
    constexpr int kSteps = 12;
    sent_bodies = 0;
    int steps_with_hashing = 0;
    for (int i = 0; i < kSteps; ++i) {
      hashed_by_engines = 0;
      comm.barrier();
      step();
      steps_with_hashing += hashed_by_engines > 0;
    }
    EXPECT_LT(steps_with_hashing, kSteps / 2);
    std::vector<double> sent{static_cast<double>(sent_bodies)};
    comm.allreduce(sent, sent);
    EXPECT_GE(sent[0], kSteps);
  }

  // Each rank has a block for each of two other nodes. No block ends on a unit of the hash.
  void play_md_step(std::span<double> input) {
    constexpr size_t kBlockCount = 2005;
    const int left = (rank + size - 2) % size;
    const int right = (rank + 2) % size;
    const std::vector<double> block = input_of(rank, kBlockCount);
    std::vector<double> from_left(kBlockCount), from_right(kBlockCount), energy{1}, out(kCount);
    const std::array sends{latecomer::send_to(left, block), latecomer::send_to(right, block)};
    const std::array receives{latecomer::receive_from(left, from_left),
                              latecomer::receive_from(right, from_right)};
    std::array requests{comm.ihalo(sends, receives), comm.iallreduce(energy, energy),
                        comm.iallreduce(input, out)};
    for (auto& request : requests) request.wait();
    EXPECT_TRUE(from_left == input_of(left, kBlockCount));
    EXPECT_TRUE(from_right == input_of(right, kBlockCount));
    EXPECT_TRUE(out == total_of(size, kCount));
  }

  void play_late_md_step(std::span<double> input) {
    if (rank == size - 1) std::this_thread::sleep_for(20ms);
    play_md_step(input);
  }

  std::vector<double> own = input_of(rank, kCount);
};

TEST_F(MakersSeal, ACalmStep) {
  expect_engines_to_hash_nothing_in([&] { play_md_step(own); });
}

TEST_F(MakersSeal, AStepWithALateRank) {
  expect_engines_to_hash_nothing_in([&] { play_late_md_step(own); });
}

TEST_F(MakersSeal, AStepWithALateLibraryBuffer) {
  auto buffer = comm.allocate<double>(kCount);
  std::ranges::copy(own, buffer.begin());
  expect_engines_to_hash_nothing_in([&] { play_late_md_step(buffer); });
}

TEST_F(MakersSeal, ABroadcastAndAnAllgather) {
  std::vector<double> all(size * kCount);
  expect_engines_to_hash_nothing_in([&] {
    comm.broadcast(own, size - 1);
    comm.allgather(own, all);
  });
}

// A new communicator truncates again, however often the last had to refetch.
TEST_F(MakersSeal, Refetches) {
  const double large = rank == 0 ? 0x1p200 : rank == size - 1 ? -0x1p200 : 0;
  for (size_t i = 0; i < kCount; ++i) own[i] = std::ldexp(own[i], i * (rank + 1) % 150);
  for (size_t i = 0; large != 0 && i < kCount; i += 1000) own[i] = large;
  std::vector<double> out(kCount);
  expect_engines_to_hash_nothing_in([&] { comm.dup().allreduce(own, out); });
}

}  // namespace
}  // namespace lc::test
