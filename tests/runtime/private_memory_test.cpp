#include "shm/private_memory.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace lc::shm {
namespace {

// A child stands for whoever has been given the number of a dead owner's thread.
TEST(PrivateMemory, TakesNoOtherProcessForItsOwner) {
  PrivateMemory::Offer offer{};
  PrivateMemory memory(offer);
  EXPECT_FALSE(memory.is_readable());
  memory.offer(getpid(), 42);
  const std::byte value{7};
  std::byte copy{};
  const auto read = [&] {
    return memory.read(reinterpret_cast<uintptr_t>(&value), {&copy, 1}, /*checked=*/true);
  };
  EXPECT_EQ(read(), 0);
  EXPECT_EQ(copy, value);

  const pid_t child = fork();
  if (child == 0) _exit(pause());
  offer.thread = child;
  EXPECT_EQ(read(), ESRCH);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_EQ(read(), ESRCH);
}

}  // namespace
}  // namespace lc::shm
