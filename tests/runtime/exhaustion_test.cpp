// Makes the library's allocations and thread starts fail, one place after another. Every call must
// then give the right result or an error, soon, and leave its buffers alone once it has returned.

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <atomic>
#include <cstring>

#include "runtime/job.hpp"
#include "runtime/process_state.hpp"

namespace {

using Clock = std::chrono::steady_clock;

std::atomic<const char*> starved_thread = nullptr;  // The start of its name.
std::atomic<int64_t> allocations_left = 0;
std::atomic<Clock::duration> famine = Clock::duration(0);  // After the first that fails.
std::atomic<Clock::time_point> famine_end;
std::atomic<int> failures = 0;
std::atomic<int> thread_starts_left = INT_MAX;

bool allocation_fails() {
  const char* wanted = starved_thread;
  std::array<char, 16> name{};
  if (!wanted || prctl(PR_GET_NAME, name.data()) != 0) return false;
  if (!std::string_view(name.data()).starts_with(wanted)) return false;
  const int64_t left = allocations_left--;
  if (left == 0) famine_end = Clock::now() + famine.load();
  return left == 0 || (left < 0 && Clock::now() < famine_end.load());
}

}  // namespace

[[gnu::noinline]] void* operator new(size_t bytes) {
  const bool fails = allocation_fails();
  failures += fails;
  if (void* memory = fails ? nullptr : std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}

// The library must find this one first.
extern "C" [[gnu::visibility("default")]] int pthread_create(pthread_t* thread,
                                                             const pthread_attr_t* attributes,
                                                             void* (*body)(void*),
                                                             void* argument) noexcept {
  static const auto real =
      reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  return thread_starts_left-- <= 0 ? EAGAIN : real(thread, attributes, body, argument);
}

namespace lc::test {
namespace {

using ::testing::HasSubstr;

constexpr const char* kCaller = "exhaustion";
constexpr size_t kStreamed = 1'200'000;  // Three operations, of which the streamer posts one.

// Pages that fault if anybody touches them later.
class Vector {
 public:
  Vector(int rank, size_t count)
      : data_(static_cast<double*>(mmap(nullptr, count * 8, PROT_READ | PROT_WRITE,
                                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
              count) {
    for (size_t i = 0; i < count; ++i) data_[i] = value_of(rank, i);
  }
  ~Vector() {
    mmap(data(), data_.size_bytes(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  }

  double* data() const { return data_.data(); }
  bool is_sum(int size) const {
    size_t i = 0;
    return std::ranges::all_of(data_, [&](double value) { return value == sum_of(size, i++); });
  }

 private:
  std::span<double> data_;
};

// Allocates nothing itself, unless a result is wrong. Returns whether all calls succeeded.
bool make_calls(lc_comm* comm, size_t count) {
  const int rank = lc_comm_rank(comm);
  const int size = lc_comm_size(comm);
  bool all_well = true;
  const auto succeeded = [&](lc_status status) {
    return all_well &= status == LC_OK, status == LC_OK;
  };
  for (const size_t elements : {count, size_t{1}}) {
    const Vector vector(rank, elements);
    lc_request* request = nullptr;
    if (!succeeded(lc_iallreduce(comm, vector.data(), vector.data(), elements, LC_FLOAT64, LC_SUM,
                                 &request)))
      continue;
    std::this_thread::sleep_for(elements == kStreamed ? 20ms : 2ms);  // For the other threads.
    if (succeeded(lc_wait_all(1, &request)) && !vector.is_sum(size)) ADD_FAILURE() << "wrong sum";
  }
  int ghost = -1;
  const lc_halo_send send{(rank + 1) % size, &rank, sizeof rank};
  const lc_halo_receive receive{(rank + size - 1) % size, &ghost, sizeof ghost};
  if (succeeded(lc_halo(comm, &send, 1, &receive, 1)) && ghost != receive.rank)
    ADD_FAILURE() << "wrong halo";
  lc_comm* copy = nullptr;
  if (succeeded(lc_comm_dup(comm, &copy))) succeeded(lc_comm_free(copy));
  return all_well;
}

class Exhaustion : public ::testing::Test {
 protected:
  void TearDown() override { thread_starts_left = INT_MAX; }

  static lc_comm* join() {
    lc_comm* world = nullptr;
    EXPECT_EQ(lc_init(nullptr, &world), LC_OK) << lc_last_error();
    return world;
  }

  // Every other famine lasts, and so also strikes those who report it.
  static void starve(const char* thread, int64_t after) {
    allocations_left = after;
    famine = after % 2 == 0 ? 0ms : 30ms;
    starved_thread = thread;
  }

  // LATECOMER_INTERNAL_STEPS=1 tries every allocation.
  static void sweep(const char* thread, int victim, size_t count, int64_t allocations) {
    const char* asked = std::getenv("LATECOMER_INTERNAL_STEPS");
    const int64_t stride = asked ? std::stoi(asked) : allocations / 12 | 1;
    failures = 0;
    bool is_victim = false;
    // On a busy machine the caller may do the streamer's work, and then nothing has been tested.
    for (int pass = 0; pass < 50 && !has_failed_anywhere(); ++pass) {
      for (int64_t after = 0; after < allocations; after += stride) {
        lc_comm* world = join();
        is_victim = lc_comm_rank(world) == victim;
        if (is_victim) starve(thread, after);
        alarm(60);
        make_calls(world, count);
        lc_comm_free(world);
        starved_thread = nullptr;
      }
    }
    alarm(0);
    EXPECT_EQ(failures > 0, is_victim);
  }

  static bool has_failed_anywhere() {
    return latecomer::Communicator::init().allreduce(failures.load()) > 0;
  }

  static std::pair<int, bool> size_and_whether_networked() {
    const latecomer::Communicator world = latecomer::Communicator::init();
    return {world.size(), world.node(0) != world.node(world.size() - 1)};
  }
};

TEST_F(Exhaustion, InTheCaller) {
  const auto [size, networked] = size_and_whether_networked();
  sweep(kCaller, 0, 5000, networked ? 400 : 120);
  if (networked) sweep(kCaller, 1, 5000, 120);
}

TEST_F(Exhaustion, InTheEngine) {
  if (!size_and_whether_networked().second) GTEST_SKIP() << "there is none";
  sweep("lc-engine", 0, 5000, 200);
}

TEST_F(Exhaustion, InTheStreamer) {
  if (!size_and_whether_networked().second) GTEST_SKIP() << "it would allocate nothing";
  sweep("lc-stream", 0, kStreamed, 4);
}

// It allocates most while it agrees on a failure, and when it is asked about a shrink.
TEST_F(Exhaustion, InTheWatchdog) {
  const int size = size_and_whether_networked().first;
  if (size < 2) GTEST_SKIP() << "nobody would survive";
  failures = 0;
  for (int64_t after = 0; after < 150; after += 11) {
    lc_comm* world = join();
    const int rank = lc_comm_rank(world);
    starve("lc-watchdog", after);
    alarm(60);
    if (rank == size - 1) lc_comm_abort(world);
    EXPECT_EQ(lc_barrier(world), LC_ERR_FAILED);
    lc_comm* rest = nullptr;
    EXPECT_EQ(lc_comm_shrink(world, &rest), rank == size - 1 ? LC_ERR_NO_QUORUM : LC_OK);
    EXPECT_TRUE(!rest || make_calls(rest, 5000)) << lc_last_error();
    if (rest) lc_comm_free(rest);
    lc_comm_free(world);
    starved_thread = nullptr;
  }
  alarm(0);
  EXPECT_GT(failures, 0);
}

// The watchdog does this only when a rank of its node is slow, which the test above leaves to
// chance.
TEST_F(Exhaustion, WhileLookingAtAProcess) {
  bool is_open = false;
  for (int64_t after = 0; !is_open; ++after) {
    starve(kCaller, after);
    famine = 0ms;
    try {
      is_open = runtime::ProcessState({getpid()}, "exhaustion_test").is_open();
    } catch (const std::bad_alloc&) {
      continue;
    }
    starved_thread = nullptr;
    ASSERT_TRUE(is_open);
  }
}

TEST_F(Exhaustion, WhileJoining) {
  if (size_and_whether_networked().first > 1) GTEST_SKIP() << "the others would wait for minutes";
  lc_comm* world = nullptr;
  for (int64_t after = 0; !world; ++after) {
    starve(kCaller, after);
    famine = 0ms;
    const lc_status status = lc_init(nullptr, &world);
    starved_thread = nullptr;
    EXPECT_EQ(status == LC_OK, world != nullptr);
  }
  EXPECT_TRUE(make_calls(world, 5000));
  lc_comm_free(world);
}

TEST_F(Exhaustion, TheStreamerCannotStart) {
  lc_comm* world = join();
  const int rank = lc_comm_rank(world);
  if (lc_comm_size(world) > 1) {
    // Rank 0 needs the streamer only if it comes first, so the others wait until it has failed.
    lc_comm* side = nullptr;
    EXPECT_EQ(lc_comm_dup(world, &side), LC_OK);
    alarm(60);
    if (rank == 0) thread_starts_left = 0;
    if (rank != 0) lc_comm_free(side);
    EXPECT_FALSE(make_calls(world, kStreamed));
    EXPECT_THAT(lc_last_error(), HasSubstr("cannot start the thread lc-stream"));
    if (rank == 0) lc_comm_free(side);
    alarm(0);
  }
  lc_comm_free(world);
}

TEST_F(Exhaustion, NoThreadCanStart) {
  thread_starts_left = 0;
  lc_comm* world = nullptr;
  EXPECT_EQ(lc_init(nullptr, &world), LC_ERR_RESOURCE);
  EXPECT_THAT(lc_last_error(), HasSubstr("cannot start the thread"));
}

// The real thing: the program has used up its address space, and keeps it.
TEST_F(Exhaustion, NothingIsLeftAtAll) {
  lc_comm* world = join();
  std::vector<double> data(5000);
  std::vector<void*> hoard;
  hoard.reserve(1'000'000);
  rlimit before{};
  getrlimit(RLIMIT_AS, &before);
  if (lc_comm_rank(world) == 0) {
    const rlimit none{0, before.rlim_max};
    setrlimit(RLIMIT_AS, &none);
    for (size_t bytes = 1 << 20; bytes >= 16; bytes /= 2) {
      while (void* memory = hoard.size() < hoard.capacity() ? std::malloc(bytes) : nullptr)
        hoard.push_back(memory);
    }
  }
  alarm(60);
  const lc_status status =
      lc_allreduce(world, data.data(), data.data(), data.size(), LC_FLOAT64, LC_SUM);
  lc_comm_free(world);
  alarm(0);
  setrlimit(RLIMIT_AS, &before);
  for (void* memory : hoard) std::free(memory);
  EXPECT_NE(status, LC_OK);
}

}  // namespace
}  // namespace lc::test
