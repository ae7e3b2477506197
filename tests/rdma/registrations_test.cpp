// What we register with a card, in a program that has an allocator of its own and also uses
// libfabric itself, as its MPI might. Each test needs a fresh job, over verbs.

#include <dlfcn.h>
#include <rdma/fi_domain.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "runtime/job.hpp"

namespace {
constexpr int kRemoteRead = 4;  // IBV_ACCESS_REMOTE_READ
std::atomic<int> registrations;
std::atomic<int> access_granted;
}  // namespace

// Like tcmalloc's, this goes past the C library's, which is where libfabric's cache listens.
extern "C" [[gnu::visibility("default")]] int munmap(void* start, size_t bytes) {
  return static_cast<int>(::syscall(SYS_munmap, start, bytes));
}

// Where all of the verbs library's ways to register memory meet.
extern "C" [[gnu::visibility("default")]] void* ibv_reg_mr_iova2(void* domain, void* start,
                                                                 size_t bytes, uint64_t address,
                                                                 int access) {
  static const auto real =
      reinterpret_cast<decltype(&ibv_reg_mr_iova2)>(::dlsym(RTLD_NEXT, "ibv_reg_mr_iova2"));
  ++registrations;
  access_granted |= access;
  return real(domain, start, bytes, address, access);
}

namespace lc::test {
namespace {

using latecomer::Communicator;

// UCX hears of unmapped memory by patching this code, and so would libfabric.
std::string code_of_munmap() { return {static_cast<char*>(::dlsym(RTLD_NEXT, "munmap")), 16}; }

fi_info* start_programs_libfabric() {
  fi_info* hints = fi_allocinfo();
  hints->fabric_attr->prov_name = ::strdup("verbs;ofi_rxm");
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->mr_mode = FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY;
  fi_info* info = nullptr;
  if (fi_getinfo(FI_VERSION(1, 11), nullptr, nullptr, 0, hints, &info) != 0)
    throw std::runtime_error("no verbs");
  return info;
}

void expect_programs_domain_to_have_a_cache(fi_info* info) {
  static std::array<char, 8192> memory;
  fid_fabric* fabric = nullptr;
  fid_domain* domain = nullptr;
  fid_mr* region = nullptr;
  ASSERT_EQ(fi_fabric(info->fabric_attr, &fabric, nullptr), 0);
  ASSERT_EQ(fi_domain(fabric, info, &domain, nullptr), 0);
  const int before = registrations;
  for (int i = 0; i < 2; ++i)
    ASSERT_EQ(fi_mr_reg(domain, &memory, sizeof memory, FI_SEND, 0, 0, 0, &region, nullptr), 0);
  EXPECT_EQ(registrations - before, 1);
}

// Each copy's memory is mapped where an earlier one's was. The short vector travels in packets.
void expect_right_sums_and_no_remote_reads(Communicator& world) {
  registrations = access_granted = 0;
  for (int round = 1; round <= 4; ++round) {
    for (Communicator copy = world.dup(); const size_t count : {400, 32768}) {
      const auto value = [&](size_t i) { return 1000.0 * round + i; };
      std::vector<double> data = tabulate(count, value);
      copy.allreduce(data, data);
      EXPECT_TRUE(data == tabulate(count, [&](size_t i) { return world.size() * value(i); }));
    }
    std::this_thread::sleep_for(300ms);
  }
  EXPECT_GT(registrations, 0);
  EXPECT_EQ(access_granted & kRemoteRead, 0);
}

TEST(Registrations, BeforeTheProgramStartsLibfabric) {
  const std::string code = code_of_munmap();
  Communicator world = Communicator::init();
  EXPECT_EQ(access_granted & kRemoteRead, 0);
  expect_right_sums_and_no_remote_reads(world);
  EXPECT_TRUE(code_of_munmap() == code);
  expect_programs_domain_to_have_a_cache(start_programs_libfabric());
}

TEST(Registrations, AfterTheProgramHasStartedLibfabric) {
  const std::string code = code_of_munmap();
  fi_info* info = start_programs_libfabric();
  Communicator world = Communicator::init();
  EXPECT_TRUE(code_of_munmap() == code);
  expect_programs_domain_to_have_a_cache(info);
  expect_right_sums_and_no_remote_reads(world);
}

}  // namespace
}  // namespace lc::test
