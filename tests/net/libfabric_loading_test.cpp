// Loading libfabric must not upset the rest of the process.

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <link.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "base/fd.hpp"
#include "net/fabric/library.hpp"
#include "net/fabric/private_copy.hpp"

namespace lc::net::fabric {
namespace {

void* original() {
  library();
  return ::dlopen("libfabric.so.1", RTLD_NOW | RTLD_NOLOAD);
}

const char* path_of(void* handle) {
  link_map* loaded = nullptr;
  return ::dlinfo(handle, RTLD_DI_LINKMAP, &loaded) == 0 ? loaded->l_name : "";
}

TEST(PrivateCopy, IsNotMistakenForALibraryThatWasLoadedThroughTheSameDescriptor) {
  void* libfabric = original();
  {
    const Fd other(::open(path_of(::dlopen("libm.so.6", RTLD_NOW)), O_RDONLY));
    ASSERT_TRUE(::dlopen(fmt::format("/proc/self/fd/{}", other.get()).c_str(), RTLD_NOW));
  }
  void* function = ::dlsym(open_private_copy(libfabric), "fi_getinfo");
  EXPECT_NE(function, nullptr);
  EXPECT_NE(function, ::dlsym(libfabric, "fi_getinfo"));
}

TEST(PrivateCopy, HasAPathThatADebuggerCanRead) {
  const char* path = path_of(open_private_copy(original()));
  EXPECT_EQ(std::system(fmt::format("grep -q fi_getinfo {}", path).c_str()), 0) << path;
}

// Only the first thread ends, as by pthread_exit, which would unwind the test's stack.
void open_after_the_first_thread_has_ended() {
  std::thread([] {
    while (::access("/proc/self/exe", F_OK) == 0) std::this_thread::yield();
    ::_exit(open_private_copy(original()) != nullptr ? 7 : 1);
  }).detach();
  ::syscall(SYS_exit, 0);
}

TEST(PrivateCopy, OpensAfterTheFirstThreadHasEnded) {
  EXPECT_EXIT(open_after_the_first_thread_has_ended(), ::testing::ExitedWithCode(7), "");
}

// As in a program whose MPI has loaded libfabric for all to see.
TEST(PrivateCopy, HasItsOwnCopyOfAProviderThatIsAFile) {
  void* copy = open_private_copy(original());
  ASSERT_TRUE(::dlopen("libfabric.so.1", RTLD_NOW | RTLD_GLOBAL));
  const std::filesystem::path stub = STUB_PROVIDER;
  const TemporaryVariable path("FI_PROVIDER_PATH", stub.parent_path().c_str(), /*overrides=*/true);
  const auto getinfo_called_by = [](const std::filesystem::path& file) {
    void* provider = ::dlopen(file.c_str(), RTLD_NOW);
    if (provider == nullptr) throw std::runtime_error(::dlerror());
    return reinterpret_cast<void* (*)()>(::dlsym(provider, "getinfo_that_it_calls"))();
  };
  std::filesystem::path folder;
  {
    const PrivateProviders providers(original(), copy);
    folder = providers.path();
    EXPECT_EQ(getinfo_called_by(folder / stub.filename()), ::dlsym(copy, "fi_getinfo"));
  }
  EXPECT_EQ(getinfo_called_by(stub), ::dlsym(original(), "fi_getinfo"));
  EXPECT_FALSE(exists(folder));
}

TEST(PrivateCopy, GivesAProviderTheVersionsThatItWasBuiltFor) {
  void* copy = open_private_copy(original());
  const std::filesystem::path stub = STUB_PROVIDER;
  const TemporaryVariable path("FI_PROVIDER_PATH", stub.parent_path().c_str(), /*overrides=*/true);
  const PrivateProviders providers(original(), copy);
  void* provider = ::dlopen((providers.path() / stub.filename()).c_str(), RTLD_NOW);
  ASSERT_TRUE(provider) << ::dlerror();
  EXPECT_EQ(reinterpret_cast<void* (*)()>(::dlsym(provider, "dupinfo_that_it_calls"))(),
            ::dlvsym(copy, "fi_dupinfo", "FABRIC_1.0"));
}

TEST(TemporaryVariable, LeavesTheListThatAnotherThreadMayBeReading) {
  ::setenv("LC_TEST_OWN", "1", 1);
  char** const list = environ;
  std::vector<char*> entries{list[0]};
  while (entries.back() != nullptr) entries.push_back(list[entries.size()]);
  {
    const TemporaryVariable added("LC_TEST_ADDED", "2");
    EXPECT_STREQ(::getenv("LC_TEST_ADDED"), "2");
    EXPECT_TRUE(std::equal(entries.begin(), entries.end(), list));
  }
  EXPECT_EQ(::getenv("LC_TEST_ADDED"), nullptr);
  EXPECT_STREQ(::getenv("LC_TEST_OWN"), "1");
}

TEST(TemporaryVariable, OverridesOnlyIfAskedToAndOnlyWhileItLasts) {
  ::setenv("LC_TEST_OWN", "1", 1);
  for (const bool overrides : {false, true}) {
    const TemporaryVariable variable("LC_TEST_OWN", "2", overrides);
    EXPECT_STREQ(::getenv("LC_TEST_OWN"), overrides ? "2" : "1");
  }
  EXPECT_STREQ(::getenv("LC_TEST_OWN"), "1");
}

}  // namespace
}  // namespace lc::net::fabric
