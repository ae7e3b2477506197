#include "runtime/arena.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

namespace lc::runtime {
namespace {

class Arenas : public testing::Test {
 protected:
  uint64_t used_mib() const {
    struct stat status {};
    ::fstat(file->get(), &status);
    return status.st_blocks * 512 / kMiB;
  }

  Ref<SharedBlock> filled(uint64_t bytes, std::byte value = std::byte{7}) {
    auto block = arena->allocate(bytes);
    std::fill_n(block->data, bytes, value);
    return block;
  }

  const std::shared_ptr<Fd> file = std::make_shared<Fd>(shm::create_shared_file("test"));
  const std::shared_ptr<Arena> arena = std::make_shared<Arena>(std::make_shared<shm::CommMemory>(
      shm::CommMemory::Place{file}, std::vector<std::shared_ptr<shm::LocalProcess>>(1), 0,
      DigestKey()));
};

TEST_F(Arenas, SizesThatTakeTurnsShareTheirPages) {
  const uint64_t empty_mib = used_mib();
  for (uint64_t bytes = 32 * kKiB; bytes <= 256 * kKiB; bytes *= 2) {
    std::vector<Ref<SharedBlock>> loans(16 * kMiB / bytes);
    for (auto& loan : loans) loan = filled(bytes);
  }
  EXPECT_LE(used_mib() - empty_mib, 16 + 4);
}

TEST_F(Arenas, ABlockInUseIsNeitherLentAgainNorTrimmed) {
  std::mt19937 random(1);
  std::vector<Ref<SharedBlock>> loans(64);
  for (int round = 0; round < 200; ++round) {
    const uint64_t bytes = uint64_t{64} << random() % 13;
    for (size_t i = 0; i < loans.size(); ++i) {
      if (random() % 8 == 0) continue;
      const auto mark = static_cast<std::byte>(i + 1);
      if (const auto old = std::move(loans[i])) {
        ASSERT_EQ(std::count(old->data, old->data + old->bytes, mark), old->bytes);
      }
      if (random() % 4 != 0) loans[i] = filled(bytes, mark);
    }
    if (random() % 4 == 0) arena->trim();
  }
}

TEST_F(Arenas, GiveBackOnlyWhatHasLainUnusedBetweenTwoTrims) {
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
