#include <unistd.h>

#include <fstream>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

constexpr int kInts = 1 << 14;

class Files : public MpiJob {
 protected:
  Files() {
    int pid = getpid();
    MPI_Bcast(&pid, 1, MPI_INT, 0, comm);
    path = testing::TempDir() + "latecomer-mpi-file-" + std::to_string(pid);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);  // So the shim polls.
    MPI_Info hints = MPI_INFO_NULL;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "romio_cb_write", "enable");  // Gathers the blocks, as on a cluster.
    EXPECT_EQ(MPI_File_open(comm, path.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR, hints, &file),
              MPI_SUCCESS);
    MPI_Info_free(&hints);
  }
  ~Files() override {
    MPI_File_close(&file);
    MPI_Barrier(comm);
    if (rank == 0) unlink(path.c_str());
  }

  MPI_Request begin_write(int place, int value) {
    const std::vector<int>& block = blocks.emplace_back(kInts, value);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File_iwrite_at_all(file, sizeof(int) * kInts * place, block.data(), kInts, MPI_INT,
                           &request);
    return request;
  }

  std::string path;
  MPI_File file = MPI_FILE_NULL;
  std::vector<std::vector<int>> blocks;
};

TEST_F(Files, CollectiveWritesInOneWaitLandInTheirPlaces) {
  constexpr int kBlocks = 4;
  for (int round = 1; round <= 3; ++round) {
    MPI_Request requests[kBlocks];
    MPI_Status statuses[kBlocks];
    for (int i = 0; i < kBlocks; ++i)
      requests[i] = begin_write(rank * kBlocks + i, 1000 * round + rank * kBlocks + i);
    EXPECT_EQ(MPI_Waitall(kBlocks, requests, statuses), MPI_SUCCESS);
    MPI_File_sync(file);
    MPI_Barrier(comm);
    std::ifstream written(path, std::ios::binary);
    std::vector<int> block(kInts);
    for (int place = 0; place < size * kBlocks; ++place) {
      written.read(reinterpret_cast<char*>(block.data()), sizeof(int) * kInts);
      EXPECT_EQ(std::ranges::count(block, 1000 * round + place), kInts) << place;
    }
    MPI_Barrier(comm);
  }
}

// Rank 1 neither sums nor sends until the write has ended.
TEST_F(Files, AWriteAdvancesWhateverStandsBeforeItInAWait) {
  MPI_Request requests[] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, begin_write(rank, rank)};
  MPI_Status statuses[3];
  if (rank == 1) MPI_Wait(&requests[2], statuses);
  if (rank == 1) MPI_Isend(nullptr, 0, MPI_INT, 0, 0, comm, &requests[0]);
  if (rank == 0) MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, comm, &requests[0]);
  double value = telltale(comm);
  MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm, &requests[1]);
  EXPECT_EQ(MPI_Waitall(3, requests, statuses), MPI_SUCCESS);
  EXPECT_EQ(value, kExactSum);
}

}  // namespace
}  // namespace lc::test
