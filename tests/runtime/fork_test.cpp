#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

class Fork : public Job {
 protected:
  // The child returns whether all was as it should be, and exits as programs do: with the
  // destructors of static objects, among which is the world.
  template <typename Child, typename Parent>
  void in_child(Child child, Parent meanwhile) {
    std::fflush(nullptr);
    std::array<int, 2> go{};
    EXPECT_EQ(pipe(go.data()), 0);
    const pid_t pid = fork();
    if (pid == 0) {
      alarm(20);
      char byte = 0;
      std::exit(read(go[0], &byte, 1) == 1 && child() ? 0 : 1);
    }
    meanwhile();
    EXPECT_EQ(write(go[1], "", 1), 1);
    int status = -1;
    waitpid(pid, &status, 0);
    EXPECT_EQ(status, 0);
    for (const int end : go) close(end);

    std::vector<double> data = input_of(rank, 100'000);
    comm.allreduce(data, data);
    EXPECT_TRUE(data == total_of(size, data.size()));
    EXPECT_EQ(world().allreduce(1), size);
  }
  template <typename Child>
  void in_child(Child child) {
    in_child(child, [] {});
  }
};

TEST_F(Fork, AChildsCallsAreRefusedAndItsFreesDoNothing) {
  double one = 1;
  lc_request* request = nullptr;
  if (rank == 0) lc_iallreduce(comm.get(), &one, &one, 1, LC_FLOAT64, LC_SUM, &request);
  if (rank != 0) world().barrier();
  in_child(
      [&] {
        void* buffer = nullptr;
        return lc_barrier(comm.get()) == LC_ERR_ARGUMENT &&
               std::string_view(lc_last_error()).find("forked") != std::string_view::npos &&
               (!request || lc_wait(&request) == LC_ERR_ARGUMENT) &&
               lc_comm_abort(comm.get()) == LC_ERR_ARGUMENT &&
               lc_alloc(comm.get(), 8, &buffer) == LC_ERR_ARGUMENT &&
               lc_comm_rank(comm.get()) == rank && lc_comm_free(comm.get()) == LC_OK;
      },
      [&] {
        if (rank == 0) world().barrier();
        EXPECT_EQ(rank == 0 ? lc_wait(&request)
                            : lc_allreduce(comm.get(), &one, &one, 1, LC_FLOAT64, LC_SUM),
                  LC_OK);
      });
  EXPECT_EQ(one, size);
}

TEST_F(Fork, LibraryBuffersAreCopiedLikeAnyMemory) {
  for (const size_t count : {size_t{10}, size_t{1'000'000}}) {
    auto buffer = comm.allocate<double>(count);
    const std::span<double> data = buffer;
    data.front() = data.back() = 1;
    in_child(
        [&] {
          const bool as_at_the_fork = data.front() == 1 && data.back() == 1 && data[count / 2] == 0;
          std::ranges::fill(data, 3);
          return as_at_the_fork && lc_free(comm.get(), data.data()) == LC_OK;
        },
        [&] { std::ranges::fill(data, 2); });
    comm.allreduce(data, data);
    EXPECT_EQ(std::ranges::count(data, 2 * size), count);
  }
}

// As a daemon does, it gives the descriptors' numbers to a file of its own.
TEST_F(Fork, FreeingABufferInAChildSparesItsFiles) {
  auto buffer = comm.allocate<double>(1000);
  in_child([&] {
    const std::string written(4 << 20, 'x');
    const int file = memfd_create("output", 0);
    if (write(file, written.data(), written.size()) != std::ssize(written)) return false;
    for (int fd = 3; fd < 1024; ++fd) dup2(file, fd);
    if (lc_free(comm.get(), std::span<double>(buffer).data()) != LC_OK) return false;
    std::string found(written.size(), '\0');
    _exit(pread(file, found.data(), found.size(), 0) > 0 && found == written ? 0 : 1);
  });
}

// With a socket of its parent's, it would keep the parent's death from being noticed.
TEST_F(Fork, AChildHoldsNothingOfTheJob) {
  comm.barrier();
  in_child([] {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      const std::string target = read_symlink(entry, gone);
      int domain = AF_UNIX;  // Those are the launcher's.
      socklen_t bytes = sizeof domain;
      getsockopt(std::stoi(entry.path().filename()), SOL_SOCKET, SO_DOMAIN, &domain, &bytes);
      if (domain != AF_UNIX || target.starts_with("/memfd:latecomer")) return false;
    }
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);) {
      if (line.find("rw-s") != line.npos && line.find("latecomer-comm") != line.npos) return false;
    }
    return true;
  });
}

TEST_F(Fork, ChildrenCanRunPrograms) {
  EXPECT_EQ(std::system("true"), 0);
  in_child([] { return execlp("true", "true", nullptr) == 0; });
}

}  // namespace
}  // namespace lc::test
