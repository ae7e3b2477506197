// A new communicator's memory belongs to its node's lowest rank, here called the owner, and the
// others open it through /proc. These tests take the owner, or its file, away just before that.

#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using ::testing::ElementsAre;

class LostOwner : public Job {
 protected:
  static constexpr int kOwner = 1;

  // By then it has entered its next call. With status 0, so that the launcher reports no failure.
  static void exit_soon() {
    std::thread([] {
      std::this_thread::sleep_for(100ms);
      _exit(0);
    }).detach();
  }

  void await_owners_exit() const {
    while (kill(owner_pid_, 0) == 0) std::this_thread::sleep_for(1ms);
  }

  // `meet(turn, gather)` stands for the allgather, and may call `gather` to make it.
  template <typename Meet>
  lc_status create_with_owner_first(Meet meet) {
    constexpr std::array kRanks{kOwner, 0};
    int turn = 0;
    auto gather = [&](const void* mine, void* all, size_t bytes) -> int {
      return meet(++turn, [&] {
        const lc_status status = lc_allgather(comm.get(), mine, all, bytes, LC_BYTE);
        auto* first = static_cast<char*>(all);
        std::swap_ranges(first, first + bytes, first + bytes);
        return status;
      });
    };
    const auto call = [](const void* mine, void* all, size_t bytes, void* context) {
      return (*static_cast<decltype(gather)*>(context))(mine, all, bytes);
    };
    lc_comm* part = nullptr;
    return lc_comm_create(comm.get(), kRanks.data(), kRanks.size(), call, &gather, &part);
  }

  void expect_owner_lost(const latecomer::Failed& failed) {
    EXPECT_EQ(failed.failure().cause, LC_CAUSE_LOST) << failed.what();
    EXPECT_THAT(failed.failure().ranks, ElementsAre(kOwner));
    EXPECT_EQ(comm.shrink().allreduce(1), size - 1);
  }

 private:
  pid_t owner_pid_ = comm.allreduce(rank == kOwner ? getpid() : 0);
};

TEST_F(LostOwner, ASplitBlamesTheOwner) {
  rank == kOwner ? exit_soon() : await_owners_exit();
  expect_owner_lost(failure_of([&] { comm.split(0, rank == kOwner ? -1 : rank); }));
}

TEST_F(LostOwner, ACreateFailsTheParentAtOnce) {
  lc_status second = LC_OK;
  const lc_status status = create_with_owner_first([&](int turn, auto gather) {
    if (turn == 2 && rank == kOwner) exit_soon();
    if (turn == 2) return second = gather();
    const lc_status first = gather();
    if (rank != kOwner) await_owners_exit();
    return first;
  });
  EXPECT_NE(status, LC_OK);
  EXPECT_EQ(second, LC_ERR_FAILED);
  expect_owner_lost(failure_of([&] { comm.barrier(); }));
}

TEST_F(LostOwner, AFileThatTookItsDescriptorIsLeftAlone) {
  const lc_status status = create_with_owner_first([&](int turn, auto gather) {
    if (turn == 2) return LC_ERR_STARTUP;
    const lc_status first = gather();
    if (rank != kOwner) comm.barrier();
    return first;
  });
  EXPECT_NE(status, LC_OK);
  std::vector<int> files(rank == kOwner ? 16 : 0);
  for (int& file : files) {
    file = memfd_create("checkpoint", 0);
    EXPECT_EQ(ftruncate(file, 1 << 30), 0);
  }
  if (rank == kOwner) comm.barrier();
  comm.barrier();
  for (const int file : files) {
    struct stat facts {};
    fstat(file, &facts);
    EXPECT_EQ(facts.st_blocks, 0);
    close(file);
  }
}

}  // namespace
}  // namespace lc::test
