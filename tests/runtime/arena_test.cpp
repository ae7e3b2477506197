#include "runtime/arena.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>

namespace lc::runtime {
namespace {

TEST(Arena, GivesBackOnlyWhatHasLainUnusedBetweenTwoTrims) {
  const auto file = std::make_shared<Fd>(node::create_shared_file("test"));
  const auto arena = std::make_shared<Arena>(std::make_shared<node::CommMemory>(
      node::CommMemory::Place{file}, std::vector<std::shared_ptr<node::Neighbour>>(1), 0));
  const auto used_mib = [&] {
    struct stat status {};
    ::fstat(file->get(), &status);
    return status.st_blocks * 512 / kMiB;
  };
  const auto filled = [&](uint64_t bytes) {
    auto block = arena->allocate(bytes);
    std::fill_n(block->data, bytes, std::byte{7});
    return block;
  };

  const auto before = filled(64);
  std::vector loans = {filled(4 * kMiB), filled(4 * kMiB), filled(4 * kMiB)};
  const auto after = filled(64);
  loans.front().reset();
  loans.back().reset();
  loans.clear();
  const auto full_mib = used_mib();
  arena->trim();
  EXPECT_EQ(used_mib(), full_mib);

  filled(4 * kMiB);
  arena->trim();
  EXPECT_NEAR(used_mib(), full_mib - 8, 1);
  for (const auto& held : {before, after}) {
    EXPECT_EQ(std::count(held->data, held->data + 64, std::byte{7}), 64);
  }

  loans = {filled(4 * kMiB), filled(4 * kMiB)};
  arena->trim();
  arena->trim();
  for (const auto& held : loans) {
    EXPECT_EQ(std::count(held->data, held->data + held->bytes, std::byte{7}), 4 * kMiB);
  }
  loans.clear();
  arena->trim();
  arena->trim();
  EXPECT_NEAR(used_mib(), full_mib - 12, 1);
}

}  // namespace
}  // namespace lc::runtime
