// How ranks get at payloads in the node's memory: the mapping of their pages, and their writing.

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <random>
#include <set>
#include <thread>

#include "shm/payload_writer.hpp"
#include "shm/rooms.hpp"

namespace lc::shm {
namespace {

constexpr uint64_t kPieceBytes = 32 * kKiB;

class Payloads : public testing::Test {
 protected:
  uint64_t used_bytes() const {
    struct stat status {};
    ::fstat(file->get(), &status);
    return status.st_blocks * 512;
  }

  static long faults_to_write(std::span<std::byte> bytes) {
    rusage before{};
    rusage after{};
    ::getrusage(RUSAGE_THREAD, &before);
    for (size_t at = 0; at < bytes.size(); at += kPageBytes) write(&bytes[at]);
    ::getrusage(RUSAGE_THREAD, &after);
    return after.ru_minflt - before.ru_minflt;
  }
  // A sanitizer would fault on its own pages.
  __attribute__((no_sanitize("address", "thread"))) static void write(volatile std::byte* byte) {
    *byte = {};
  }

  const std::shared_ptr<Fd> file = std::make_shared<Fd>(create_shared_file("test"));
};

TEST_F(Payloads, OneAmongManyMapsItsWholeMegabyte) {
  Region region(file->get());
  region.map_pages(kMiB + 5 * kPieceBytes, kPieceBytes, Nearby::kMorePayloads);
  if (used_bytes() == 0) GTEST_SKIP() << "this kernel cannot map pages ahead";
  EXPECT_LE(faults_to_write(region.at(kMiB, kMiB)), 2);
}

TEST_F(Payloads, ALongRangeIsMappedWholeAndOnlyOnce) {
  Region region(file->get());
  const uint64_t offset = kMiB - kPageBytes;
  region.map_pages(2 * kMiB, kPieceBytes, Nearby::kUnused);
  region.map_pages(offset, 3 * kMiB, Nearby::kUnused);
  if (used_bytes() == 0) GTEST_SKIP() << "this kernel cannot map pages ahead";
  EXPECT_LE(faults_to_write(region.at(offset, 3 * kMiB)), 2);
  region.discard(0, 8 * kMiB);
  region.map_pages(offset, 3 * kMiB, Nearby::kUnused);
  EXPECT_EQ(used_bytes(), 0U);
}

TEST_F(Payloads, ArriveWholeAndSealedOnNodesOfAnySize) {
  std::mt19937 random(1);
  for (const size_t ranks : {1, 2, 8}) {
    CommMemory memory({file, static_cast<uint32_t>(std::bit_width(ranks))},
                      std::vector<std::shared_ptr<LocalProcess>>(ranks), 0, DigestKey());
    PayloadWriter writer(memory);
    for (const uint64_t bytes : {100UL, 4099UL, kPieceBytes, 5 * kPieceBytes + 4, 5000UL}) {
      for (const bool sealed : {false, true}) {
        const uint64_t lead = random() % 3 * 32;
        const std::span place = memory.at(memory.file().take(kMiB) + lead, 2 * bytes);
        Bytes expected(place.size());
        std::generate_n(expected.begin(), bytes, [&] { return static_cast<std::byte>(random()); });
        const std::span room = writer.room_for(place, bytes);
        ASSERT_EQ(room.size(), place.size());
        copy_bytes(std::span(expected).first(bytes), room.data());
        if (sealed) {
          EXPECT_EQ(writer.put_sealed(room.first(bytes), place.data()).digest,
                    digest_of(DigestKey(), std::span(expected).first(bytes)));
        } else {
          writer.put(room.first(bytes), place.data());
        }
        EXPECT_TRUE(std::ranges::equal(place, expected));
      }
    }
  }
}

// A witness of 99 nodes keeps the reports of two windows of operations.
TEST_F(Payloads, OfManyLongReportsFitOnePool) {
  CommMemory memory({file}, std::vector<std::shared_ptr<LocalProcess>>(1), 0, DigestKey());
  Rooms rooms(memory, kPageBytes, Rooms::Blocks::kDoubling);
  std::set<uint64_t> places;
  for (Seq until = 1; until <= script::kAgreementsKept; ++until) {
    for (int report = 0; report < 99; ++report) places.insert(place_of(rooms.take(4200, until)));
  }
  EXPECT_EQ(places.size(), 99 * script::kAgreementsKept);
}

TEST_F(Payloads, KeepTheirPagesOnceAProgramHasHeldThem) {
  CommMemory memory({file}, std::vector<std::shared_ptr<LocalProcess>>(1), 0, DigestKey());
  BlockPool& pool = memory.add_pool();
  const Region region(file->get());
  const BlockPool::Loan loan = pool.lend(memory.file(), kPageBytes, 1, 0, /*holders=*/1);
  volatile Seq& word = *reinterpret_cast<Seq*>(memory.at(loan.address, sizeof(Seq)).data());
  word = 7;
  pool.release(loan.block);
  pool.trim(region, 1);
  EXPECT_EQ(Seq{word}, 7U);
  EXPECT_EQ(pool.lend(memory.file(), kPageBytes, 2, 1).block, loan.block);
  pool.trim(region, 2);
  EXPECT_EQ(Seq{word}, 7U);
}

TEST_F(Payloads, AreTrimmedOnlyWhileTheyAreFree) {
  constexpr Seq kLoans = 20'000;
  CommMemory memory({file}, std::vector<std::shared_ptr<LocalProcess>>(1), 0, DigestKey());
  BlockPool& pool = memory.add_pool();
  const Region region(file->get());
  std::atomic<Seq> over = 0;
  const auto word_of = [&](BlockPool::Loan loan) -> volatile Seq& {
    return *reinterpret_cast<Seq*>(memory.at(loan.address, sizeof(Seq)).data());
  };
  volatile Seq& held = word_of(pool.lend(memory.file(), kPageBytes, 1, 0, /*holders=*/1));
  held = 1;
  std::jthread trimmer([&] {
    while (over < kLoans) pool.trim(region, over);
  });
  volatile Seq* word = nullptr;
  int lost = 0;
  for (Seq seq = 1; seq <= kLoans; over = seq++) {
    word = &word_of(pool.lend(memory.file(), kPageBytes, seq, over));
    *word = seq;
    for (int look = 0; look < 1000; ++look) lost += *word != seq;
  }
  trimmer.join();
  EXPECT_EQ(lost, 0);
  pool.trim(region, over);
  EXPECT_EQ(Seq{*word}, 0U);
  EXPECT_EQ(Seq{held}, 1U);
}

}  // namespace
}  // namespace lc::shm
