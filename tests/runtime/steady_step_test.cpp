// A step that is just like the last one allocates nothing, in the caller's thread or an engine's.

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/prctl.h>

#include <atomic>
#include <cstring>
#include <map>
#include <thread>

#include "runtime/job.hpp"

namespace {

using Stack = std::array<void*, 8>;

std::atomic<bool> counting = false;
std::atomic<size_t> allocations = 0;
std::array<Stack, 4096> stacks;  // Of the first so many.

// The others work by the clock, and not for a step.
bool takes_part_in_steps() {
  std::array<char, 16> name{};
  ::prctl(PR_GET_NAME, name.data());
  const std::string_view thread(name.data());
  return !thread.starts_with("lc-") || thread == "lc-engine" || thread == "lc-io";
}

[[gnu::always_inline]] inline void* noted(void* memory) {
  if (!memory) throw std::bad_alloc();
  if (!counting || !takes_part_in_steps()) return memory;
  if (const size_t number = allocations++; number < stacks.size()) {
    stacks[number] = {};
    ::backtrace(stacks[number].data(), stacks[number].size());
  }
  return memory;
}

}  // namespace

// The C++ library's operator delete frees these.
void* operator new(size_t bytes) { return noted(std::malloc(bytes)); }  // NOLINT(*-new-delete-*)
void* operator new(size_t bytes, std::align_val_t alignment) {          // NOLINT(*-new-delete-*)
  return noted(::memalign(static_cast<size_t>(alignment), bytes));
}

namespace lc::test {
namespace {

// With offsets for `addr2line -Cfipe liblatecomer.so`.
std::string describe_allocations() {
  std::map<Stack, size_t> counts;
  for (const Stack& stack : std::span(stacks).first(std::min<size_t>(allocations, stacks.size())))
    ++counts[stack];
  std::string text;
  for (const auto& [stack, count] : counts) {
    text += fmt::format("\n{} at", count);
    for (void* frame : stack) {
      Dl_info place{};
      if (!::dladdr(frame, &place) || !std::strstr(place.dli_fname, "liblatecomer")) continue;
      text += fmt::format(" {:#x}",
                          static_cast<char*>(frame) - static_cast<char*>(place.dli_fbase) - 1);
    }
  }
  return text;
}

class SteadyStep : public Job {
 protected:
  // Queues and pools grow to the most that has been needed, which depends on timing. So this waits
  // for one long run of steps without that.
  template <typename Step>
  void expect_no_allocations(Step step) {
    constexpr int kStepsInARow = 40;
    constexpr int kMostRuns = 40;
    Stack first;
    ::backtrace(first.data(), first.size());  // That loads a library.
    int32_t has_allocated = 1;
    int32_t any_has = 1;
    for (int run = 0; run < kMostRuns && any_has; ++run) {
      allocations = 0;
      counting = true;
      for (int i = 0; i < kStepsInARow; ++i) step();
      counting = false;
      has_allocated &= allocations > 0;
      comm.allreduce(std::span(&has_allocated, 1), std::span(&any_has, 1), LC_MAX);
    }
    EXPECT_FALSE(has_allocated) << allocations << " in " << kStepsInARow << " steps"
                                << describe_allocations();
  }

  void expect_none_in_steps_with(std::span<double> in, std::span<double> out) {
    constexpr size_t kFace = 2048;
    const int before = (rank + size - 1) % size;
    const int after = (rank + 1) % size;
    const std::vector<double> face = input_of(rank, kFace);
    std::vector<double> ghosts(2 * kFace);
    const std::array<lc_halo_send, 2> sends{{{before, face.data(), kFace * sizeof(double)},
                                             {after, face.data(), kFace * sizeof(double)}}};
    const std::array<lc_halo_receive, 2> receives{
        {{after, &ghosts[kFace], kFace * sizeof(double)},
         {before, ghosts.data(), kFace * sizeof(double)}}};
    std::ranges::copy(input_of(rank, in.size()), in.begin());
    double total = 0;
    expect_no_allocations([&] {
      std::array<lc_request*, 3> requests{};
      lc_ihalo(comm.get(), sends.data(), 2, receives.data(), 2, &requests[0]);
      lc_iallreduce(comm.get(), face.data(), &total, 1, LC_FLOAT64, LC_SUM, &requests[1]);
      lc_iallreduce(comm.get(), in.data(), out.data(), in.size(), LC_FLOAT64, LC_SUM, &requests[2]);
      for (lc_request*& request : requests) EXPECT_EQ(lc_wait(&request), LC_OK);
    });
    EXPECT_EQ(total, sum_of(size, 0));
    EXPECT_TRUE(std::ranges::equal(out, total_of(size, out.size())));
    EXPECT_TRUE(std::ranges::equal(std::span(ghosts).first(kFace), input_of(before, kFace)));
  }

  static constexpr size_t kVector = 128 * 1024;
};

TEST_F(SteadyStep, OnPrivateBuffersAllocatesNothing) {
  std::vector<double> in(kVector);
  std::vector<double> out(kVector);
  expect_none_in_steps_with(in, out);
}

TEST_F(SteadyStep, OnLibraryBuffersAllocatesNothing) {
  const auto in = comm.allocate<double>(kVector);
  const auto out = comm.allocate<double>(kVector);
  expect_none_in_steps_with(in, out);
}

TEST_F(SteadyStep, OfOneBlockingSumAllocatesNothing) {
  const double own = value_of(rank, 0);
  double total = 0;
  expect_no_allocations([&] { lc_allreduce(comm.get(), &own, &total, 1, LC_FLOAT64, LC_SUM); });
  EXPECT_EQ(total, sum_of(size, 0));
}

// Their job is given the pieces' size and the tree's radix, so that timing chooses neither.
using FixedPlans = SteadyStep;

TEST_F(FixedPlans, TwoDozenInTurnAllocateNothing) {
  constexpr size_t kLengths = 24;
  constexpr size_t kShortest = 8 * 1024;
  const std::vector<double> in = input_of(rank, kShortest + kLengths);
  std::vector<double> out(in.size());
  size_t steps = 0;
  expect_no_allocations([&] {
    const size_t count = kShortest + steps++ % kLengths;
    EXPECT_EQ(lc_allreduce(comm.get(), in.data(), out.data(), count, LC_FLOAT64, LC_SUM), LC_OK);
  });
}

// The engine checks its connections by the clock.
TEST_F(FixedPlans, SlowStepsAllocateNothing) {
  const std::vector<double> in = input_of(rank, kVector);
  std::vector<double> out(kVector);
  expect_no_allocations([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(30));
    EXPECT_EQ(lc_allreduce(comm.get(), in.data(), out.data(), kVector, LC_FLOAT64, LC_SUM), LC_OK);
  });
}

}  // namespace
}  // namespace lc::test
