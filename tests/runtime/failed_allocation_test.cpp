// One chosen allocation fails, at a moment that the test arranges. exhaustion_test.cpp sweeps.

#include <sys/resource.h>
#include <sys/socket.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <future>
#include <numeric>

#include "base/out_of_memory.hpp"
#include "bootstrap/allgather_tree.hpp"
#include "net/rdma_cards.hpp"
#include "protocol/schedule/piece_sums.hpp"
#include "runtime/job.hpp"
#include "shm/exchange.hpp"

#ifdef LATECOMER_HAS_LIBFABRIC
#include "net/fabric/library.hpp"
#endif

namespace {

struct Plan {
  int64_t spared = 0;  // So many allocations come before the one that fails.
  size_t least_bytes = 0;
  size_t most_bytes = SIZE_MAX;
  const std::function<void()>* meanwhile = nullptr;
};

// Empty once that allocation has failed.
thread_local constinit std::optional<Plan> plan;

constexpr const char* kNameNotCopied = "pigeon";

}  // namespace

extern "C" char* strdup(const char* text) noexcept {
  return std::strcmp(text, kNameNotCopied) == 0 ? nullptr : strndup(text, SIZE_MAX / 2);
}

[[gnu::noinline]] void* operator new(size_t bytes) {
  if (plan && bytes >= plan->least_bytes && bytes <= plan->most_bytes && plan->spared-- == 0) {
    if (const auto* meanwhile = std::exchange(plan, std::nullopt)->meanwhile) (*meanwhile)();
    throw std::bad_alloc();
  }
  if (void* memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}

namespace lc::test {
namespace {

// Ends the plan, and returns whether it came true.
bool has_failed() { return !std::exchange(plan, std::nullopt); }

rlim_t address_space_in_use() {
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  return pages * ::sysconf(_SC_PAGESIZE);
}

class AddressSpaceLimit {
 public:
  explicit AddressSpaceLimit(rlim_t bytes) {
    ::getrlimit(RLIMIT_AS, &before_);
    const rlimit limit{std::min(bytes, before_.rlim_cur), before_.rlim_max};
    ::setrlimit(RLIMIT_AS, &limit);
  }
  ~AddressSpaceLimit() { ::setrlimit(RLIMIT_AS, &before_); }

 private:
  rlimit before_{};
};

// A sum that succeeds on every other rank, after which rank 0 aborts.
class DoomedSum {
 public:
  DoomedSum(latecomer::Communicator& parent, size_t count, bool shared)
      : comm(parent.dup()), data_(input_of(comm.rank(), count)), shared_(shared) {
    const auto notify = [](lc_cause, const char*, void* self) {
      static_cast<DoomedSum*>(self)->verdict_.set_value();
    };
    lc_comm_on_failure(comm.get(), notify, this);
  }

  void start() {
    const size_t count = data_.size();
    EXPECT_EQ(shared_ ? lc_iallreduce_shared(comm.get(), data_.data(), &result_, count, LC_FLOAT64,
                                             LC_SUM, &request)
                      : lc_iallreduce(comm.get(), data_.data(), data_.data(), count, LC_FLOAT64,
                                      LC_SUM, &request),
              LC_OK);
  }

  void await_verdict() { verdict_.get_future().wait(); }

  lc_status wait(rlim_t address_space) {
    const AddressSpaceLimit limit(address_space);
    return lc_wait(&request);
  }

  void expect_success(rlim_t address_space = RLIM_INFINITY) {
    const lc_status status = wait(address_space);
    EXPECT_EQ(status, LC_OK) << lc_last_error();
    if (status != LC_OK) return;
    const auto* sum = shared_ ? static_cast<const double*>(result_) : data_.data();
    EXPECT_TRUE(
        std::ranges::equal(std::span(sum, data_.size()), total_of(comm.size(), data_.size())));
  }

  void succeed_and_abort() {
    start();
    expect_success();
    if (comm.rank() == 0) comm.abort();
  }

  void expect_that_the_second_call_failed() {
    const latecomer::Failure failure = failure_of([&] { comm.barrier(); }).failure();
    EXPECT_TRUE(failure.agreed);
    EXPECT_FALSE(failure.in_doubt);
    EXPECT_EQ(failure.sequence, 2);
  }

 private:
  std::promise<void> verdict_;  // Outlives the listener.

 public:
  latecomer::Communicator comm;
  lc_request* request = nullptr;

 private:
  std::vector<double> data_;
  const void* result_ = nullptr;
  bool shared_;
};

class FailedAllocation : public Job {
 protected:
  // The others enter `sum` only once the victim is in its next call, which fails after the verdict.
  void fail_the_next_call(DoomedSum& sum) {
    if (!is_victim) {
      comm.barrier();
      return sum.succeed_and_abort();
    }
    sum.start();
    const std::function<void()> meanwhile = [&] {
      comm.barrier();
      sum.await_verdict();
    };
    constexpr size_t kBytes = sizeof(shm::Exchange);  // The first halo makes one.
    plan = {.least_bytes = kBytes, .most_bytes = kBytes, .meanwhile = &meanwhile};
    lc_request* next = nullptr;
    EXPECT_EQ(lc_ihalo(sum.comm.get(), nullptr, 0, nullptr, 0, &next), LC_OK);
    EXPECT_TRUE(has_failed());
    sum.expect_success();
    EXPECT_EQ(lc_wait(&next), LC_ERR_FAILED);
  }

  // Only the victim comes back with its request still open.
  void be_overtaken_by_the_verdict(DoomedSum& sum) {
    if (is_victim) sum.start();
    comm.barrier();
    is_victim ? sum.await_verdict() : sum.succeed_and_abort();
  }

  const bool is_victim = rank == size - 1;
  // An engine that is struck fails every communicator of its process, the test's own too.
  const bool has_engines = comm.node(size - 1) > 0;
};

TEST_F(FailedAllocation, InALaterCallLeavesAnAgreedSuccessAlone) {
  for (const size_t count : {1, 100, 50'000}) {
    for (const bool shared : {false, true}) {
      DoomedSum sum(comm, count, shared);
      fail_the_next_call(sum);
      sum.expect_that_the_second_call_failed();
    }
  }
}

TEST_F(FailedAllocation, InDeliveringAnAgreedSuccessIsTriedAgain) {
  for (const size_t count : {1, 50'000}) {
    DoomedSum sum(comm, count, /*shared=*/true);
    be_overtaken_by_the_verdict(sum);
    if (is_victim) {
      plan = Plan();
      int done = 0;
      EXPECT_EQ(lc_test(&sum.request, &done), LC_OK);  // A wait might drive the engine first.
      EXPECT_TRUE(has_failed());
    }
    sum.expect_that_the_second_call_failed();
  }
}

TEST_F(FailedAllocation, NoAddressSpaceLeavesAnAgreedSharedResultAlone) {
  if (has_engines) GTEST_SKIP();
  for (const bool victim_opens : {true, false}) {
    DoomedSum sum(comm, 50'000, /*shared=*/true);
    if (is_victim == victim_opens) sum.start();
    comm.barrier();
    if (is_victim != victim_opens) sum.start();
    if (is_victim) sum.await_verdict();
    sum.expect_success(is_victim ? 0 : RLIM_INFINITY);
    if (rank == 0) sum.comm.abort();
    sum.expect_that_the_second_call_failed();
  }
}

// The victim only receives, so it has had no reason to map the place where its output lies.
TEST_F(FailedAllocation, NoAddressSpaceLeavesAnAgreedBroadcastOrHaloAlone) {
  if (has_engines) GTEST_SKIP();
  for (const bool halo : {false, true}) {
    const std::vector<double> sent = input_of(0, halo ? 3'000'000 : 50'000);
    const size_t bytes = sent.size() * sizeof(double);
    std::optional<DoomedSum> call;
    {
      const AddressSpaceLimit small_windows(address_space_in_use() + (256 << 20));
      call.emplace(comm, 0, /*shared=*/false);
    }
    std::vector<double> data = rank == 0 ? sent : std::vector<double>(sent.size());
    const lc_halo_send send{size - 1, sent.data(), bytes};
    const lc_halo_receive receive{0, data.data(), bytes};
    lc_comm* doomed = call->comm.get();
    EXPECT_EQ(halo ? lc_ihalo(doomed, &send, rank == 0, &receive, is_victim, &call->request)
                   : lc_ibroadcast(doomed, data.data(), data.size(), LC_FLOAT64, 0, &call->request),
              LC_OK);
    if (is_victim) call->await_verdict();
    EXPECT_EQ(call->wait(is_victim ? 0 : RLIM_INFINITY), LC_OK) << lc_last_error();
    EXPECT_TRUE(!is_victim || data == sent);
    if (rank == 0) call->comm.abort();
    call->expect_that_the_second_call_failed();
  }
}

TEST_F(FailedAllocation, InACreateEndsItAlikeForEveryMember) {
  const auto allgather = [](const void* own, void* all, size_t bytes, void* context) -> int {
    const std::optional<Plan> paused = std::exchange(plan, std::nullopt);
    const lc_status status = lc_allgather(static_cast<lc_comm*>(context), own, all, bytes, LC_BYTE);
    plan = paused;
    return status;
  };
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  for (int64_t spared = 0, failed = 1; failed == 1; ++spared) {
    if (is_victim) plan = Plan{spared};
    lc_comm* part = nullptr;
    lc_comm_create(comm.get(), ranks.data(), ranks.size(), allgather, comm.get(), &part);
    failed = comm.allreduce(int64_t{has_failed() && is_victim});
    EXPECT_EQ(comm.allreduce(int{part != nullptr}) % size, 0);
    lc_comm_free(part);
  }
}

// Queueing a call allocates only now and then.
TEST_F(FailedAllocation, InAFreeStrandsNoRequest) {
  if (has_engines) GTEST_SKIP();
  for (int earlier_calls = 60; earlier_calls < 66; ++earlier_calls) {
    lc_comm* copy = nullptr;
    EXPECT_EQ(lc_comm_dup(comm.get(), &copy), LC_OK);
    for (int call = 0; call < earlier_calls; ++call) lc_barrier(copy);
    lc_request* request = nullptr;
    EXPECT_EQ(lc_ibarrier(copy, &request), LC_OK);
    if (is_victim) plan = {.least_bytes = 512};
    const lc_status status = lc_comm_free(copy);
    has_failed();
    EXPECT_NE(status, LC_ERR_RESOURCE);
    if (status != LC_ERR_RESOURCE) lc_wait(&request);
  }
}

TEST(FailedAllocationAlone, ForAPiecesSumGivesItNoOthersPlace) {
  protocol::PieceSums sums;
  const auto add = [&](uint32_t piece) { sums.add(piece, {1}, {nullptr, sum::Form::kRaw, 1}); };
  uint32_t piece = 0;
  add(piece++);
  plan = {.least_bytes = 1024};
  EXPECT_THROW(for (; piece < 100; ++piece) add(piece), std::bad_alloc);
  add(piece + 1);
  EXPECT_FALSE(sums.take_complete(piece));
}

TEST(FailedAllocationAlone, WhileLookingForACardDoesNotEndTheProcess) {
  const std::string classes = ::testing::TempDir() + "cards-" + std::to_string(::getpid());
  std::filesystem::create_directories(classes + "/infiniband/mlx5_0/ports/1");
  for (int64_t spared = 0, failed = 1; failed == 1; ++spared) {
    plan = Plan{spared};
    if_memory_allows([&] { net::find_rdma_card(classes); });
    failed = has_failed();
  }
  std::filesystem::remove_all(classes);
}

#ifdef LATECOMER_HAS_LIBFABRIC
TEST(FailedAllocationAlone, OfAProvidersNameDoesNotChooseAnother) {
  EXPECT_THROW(net::fabric::find_provider(kNameNotCopied, 0), std::bad_alloc);
}
#endif

TEST(FailedAllocationAlone, WhileAStartUpIsAbandonedDoesNotEndTheProcess) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd far_end(ends[1]);
  {
    bootstrap::AllgatherTree tree({}, 2, "rank 0");
    tree.add_leaf(bootstrap::Link(Fd(ends[0])));
    ASSERT_EQ(::write(far_end.get(), "?", 1), 1);
    plan = Plan();
  }
  EXPECT_TRUE(has_failed());
}

}  // namespace
}  // namespace lc::test
