// Private inputs that the node's ranks read where they lie: runtime/direct_reads.hpp.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>

#include "runtime/job.hpp"
#include "runtime/mechanism_uses.hpp"
#include "support/oracle.hpp"
#include "workload/inputs.hpp"

namespace lc::test {
namespace {

using protocol::Mechanism;
using ::testing::ElementsAre;
using workload::DataKind;

constexpr size_t kCount = 140'003;
constexpr size_t kBytes = kCount * sizeof(double);

class DirectReads : public Job {
 protected:
  void SetUp() override {
    const auto first = comm.allreduce(rank == 0 ? getpid() : 0);
    int copy = 0;
    const iovec here{&copy, sizeof copy};
    const bool refused = process_vm_readv(first, &here, 1, &here, 1, 0) < 0 && errno != EFAULT;
    if (comm.allreduce(int{refused}) > 0) GTEST_SKIP() << "ranks may not read each other's memory";
    sum_once(comm);  // In which the ranks find out the same.
  }

  void sum_once(latecomer::Communicator& on) const {
    std::vector<double> data = input_of(rank, kCount);
    on.allreduce(data, data);
    EXPECT_EQ(data, total_of(size, kCount));
  }

  std::span<double> mapped_input() const {
    void* pages = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::ranges::copy(input_of(rank, kCount), static_cast<double*>(pages));
    return {static_cast<double*>(pages), kCount};
  }

  uint64_t reads() { return uses_of(Mechanism::kDirectReads, comm); }
};

// Lateness brings early folds and sums ahead, and the cancelling elements bring refetches.
TEST_F(DirectReads, AreExactWhoeverIsLate) {
  const uint64_t before = reads();
  for (const DataKind kind : {DataKind::kForces, DataKind::kWide, DataKind::kSparse}) {
    const workload::Inputs source(
        {.ranks = static_cast<uint32_t>(size), .vector_bytes = kBytes, .data = kind});
    Inputs<double> inputs;
    for (int other = 0; other < size; ++other)
      inputs.push_back(tabulate(kCount, [&](size_t i) { return source.element(other, 0, i); }));
    for (size_t i = 0; kind == DataKind::kWide && i < kCount; i += kCount / 2) {
      inputs.front()[i] = 0x1p90;
      inputs.back()[i] = -0x1p90;
    }
    const std::vector<double> expected = exact_sum(inputs);
    for (int late = size - 1; late >= -1; --late) {
      std::vector<double> data = inputs[rank];
      comm.barrier();
      if (rank == late) std::this_thread::sleep_for(20ms);
      comm.allreduce(data, data);
      EXPECT_EQ(first_difference(data, expected), "");
    }
  }
  EXPECT_GT(reads(), before);
}

TEST_F(DirectReads, NeedNothingOfAnOwnerThatComputes) {
  latecomer::Communicator other = comm.dup();
  std::vector<double> data = input_of(rank, kCount);
  latecomer::Request request = comm.iallreduce(data, data);
  if (rank == 1) other.barrier();
  request.wait();
  if (rank != 1) other.barrier();
  EXPECT_EQ(data, total_of(size, kCount));
}

TEST_F(DirectReads, EndWhenTheProgramForbidsThem) {
  const uint64_t before = reads();
  prctl(PR_SET_DUMPABLE, 0);
  sum_once(comm);
  prctl(PR_SET_DUMPABLE, 1);
  EXPECT_EQ(reads(), before);
  sum_once(comm);
  EXPECT_GT(reads(), before);
}

// Two requests share the input, and its owner waits elsewhere until the others have succeeded.
TEST_F(DirectReads, OfAPageThatOnlyItsOwnerCanReadGiveWayToStaging) {
  static void* page = nullptr;
  latecomer::Communicator other = comm.dup();
  const std::span<double> in = mapped_input();
  page = &in[65'536];
  const auto before = std::signal(SIGSEGV, [](int) { mprotect(page, 1, PROT_READ); });
  if (rank == 1) mprotect(page, 1, PROT_NONE);
  std::vector<double> first(kCount);
  std::vector<double> second(kCount);
  std::array requests{comm.iallreduce(in, first), comm.iallreduce(in, second)};
  if (rank == 1) other.barrier();
  requests[0].wait();
  requests[1].wait();
  if (rank != 1) other.barrier();
  EXPECT_TRUE(first == total_of(size, kCount) && second == first);
  std::signal(SIGSEGV, before);
  munmap(in.data(), kBytes);
  sum_once(comm);
}

using DirectReadsReader = DirectReads;

TEST_F(DirectReadsReader, MayLoseItsRight) {
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_process_vm_readv, 0, 1),
                                     BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
                                     BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  if (rank == 1) {
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    EXPECT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
  }
  const uint64_t before = reads();
  for (size_t count = 10 * kCount; count < 10 * kCount + 5; ++count) {
    std::vector<double> data = input_of(rank, count);
    comm.allreduce(data, data);
    EXPECT_TRUE(data == total_of(size, count));
  }
  EXPECT_GT(reads(), before);
}

using DirectReadsGivenBack = DirectReads;

TEST_F(DirectReadsGivenBack, MayBeOverwrittenAndUnmappedAtOnce) {
  const std::vector<double> expected = total_of(size, kCount);
  for (int round = 0; round < 32; ++round) {
    latecomer::Communicator copy = comm.dup();
    sum_once(copy);
    const std::span<double> data = mapped_input();
    comm.barrier();
    lc_request* request = nullptr;
    lc_iallreduce(copy.get(), data.data(), data.data(), kCount, LC_FLOAT64, LC_SUM, &request);
    if (rank == round % (size + 1)) {
      std::this_thread::sleep_for(round % 8 * 200us);
      lc_comm_abort(copy.get());
    }
    if (request != nullptr && lc_wait_local(request) != LC_ERR_FAILED) {
      EXPECT_TRUE(std::ranges::equal(data, expected));
    }
    std::ranges::fill(data, round + 0.5);
    munmap(data.data(), kBytes);
    lc_wait(&request);
    comm.barrier();
    lc_comm_abort(copy.get());
  }
  sum_once(comm);
}

using DirectReadsOwner = DirectReads;

TEST_F(DirectReadsOwner, IsLostAndItsReadersAreNotBlamed) {
  constexpr int kOwner = 1;
  const pid_t owner = comm.allreduce(rank == kOwner ? getpid() : 0);
  std::vector<double> data = input_of(rank, kCount);
  while (rank != kOwner && kill(owner, 0) == 0) std::this_thread::sleep_for(100us);
  const latecomer::Failed failed = failure_of([&] {
    latecomer::Request request = comm.iallreduce(data, data);
    if (rank == kOwner) _exit(0);
    request.wait();
  });
  EXPECT_EQ(failed.failure().cause, LC_CAUSE_LOST) << failed.what();
  EXPECT_THAT(failed.failure().ranks, ElementsAre(kOwner));
  EXPECT_EQ(comm.shrink().allreduce(1), size - 1);
}

// The owner's handler stands for the destructor of a global vector. The others sum after it.
TEST_F(DirectReadsOwner, MayExitAndFreeItsInput) {
  constexpr int kOwner = 1;
  static latecomer::Communicator* other = nullptr;
  static double* input = nullptr;
  latecomer::Communicator copy = comm.dup();
  std::vector<double> data = input_of(rank, kCount);
  other = &copy;
  input = data.data();
  if (rank == kOwner) {
    std::atexit([] {
      std::fill_n(input, kCount, 0.5);
      other->barrier();
      other->barrier();
      _exit(0);
    });
  } else {
    other->barrier();
  }
  latecomer::Request request = comm.iallreduce(data, data);
  if (rank == kOwner) std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  request.wait();
  EXPECT_TRUE(data == total_of(size, kCount));
  lc_barrier(std::exchange(other, nullptr)->get());
}

// As in an exit handler that frees the communicator. The others stay away, so the owner folds.
TEST_F(DirectReadsOwner, MayCompleteTheSumAfterThat) {
  constexpr int kOwner = 1;
  static std::function<void()> at_exit;
  latecomer::Communicator other = comm.dup();
  std::vector<double> data = input_of(rank, kCount);
  if (rank == kOwner) std::atexit([] { at_exit(); });
  latecomer::Request request = comm.iallreduce(data, data);
  at_exit = [&] {
    std::ranges::fill(data, 0.5);
    request.wait();
    lc_barrier(other.get());
    _exit(0);
  };
  if (rank == kOwner) std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  lc_barrier(other.get());
  request.wait();
  EXPECT_TRUE(data == total_of(size, kCount));
}

// Many handlers, as PyTorch has, make it slow to renew ours.
TEST_F(DirectReadsOwner, HasChildrenThatCanExit) {
  for (int count = 0; count < 200'000; ++count) std::atexit([] {});
  std::atomic<int> left = rank == 0 ? 100 : 0;
  const std::jthread forker([&] {
    for (int status = 0; left > 0; left = status == 0 ? left - 1 : 0) {
      const pid_t child = fork();
      if (child == 0) alarm(20), _exit(std::atexit([] {}));
      waitpid(child, &status, 0);
      EXPECT_EQ(status, 0);
    }
  });
  std::vector<double> data(kCount);
  while (comm.allreduce(left.load()) > 0) comm.allreduce(data, data);
}

using ReadTrials = DirectReads;

TEST_F(ReadTrials, TryBothWays) {
  constexpr uint64_t kCalls = 12;
  for (uint64_t call = 0; call < kCalls; ++call) sum_once(comm);
  EXPECT_GT(reads(), 0);
  EXPECT_LT(reads(), (kCalls - 1) * size);
}

}  // namespace
}  // namespace lc::test
