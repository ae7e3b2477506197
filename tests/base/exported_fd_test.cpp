#include "base/exported_fd.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <thread>

namespace lc {
namespace {

// Only the first thread ends, as by pthread_exit, which would unwind the test's stack.
void import_after_the_first_thread_has_ended() {
  std::thread([] {
    const Fd file(::memfd_create("shared", MFD_CLOEXEC));
    while (::access(("/proc/self/fd/" + std::to_string(file.get())).c_str(), F_OK) == 0) {
      std::this_thread::yield();
    }
    ::_exit(import_fd(::getpid(), export_fd(file)) ? 7 : 1);
  }).detach();
  ::syscall(SYS_exit, 0);
}

TEST(ExportedFd, OpensThoughItsOwnersFirstThreadHasEnded) {
  EXPECT_EXIT(import_after_the_first_thread_has_ended(), testing::ExitedWithCode(7), "");
}

}  // namespace
}  // namespace lc
