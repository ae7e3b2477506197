// Calls that copy or sum their whole input before they post anything. An input of gigabytes is
// stood in for by one that is slow to read.

#include <sys/mman.h>

#include <csignal>
#include <fstream>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

// Each of so many chunks takes 100 ms when it is first touched. A plain one lies at either end,
// where calls check their buffers.
class SlowInput {
 public:
  static constexpr size_t kChunkBytes = 4 << 20;

  explicit SlowInput(size_t chunks) : bytes_((chunks + 2) * kChunkBytes) {
    start_ = static_cast<char*>(
        ::mmap(nullptr, bytes_, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, /*fd=*/-1, 0));
    ::mprotect(start_ + kChunkBytes, chunks * kChunkBytes, PROT_NONE);
    touched_ = 0;
    struct sigaction action {};
    action.sa_sigaction = open_chunk;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(SIGSEGV, &action, &earlier_);
  }
  ~SlowInput() {
    ::sigaction(SIGSEGV, &earlier_, nullptr);
    ::munmap(start_, bytes_);
  }

  static size_t touched() { return touched_; }
  static const void* data() { return start_; }
  size_t bytes() const { return bytes_; }

 private:
  static void open_chunk(int /*signal*/, siginfo_t* fault, void* /*context*/) {
    const size_t chunk = (static_cast<char*>(fault->si_addr) - start_) / kChunkBytes;
    const timespec delay{0, 100'000'000};
    ::nanosleep(&delay, nullptr);
    if (::mprotect(start_ + chunk * kChunkBytes, kChunkBytes, PROT_READ) != 0) std::abort();
    ++touched_;
  }

  static inline std::atomic<char*> start_ = nullptr;
  static inline std::atomic<size_t> touched_ = 0;
  size_t bytes_;
  struct sigaction earlier_ {};
};

lc_status save(lc_comm* comm, const void* data, size_t bytes) { return lc_save(comm, data, bytes); }

lc_status sum_terms(lc_comm* comm, const void* data, size_t bytes) {
  double sum = 0;
  return lc_sum_terms(comm, data, bytes / sizeof sum, &sum, 1, LC_FLOAT64);
}

// Behind a save that cannot end, it stays in the queue, with a copy of its block.
lc_status queued_halo(lc_comm* comm, const void* data, size_t bytes) {
  const lc_halo_send send{1, data, bytes};
  std::array<lc_request*, 2> requests{};
  lc_isave(comm, nullptr, 0, requests.data());
  lc_ihalo(comm, &send, 1, nullptr, 0, &requests[1]);
  return lc_wait_all(requests.size(), requests.data());
}

using SlowInputs = Job;

TEST_F(SlowInputs, AreLeftOffAtAFailure) {
  constexpr size_t kChunks = 50;
  for (const auto call : {save, sum_terms, queued_halo}) {
    latecomer::Communicator own = comm.dup();
    if (rank == 0) {
      const SlowInput input(kChunks);
      EXPECT_EQ(call(own.get(), SlowInput::data(), input.bytes()), LC_ERR_FAILED);
      EXPECT_LT(SlowInput::touched(), kChunks);
    } else if (rank == size - 1) {
      std::this_thread::sleep_for(200ms);
      lc_comm_abort(own.get());
    }
    comm.barrier();
    EXPECT_EQ(lc_barrier(own.get()), LC_ERR_FAILED);
  }
}

TEST_F(SlowInputs, TheErrorOfASaveDoesNotWaitForItsCopyToBeFreed) {
  const auto resident_bytes = [] {
    int64_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages >> pages;
    return pages * ::getpagesize();
  };
  latecomer::Communicator own = comm.dup();
  const std::vector<char> part(rank == 0 ? 64 << 20 : 0);
  lc_request* request = nullptr;
  if (rank == 0) lc_isave(own.get(), part.data(), part.size(), &request);
  const int64_t with_the_copy = resident_bytes();
  comm.barrier();
  lc_comm_abort(own.get());
  EXPECT_EQ(rank == 0 ? lc_wait(&request) : lc_barrier(own.get()), LC_ERR_FAILED);
  EXPECT_LT(with_the_copy - resident_bytes(), 48 << 20);
}

TEST_F(SlowInputs, CountAsArrivedForTheDeadline) {
  lc_config config = LC_CONFIG_INIT;
  config.deadline_s = 2;
  latecomer::Communicator impatient = latecomer::Communicator::init(config);
  for (const auto call : {save, sum_terms}) {
    // The second node has only such ranks.
    const SlowInput input(rank == 0 ? 0 : 28);
    EXPECT_EQ(call(impatient.get(), SlowInput::data(), input.bytes()), LC_OK) << lc_last_error();
  }
}

TEST_F(SlowInputs, TermsOfSeveralSumsAreCutIntoPiecesAnywhere) {
  constexpr size_t kTerms = 400'001;
  std::vector<double> terms(3 * kTerms);
  for (size_t i = 0; i < terms.size(); ++i) terms[i] = static_cast<double>(i);
  std::array<double, 3> sums{};
  ASSERT_EQ(lc_sum_terms(comm.get(), terms.data(), kTerms, sums.data(), 3, LC_FLOAT64), LC_OK);
  for (size_t i = 0; i < sums.size(); ++i)
    EXPECT_EQ(sums[i], size * (i * kTerms * kTerms + kTerms * (kTerms - 1) / 2));
}

}  // namespace
}  // namespace lc::test
