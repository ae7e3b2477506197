#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>
#include <set>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

constexpr int64_t kMiB = 1 << 20;

class Resources : public Job {
 protected:
  // The bytes in each of this node's communicator files.
  static std::map<ino_t, int64_t> files() {
    std::map<ino_t, int64_t> bytes;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      struct stat status {};
      const bool ours = read_symlink(entry, gone).string().starts_with("/memfd:latecomer-comm");
      if (ours && stat(entry.path().c_str(), &status) == 0)
        bytes[status.st_ino] += status.st_blocks * 512;
    }
    return bytes;
  }

  // The mean over ranks of private memory, and of the pages in their nodes' communicator files.
  int64_t bytes_a_rank(std::optional<ino_t> left_out = std::nullopt) {
    comm.barrier();
    int64_t bytes = private_bytes();
    const bool first_on_node = rank == 0 || comm.node(rank) != comm.node(rank - 1);
    for (const auto& [file, in_file] : files()) {
      if (first_on_node && file != left_out) bytes += in_file;
    }
    return comm.allreduce(bytes) / size;
  }

  void step(std::span<double> vector) {
    std::array<double, 16> ghost{};
    const std::array send{latecomer::send_to((rank + 1) % size, vector.first(ghost.size()))};
    const std::array receive{latecomer::receive_from((rank + size - 1) % size, ghost)};
    double energy = 1;
    const auto halo = comm.ihalo(send, receive);
    const auto scalar = comm.iallreduce({&energy, 1}, std::span(&energy, 1));
    comm.allreduce_shared(vector);
  }

 private:
  static int64_t private_bytes() {
    std::ifstream status("/proc/self/status");
    std::string word;
    while (status >> word && word != "RssAnon:") {
    }
    int64_t kibibytes = 0;
    status >> kibibytes;
    return kibibytes * 1024;
  }
};

TEST_F(Resources, ThreeVectorsAndEightMebibytesARank) {
  for (const int64_t vector_bytes : {4 * kMiB, 64 * kMiB}) {
    std::mt19937_64 random(rank);
    const auto wide = [&](size_t) {
      return std::ldexp(1.0 + random() % (1ULL << 52), random() % 80);
    };
    const std::vector<double> in = tabulate(vector_bytes / 8, wide);
    std::vector<double> out(in.size());
    comm = comm.dup();
    const int64_t before = bytes_a_rank();
    for (int i = 0; i < 10; ++i) {
      dawdle();
      comm.allreduce(in, out);
    }
    EXPECT_LE(bytes_a_rank() - before, 8 * kMiB + 3 * vector_bytes);
  }
}

// LATECOMER_INTERNAL_STEPS=1000000 makes this the long run.
TEST_F(Resources, NothingGrowsWithTheSteps) {
  const char* asked = std::getenv("LATECOMER_INTERNAL_STEPS");
  const int steps = asked ? std::stoi(asked) : 20'000;
  std::vector<double> vector = input_of(rank, 512);
  for (int i = 0; i < 2000; ++i) step(vector);
  const int64_t before = bytes_a_rank();
  for (int i = 0; i < steps; ++i) step(vector);
  EXPECT_LT(bytes_a_rank() - before, 128 * 1024);
}

TEST_F(Resources, AShrinkGivesBackTheFailedCommunicatorsPages) {
  if (size < 4) GTEST_SKIP() << "two ranks must be left";
  std::vector<double> data(2 * kMiB);
  const int64_t before = bytes_a_rank();
  std::optional<latecomer::Communicator> part = comm.dup();
  part->allreduce(data, data);
  const int64_t one_generation = bytes_a_rank() - before;
  for (const int leaver : {size - 1, size - 3}) {
    if (!part) break;
    part->allreduce(data, data);
    if (rank == leaver) part->abort();
    EXPECT_EQ(lc_barrier(part->get()), LC_ERR_FAILED);
    part = rank == leaver ? std::nullopt : std::optional(part->shrink());
  }
  comm.barrier();
  std::this_thread::sleep_for(200ms);  // Engines let go in their own time.
  EXPECT_LT(bytes_a_rank() - before, one_generation / 2);
}

// Between nodes, the engine gives back what it has received only after 10 to 20 s. The pages that a
// sum touches vary by a quarter with the order of arrival, so the one in use is counted apart.
TEST_F(Resources, NineteenIdleCommunicatorsKeepUnderEightyKibibytesARankEach) {
  if (comm.node(size - 1) != 0) GTEST_SKIP() << "it would take too long";
  const std::vector<double> in = input_of(rank, kMiB / 2);
  const std::vector<double> total = total_of(size, in.size());
  std::vector<double> out(in.size());
  const auto sum_on = [&](latecomer::Communicator& one) {
    one.allreduce(in, out);
    EXPECT_TRUE(out == total);
  };
  std::vector<latecomer::Communicator> all;
  while (all.size() < 19) all.push_back(comm.dup());
  const std::map<ino_t, int64_t> older = files();
  all.push_back(comm.dup());
  ASSERT_EQ(files().size(), older.size() + 1);
  ino_t last = 0;
  for (const auto& [file, bytes] : files()) {
    if (!older.contains(file)) last = file;
  }
  const int64_t most = kMiB * 19 * 80 / 1024;
  const int64_t before = bytes_a_rank(last);
  for (int i = 0; i < 3; ++i) sum_on(all.front());
  for (int pass = 0; pass < 2; ++pass) std::ranges::for_each(all, sum_on);
  for (int look = 0; look < 300 && bytes_a_rank(last) - before >= most; ++look)
    std::this_thread::sleep_for(100ms);
  EXPECT_LT(bytes_a_rank(last) - before, most);
  // Each rank's input, and two blocks each of partial sums and of results.
  EXPECT_LE(files().at(last), 4 * kMiB * (size + 4));
  EXPECT_GE(files().at(last), 4 * kMiB);
}

// What came for the late rank before its call goes back only after 10 to 20 s.
TEST_F(Resources, IdleCommunicatorsGiveBackTheMemoryOfTheirAllToAlls) {
  if (comm.node(size - 1) == size - 1) GTEST_SKIP() << "the other layouts show enough";
  std::vector<char> blocks(size * 2 * kMiB);
  std::vector<double> vector(kMiB / 64);
  std::vector<latecomer::Communicator> all;
  while (all.size() < 4) all.push_back(comm.dup());
  comm.allreduce(vector, vector);
  const int64_t before = bytes_a_rank();
  for (latecomer::Communicator& one : all) {
    if (rank == 0) std::this_thread::sleep_for(100ms);
    one.alltoall(blocks, blocks);
  }
  for (int look = 0; look < 400 && bytes_a_rank() - before >= 2 * kMiB; ++look) {
    comm.allreduce(vector, vector);
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_LT(bytes_a_rank() - before, 2 * kMiB);
}

// The last rank frees it at various times after the block has begun to come.
TEST_F(Resources, ACommunicatorThatIsFreedWhileABlockArrivesKeepsNothing) {
  const auto mapped_files = [] {
    std::ifstream maps("/proc/self/maps");
    std::set<std::string> inodes;
    for (std::string word, inode; maps >> word; inode = word) {
      if (word.starts_with("/memfd:latecomer-comm")) inodes.insert(inode);
    }
    return inodes.size();
  };
  const std::vector<char> block(rank == 0 ? 128 * kMiB : 0);
  std::this_thread::sleep_for(200ms);  // Engines let go of earlier ones in their own time.
  const size_t before = mapped_files();
  for (const auto delay : {2ms, 10ms, 30ms}) {
    latecomer::Communicator doomed = comm.dup();
    const lc_halo_send send{size - 1, block.data(), block.size()};
    lc_request* request = nullptr;
    if (rank == 0) lc_ihalo(doomed.get(), &send, 1, nullptr, 0, &request);
    comm.barrier();
    std::this_thread::sleep_for(delay);
    if (rank == size - 1) doomed.abort();
    if (rank == 0) {
      EXPECT_EQ(lc_wait(&request), LC_ERR_FAILED);
    }
  }
  for (int look = 0; look < 200 && mapped_files() > before; ++look)
    std::this_thread::sleep_for(50ms);
  EXPECT_LE(mapped_files(), before);
}

TEST_F(Resources, CommunicatorsLeaveNothingBehind) {
  // The watchdog opens two status files for a neighbour whenever that first lacks a core.
  const auto descriptors = [](bool of_status_files) {
    int count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      count += (read_symlink(entry, gone).filename() == "status") == of_status_files;
    }
    return count;
  };
  for (int i = 0; i < 100; ++i) comm.dup();
  const int before = descriptors(false);
  for (int i = 0; i < 1500; ++i) EXPECT_EQ(comm.dup().allreduce(1), size);
  EXPECT_LE(descriptors(false), before + 4);
  EXPECT_LE(descriptors(true), 2 * (size - 1));
}

TEST_F(Resources, ThousandsOfSharedResultsMayBeHeld) {
  for (int round = 0; round < 2; ++round) {
    std::vector<latecomer::SharedResult<double>> held;
    for (int i = 0; i <= 1100; ++i) {
      const std::vector<double> in(i < 1100 ? 600 : 600'000, i);
      held.push_back(comm.allreduce_shared(in));
    }
    int wrong = 0;
    for (int i = 0; const std::span<const double> result : held)
      wrong += std::ranges::count(result, size * i++) != std::ssize(result);
    EXPECT_EQ(wrong, 0);
  }
}

TEST_F(Resources, ReleasedResultsMakeRoomForOtherSizes) {
  constexpr int kMostHeld = 1024;
  const std::vector<double> in = input_of(rank, 2000);
  {
    std::vector<latecomer::SharedResult<double>> held;
    held.reserve(kMostHeld);
    for (int i = 0; i < kMostHeld; ++i) held.push_back(comm.allreduce_shared(in));
  }
  comm.barrier();
  for (const size_t count : {600, 100'000, 5000, 600}) {
    std::vector<double> data = input_of(rank, count);
    comm.allreduce(data, data);
    EXPECT_TRUE(data == total_of(size, count));
  }
}

// A pipe that has been spliced a page holds on to it, as a card does that has registered it.
TEST_F(Resources, AFreedBuffersAddressKeepsItsPagesWithoutAnMpi) {
  int ends[2] = {};
  EXPECT_EQ(pipe(ends), 0);
  iovec registered{nullptr, sizeof(int)};
  {
    auto first = comm.allocate<int>(1000);
    registered.iov_base = std::span<int>(first).data();
    std::span<int>(first).front() = 1;
    EXPECT_EQ(vmsplice(ends[1], &registered, 1, 0), sizeof(int));
  }
  auto second = comm.allocate<int>(1000);
  EXPECT_EQ(std::span<int>(second).data(), registered.iov_base);
  std::span<int>(second).front() = 2;
  int sent = 0;
  close(ends[1]);
  EXPECT_EQ(read(ends[0], &sent, sizeof sent), sizeof sent);
  EXPECT_EQ(sent, 2);
  close(ends[0]);
}

class LongHaloLists : public Job {};

// At a cost that grew with the square of their number, these blocks would take an hour.
TEST_F(LongHaloLists, TakeSeconds) {
  constexpr size_t kBlocks = 600'000;
  const int before = (rank + size - 1) % size;
  const std::vector<double> own = input_of(rank, kBlocks);
  std::vector<double> ghosts(kBlocks);
  std::vector<lc_halo_send> sends;
  std::vector<lc_halo_receive> receives;
  for (size_t i = 0; i < kBlocks; ++i) {
    sends.push_back({(rank + 1) % size, &own[i], sizeof own[i]});
    receives.push_back({before, &ghosts[i], sizeof ghosts[i]});
  }
  latecomer::Request request = comm.ihalo(sends, receives);
  request.wait_local();
  EXPECT_TRUE(ghosts == input_of(before, kBlocks));
}

class Huge : public Job {};

TEST_F(Huge, AVectorBeyondFourGibibytes) {
  constexpr size_t kCount = (size_t{1} << 32) + 1001;
  std::vector<uint8_t> data(kCount, 1 << rank);
  const auto marks = {size_t{0}, size_t{1} << 31, size_t{1} << 32, kCount - 1};
  for (const size_t mark : marks) data[mark] = 16 << rank;
  comm.allreduce(data, data, LC_SUM);
  const int all = (1 << size) - 1;
  EXPECT_EQ(std::ranges::count(data, all), kCount - marks.size());
  for (const size_t mark : marks) EXPECT_EQ(data[mark], 16 * all);
}

class LongBacklog : public Job {};

// Counted in this process's CPU time, since it is the library's own thread that kept a wait out.
TEST_F(LongBacklog, AWaitEndsAtItsLimitWhileTheBacklogIsPosted) {
  std::vector<double> data(size_t{1} << 27, 0.1);
  std::clock_t longest = 0;
  for (int round = 0; round < 2; ++round) {
    lc_request* request = nullptr;
    ASSERT_EQ(lc_iallreduce(comm.get(), data.data(), data.data(), data.size(), LC_FLOAT64, LC_AVG,
                            &request),
              LC_OK);
    for (int done = 0; done == 0;) {
      const std::clock_t before = std::clock();
      ASSERT_EQ(lc_wait_for(&request, 0.01, &done), LC_OK);
      longest = std::max(longest, std::clock() - before);
    }
  }
  EXPECT_LT(longest, CLOCKS_PER_SEC / 5);
}

}  // namespace
}  // namespace lc::test
