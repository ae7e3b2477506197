#include <dlfcn.h>
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <set>
#include <utility>
#include <vector>

#include "latecomer/latecomer.h"
#include "mpi/job.hpp"

namespace {
std::vector<MPI_Comm> to_end_in_a_wait;
}  // namespace

// The shim finds this one first. It does what an MPI may do whenever a wait keeps it moving.
lc_status lc_comm_free(lc_comm* comm) {
  for (MPI_Comm overdue : std::exchange(to_end_in_a_wait, {})) MPI_Comm_free(&overdue);
  return reinterpret_cast<decltype(&lc_comm_free)>(dlsym(RTLD_NEXT, "lc_comm_free"))(comm);
}

namespace lc::test {
namespace {

constexpr int kInts = 1 << 18;

int* allocate(MPI_Aint bytes = kInts * sizeof(int)) {
  int* block = nullptr;
  MPI_Alloc_mem(bytes, MPI_INFO_NULL, &block);
  return block;
}

class Memory : public MpiJob {};

// A pipe that has been spliced a page holds on to it, as a card does that has registered it.
TEST_F(Memory, AnAddressKeepsItsPagesWhenItIsFreed) {
  int ends[2] = {};
  EXPECT_EQ(pipe(ends), 0);
  int* first = allocate();
  *first = 1;
  const iovec registered{first, sizeof(int)};
  EXPECT_EQ(vmsplice(ends[1], &registered, 1, 0), sizeof(int));
  MPI_Free_mem(first);
  int* second = allocate();
  EXPECT_EQ(second, registered.iov_base);
  *second = 2;
  int sent = 0;
  close(ends[1]);
  EXPECT_EQ(read(ends[0], &sent, sizeof sent), sizeof sent);
  EXPECT_EQ(sent, 2);
  close(ends[0]);
  MPI_Free_mem(second);
}

// tests/rdma plays this over a card. Open MPI allocates a block of its own for each of these calls.
TEST_F(Memory, MessagesFromReusedBlocksAreFresh) {
  for (int round = 1; round <= 3; ++round) {
    int* block = allocate();
    std::fill_n(block, kInts, 100 * round + rank);
    MPI_Sendrecv_replace(block, kInts, MPI_INT, next, 0, previous, 0, comm, MPI_STATUS_IGNORE);
    EXPECT_EQ(std::count(block, block + kInts, 100 * round + previous), kInts);
    MPI_Free_mem(block);
  }
}

TEST_F(Memory, AForkedChildHasItsBlocksAsTheyWere) {
  int go[2] = {};
  EXPECT_EQ(pipe(go), 0);
  int* block = allocate();
  std::fill_n(block, kInts, 1);
  const pid_t child = fork();
  char byte = 0;
  if (child == 0) _exit(read(go[0], &byte, 1) != 1 || std::count(block, block + kInts, 1) != kInts);
  std::fill_n(block, kInts, 2);
  EXPECT_EQ(write(go[1], &byte, 1), 1);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  for (const int end : go) close(end);
  MPI_Free_mem(block);
}

// Open MPI attaches only 64 separate pages to a dynamic window.
TEST_F(Memory, SmallBlocksShareTheirPages) {
  std::vector<int*> blocks(1000);
  for (int*& block : blocks) block = allocate(16);
  std::set<uintptr_t> pages;
  for (int* block : blocks) pages.insert(reinterpret_cast<uintptr_t>(block) / 4096);
  EXPECT_LT(pages.size(), blocks.size() / 2);
  for (int* block : blocks) MPI_Free_mem(block);
}

// Leaves something for MPI_Finalize, so it has a job to itself.
class Ending : public MpiJob {};

// Two, since the shim holds on to the latest that MPI has ended by itself.
TEST_F(Ending, MpiMayEndCommunicatorsWhileItWaits) {
  std::vector<MPI_Comm> copies(2);
  for (MPI_Comm& copy : copies) {
    MPI_Comm_dup(comm, &copy);
    telltale_sum(copy);
  }
  to_end_in_a_wait = copies;
  alarm(60);
}

TEST_F(Ending, AllocatedMemoryOutlastsIt) {
  MPI_Buffer_attach(allocate(), kInts * sizeof(int));
  std::vector<int> message(20'000);
  MPI_Bsend(message.data(), message.size(), MPI_INT, next, 0, MPI_COMM_WORLD);
  MPI_Recv(message.data(), message.size(), MPI_INT, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);

  int key = MPI_KEYVAL_INVALID;
  const auto free_it = [](MPI_Comm, int, void* block, void*) { return MPI_Free_mem(block); };
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, free_it, &key, nullptr);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, allocate());

  static int* const results = allocate();
  *results = 7;
  std::atexit([] {
    if (*results != 7) std::abort();
  });
}

}  // namespace
}  // namespace lc::test
