// Jobs under the limits that batch systems set.

#include <sys/resource.h>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using ::testing::HasSubstr;

constexpr rlim_t kMiB = 1 << 20;

class ScopedLimit {
 public:
  ScopedLimit(int resource, rlim_t bytes) : resource_(resource) {
    getrlimit(resource, &before_);
    const rlimit lower{std::min(bytes, before_.rlim_max), before_.rlim_max};
    setrlimit(resource, &lower);
  }
  ~ScopedLimit() { setrlimit(resource_, &before_); }

 private:
  int resource_;
  rlimit before_{};
};

void expect_exact_sum(latecomer::Communicator& comm, std::span<double> data) {
  for (size_t i = 0; i < data.size(); ++i) data[i] = value_of(comm.rank(), i);
  if (comm.rank() == 1) std::this_thread::sleep_for(20ms);  // The others make partial sums.
  comm.allreduce(data, data);
  EXPECT_TRUE(std::ranges::equal(data, total_of(comm.size(), data.size())));
}

// Each communicator fills its pipeline, and all stay open.
void use_much_memory() {
  std::vector<latecomer::Communicator> comms;
  comms.push_back(latecomer::Communicator::init());
  comms.push_back(comms.front().dup());
  std::vector<double> data(32 * kMiB / 8);
  auto buffer = comms.front().allocate<double>(32 * kMiB / 8);
  for (latecomer::Communicator& comm : comms) {
    for (const size_t count : {size_t{1}, size_t{5000}, size_t{100'000}, data.size()})
      expect_exact_sum(comm, std::span(data).first(count));
    expect_exact_sum(comm, buffer);
  }
  for (int i = 0; i < 30; ++i) EXPECT_EQ(comms.emplace_back(comms.front().dup()).allreduce(0), 0);

  latecomer::Communicator doomed = std::move(comms[1]);
  const bool leaves = doomed.rank() + 1 == doomed.size();
  if (leaves) doomed.abort();
  failure_of([&] { doomed.barrier(); });
  if (!leaves) {
    latecomer::Communicator rest = doomed.shrink();
    expect_exact_sum(rest, std::span(data).first(4 * kMiB / 8));
  }
}

void expect_refusal(const char* limit) {
  lc_comm* world = nullptr;
  EXPECT_EQ(lc_init(nullptr, &world), LC_ERR_RESOURCE);
  EXPECT_THAT(lc_last_error(), HasSubstr(limit));
}

TEST(Limits, AJobFitsUnderBoth) {
  const ScopedLimit file_size(RLIMIT_FSIZE, 1024 * kMiB);
  const ScopedLimit address_space(RLIMIT_AS, 4096 * kMiB);
  use_much_memory();
}

TEST(Limits, ALibraryBufferBeyondOneIsRefusedByName) {
  const ScopedLimit file_size(RLIMIT_FSIZE, 1024 * kMiB);
  const latecomer::Communicator comm = latecomer::Communicator::init();
  void* buffer = nullptr;
  EXPECT_EQ(lc_alloc(comm.get(), 1024 * kMiB, &buffer), LC_ERR_RESOURCE);
  EXPECT_THAT(lc_last_error(), HasSubstr("ulimit -f"));
}

TEST(Limits, LibraryBuffersGiveTheirAddressesBack) {
  const ScopedLimit address_space(RLIMIT_AS, 4096 * kMiB);
  latecomer::Communicator comm = latecomer::Communicator::init();
  for (size_t mebibytes = 100; mebibytes < 1000; mebibytes += 20)
    EXPECT_NO_THROW(comm.allocate<char>(mebibytes * kMiB));
}

TEST(Limits, TooLowAFileSizeIsNamedAtTheStart) {
  const ScopedLimit file_size(RLIMIT_FSIZE, 20 * kMiB);
  expect_refusal("ulimit -f");
}

TEST(Limits, TooLittleAddressSpaceIsNamedAtTheStart) {
  const ScopedLimit address_space(RLIMIT_AS, 500 * kMiB);
  expect_refusal("ulimit -v");
}

}  // namespace
}  // namespace lc::test
