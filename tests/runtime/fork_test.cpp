#include <dlfcn.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <functional>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

bool all_are(std::span<const double> values, double expected) {
  return std::ranges::count(values, expected) == std::ssize(values);
}

pid_t bare_clone() { return syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0); }

void allow_for_a_crash() {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  signal(SIGSEGV, SIG_DFL);
  alarm(20);
}

// How a child ends that runs `is_right` and nothing else: 0 if that returns true.
template <typename Check>
int status_of_child(Check is_right, pid_t (*make_child)() = fork) {
  const pid_t pid = make_child();
  if (pid == 0) {
    allow_for_a_crash();
    _exit(is_right() ? 0 : 1);
  }
  int status = -1;
  waitpid(pid, &status, 0);
  return status;
}

bool ended_by(int signal, int status) { return WIFSIGNALED(status) && WTERMSIG(status) == signal; }

bool child_faults_on(const volatile double* place, pid_t (*make_child)() = fork) {
  return ended_by(SIGSEGV, status_of_child([&] { return *place != 0; }, make_child));
}

template <int SpareMebibytes>
pid_t fork_short_of_addresses() {
  int64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit old{};
  getrlimit(RLIMIT_AS, &old);
  const rlimit tight{rlim_t(pages * getpagesize() + SpareMebibytes * (1L << 20)), old.rlim_max};
  setrlimit(RLIMIT_AS, &tight);
  const pid_t pid = fork();
  setrlimit(RLIMIT_AS, &old);
  return pid;
}

// The program's own fork handlers, each of which runs once.
enum Handler { kPrepareBeforeLoad, kChildBeforeLoad, kChildBeforeInit, kHandlers };
constinit std::array<const std::function<void()>*, kHandlers> handlers{};

template <Handler Which>
void run_handler() {
  if (!handlers[Which]) return;
  if (Which != kPrepareBeforeLoad) allow_for_a_crash();
  (*std::exchange(handlers[Which], nullptr))();
}

[[gnu::used, gnu::section(".preinit_array")]] void (*before_load)() = [] {
  pthread_atfork(run_handler<kPrepareBeforeLoad>, nullptr, run_handler<kChildBeforeLoad>);
};
[[gnu::constructor]] void before_init() {
  pthread_atfork(nullptr, nullptr, run_handler<kChildBeforeInit>);
}

template <typename Check>
int status_with(Handler which, const std::function<void()>& handler, Check is_right) {
  handlers[which] = &handler;
  const int status = status_of_child(is_right);
  handlers[which] = nullptr;
  return status;
}

class Fork : public Job {
 protected:
  std::span<const double> shared_sum(size_t count, double value) {
    const std::vector<double> in(count, value);
    const void* result = nullptr;
    EXPECT_EQ(lc_allreduce_shared(comm.get(), in.data(), &result, count, LC_FLOAT64, LC_SUM),
              LC_OK);
    return {static_cast<const double*>(result), count};
  }

  void release_and_go_on(std::span<const double> result) {
    EXPECT_EQ(lc_release(comm.get(), result.data()), LC_OK);
    for (int step = 2; step < 10; ++step)
      EXPECT_EQ(lc_release(comm.get(), shared_sum(result.size(), step).data()), LC_OK);
  }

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

TEST_F(Fork, SharedResultsStayAsTheyWereAlsoInAGrandchild) {
  for (const size_t count : {1, 1001, 65'536, 600'000}) {
    const std::span first = shared_sum(count, 1);
    const std::span second = shared_sum(count, -1);
    const auto unchanged = [&] { return all_are(first, size) && all_are(second, -size); };
    in_child([&] { return unchanged() && status_of_child(unchanged) == 0; },
             [&] {
               release_and_go_on(second);
               release_and_go_on(first);
             });
  }
}

TEST_F(Fork, AResultThatIsOnlyReadyStaysToo) {
  const std::vector<double> in(65'536, 1);
  const void* shared = nullptr;
  lc_request* request = nullptr;
  lc_iallreduce_shared(comm.get(), in.data(), &shared, in.size(), LC_FLOAT64, LC_SUM, &request);
  EXPECT_EQ(lc_wait_local(request), LC_READY);
  const std::span result(static_cast<const double*>(shared), in.size());
  in_child([&] { return all_are(result, size); },
           [&] {
             EXPECT_EQ(lc_wait(&request), LC_OK);
             release_and_go_on(result);
           });
}

// The sanitizers' own locks do not outlast a fork beside other threads.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST_F(Fork, AChildMayLoadALibraryThoughAnotherThreadWasTesting) {
  lc_request* request = nullptr;
  if (rank == 0) {
    lc_ibarrier(comm.get(), &request);
    const std::jthread tester([&](const std::stop_token& stop) {
      for (int done = 0; !stop.stop_requested();) lc_test(&request, &done);
    });
    const auto loads = [] { return dlopen("libanl.so.1", RTLD_NOW) != nullptr; };
    for (int i = 0; i < 300 && !HasFailure(); ++i) EXPECT_EQ(status_of_child(loads), 0);
  }
  world().barrier();
  if (rank != 0) lc_ibarrier(comm.get(), &request);
  EXPECT_EQ(lc_wait(&request), LC_OK);
}
#endif

TEST_F(Fork, AnotherThreadMayForkAtAnyMoment) {
  std::array<std::span<const double>, 2> results = {shared_sum(20'000, 0)};
  std::atomic<int> latest = 0;
  std::atomic<int> forks = 0;
  const std::jthread saver([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++forks)
      EXPECT_EQ(status_of_child([&] { return all_are(results[latest % 2], latest * size); }), 0);
  });
  for (int step = 1; comm.allreduce(forks.load()) < 50 * size; ++step) {
    results[step % 2] = shared_sum(20'000, step);
    latest = step;
    EXPECT_EQ(lc_release(comm.get(), results[1 - step % 2].data()), LC_OK);
  }
}

TEST_F(Fork, WithoutRoomForCopiesAChildFaults) {
  constexpr size_t kCount = 3'000'000;
  auto buffer = comm.allocate<double>(kCount);
  const std::span<const double> own = std::span<double>(buffer);
  for (const std::span held : {own, shared_sum(kCount, 1)}) {
    comm.barrier();
    EXPECT_TRUE(child_faults_on(&held.front(), fork_short_of_addresses<8>));
    EXPECT_TRUE(child_faults_on(&held.back(), fork_short_of_addresses<8>));
    EXPECT_EQ(status_of_child([] { return true; }, fork_short_of_addresses<8>), 0);
  }
}

TEST_F(Fork, AChildFaultsOnWhatItsParentHadGivenBack) {
  void* buffer = nullptr;
  EXPECT_EQ(lc_alloc(comm.get(), 8, &buffer), LC_OK);
  const std::span result = shared_sum(65'536, 1);
  lc_free(comm.get(), buffer);
  lc_release(comm.get(), result.data());
  EXPECT_TRUE(child_faults_on(static_cast<double*>(buffer)));
  EXPECT_TRUE(child_faults_on(result.data()));
}

TEST_F(Fork, AChildThatSkipsTheHandlersFaults) {
  auto buffer = comm.allocate<double>(10);
  const std::span<const double> own = std::span<double>(buffer);
  for (const std::span held : {own, shared_sum(65'536, 1)}) {
    EXPECT_TRUE(child_faults_on(held.data(), bare_clone));
    EXPECT_FALSE(child_faults_on(held.data()));
    EXPECT_TRUE(child_faults_on(held.data(), bare_clone));
  }
}

class ForkOrder : public Job {
 protected:
  ForkOrder() { std::ranges::fill(ones, 1); }
  ~ForkOrder() override {
    comm.allreduce(ones, ones);
    EXPECT_TRUE(all_are(ones, size));
    EXPECT_EQ(lc_free(comm.get(), ones.data()), LC_OK);
  }

  std::span<double> allocate(size_t count) {
    void* buffer = nullptr;
    EXPECT_EQ(lc_alloc(comm.get(), count * sizeof(double), &buffer), LC_OK);
    return {static_cast<double*>(buffer), count};
  }

  const std::span<double> ones = allocate(4096);
  const std::function<void()> clear = [this] { std::ranges::fill(ones, 0); };
  const std::function<bool()> is_whole = [this] { return all_are(ones, 1); };
};

TEST_F(ForkOrder, AHandlerFromBeforeInitWritesTheChildsCopy) {
  EXPECT_EQ(status_with(kChildBeforeInit, clear, [&] { return all_are(ones, 0); }), 0);
}

TEST_F(ForkOrder, AHandlerFromBeforeTheLibrarysLoadFaults) {
  EXPECT_TRUE(ended_by(SIGSEGV, status_with(kChildBeforeLoad, clear, is_whole)));
}

TEST_F(ForkOrder, AChildThatIsMadeWithinAPreparedForkFaults) {
  int inner = 0;
  const auto clone = [&] { inner = status_of_child([&] { return clear(), true; }, bare_clone); };
  EXPECT_EQ(status_with(kPrepareBeforeLoad, clone, is_whole), 0);
  EXPECT_TRUE(ended_by(SIGSEGV, inner));
}

TEST_F(ForkOrder, AChildsHandlerMayForkAgain) {
  for (const Handler which : {kChildBeforeLoad, kChildBeforeInit}) {
    int inner = -1;
    const auto again = [&] { inner = status_of_child([&] { return is_whole() && (clear(), 1); }); };
    EXPECT_EQ(status_with(which, again, [&] { return inner == 0 && is_whole(); }), 0);
  }
}

TEST_F(ForkOrder, CallsAreRefusedBeforeAnyHandlerOfOurs) {
  const auto are_refused = [&] {
    void* buffer = nullptr;
    return lc_alloc(comm.get(), 8, &buffer) == LC_ERR_ARGUMENT &&
           lc_free(comm.get(), ones.data()) == LC_OK && lc_comm_free(comm.get()) == LC_OK;
  };
  const auto call = [&] { _exit(are_refused() ? 0 : 1); };
  EXPECT_EQ(status_with(kChildBeforeLoad, call, [] { return false; }), 0);
}

TEST_F(ForkOrder, AnEarlierHandlerKeepsWhatItMaps) {
  constexpr size_t kBytes = 8 << 20;
  char* block = nullptr;
  const auto map = [&] {
    block = static_cast<char*>(mmap(nullptr, kBytes, PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0));
    block[0] = block[kBytes - 1] = 7;
  };
  const auto has_both = [&] { return is_whole() && block[0] == 7 && block[kBytes - 1] == 7; };
  EXPECT_EQ(status_with(kChildBeforeLoad, map, has_both), 0);
}

TEST_F(ForkOrder, AChildEndsIfAnEarlierHandlerHasTakenABuffersPlace) {
  const auto map = [&] {
    syscall(SYS_mmap, ones.data(), 1L, PROT_READ, long{MAP_PRIVATE | MAP_ANON}, -1L, 0L);
  };
  EXPECT_TRUE(ended_by(SIGABRT, status_with(kChildBeforeLoad, map, is_whole)));
}

// As ibv_dereg_mr does.
TEST_F(ForkOrder, AnotherLibraryMayHaveAllowedTheInheritance) {
  EXPECT_EQ(madvise(ones.data(), ones.size_bytes(), MADV_DOFORK), 0);
  EXPECT_TRUE(ended_by(SIGSEGV, status_with(kChildBeforeLoad, clear, is_whole)));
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
      if (target.starts_with("/memfd:latecomer-stages")) continue;  // That is the launcher's.
      int domain = AF_UNIX;                                         // So are those.
      socklen_t bytes = sizeof domain;
      getsockopt(std::stoi(entry.path().filename()), SOL_SOCKET, SO_DOMAIN, &domain, &bytes);
      if (domain != AF_UNIX || target.starts_with("/memfd:latecomer")) return false;
    }
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);) {
      if (line.find("/memfd:latecomer") != line.npos) return false;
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
