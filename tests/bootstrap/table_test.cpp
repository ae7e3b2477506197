#include "bootstrap/table.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.hpp"

namespace lc::bootstrap {
namespace {

Table table_of(const std::vector<Bytes>& records) {
  Table table;
  for (const Bytes& record : records) table.add(record);
  return table;
}

std::vector<Bytes> records_of(const Table& table) {
  std::vector<Bytes> records;
  table.for_each([&](JobRank rank, ByteView record) {
    EXPECT_EQ(rank, records.size());
    records.emplace_back(record.begin(), record.end());
  });
  return records;
}

// Each is the one before with a few other bytes, and often another length.
std::vector<Bytes> similar_records(size_t count) {
  constexpr std::array<size_t, 10> kLengths{0, 1, 8, 63, 64, 65, 254, 255, 256, 1000};
  std::mt19937 dice(1);
  std::vector<Bytes> records;
  for (Bytes record; records.size() < count; records.push_back(record)) {
    if (dice() % 3 == 0) record.resize(kLengths[dice() % kLengths.size()]);
    for (size_t changes = dice() % 20; changes > 0 && !record.empty(); --changes)
      record[dice() % record.size()] = static_cast<std::byte>(dice());
  }
  return records;
}

TEST(Table, GivesBackRecordsOfAnyLength) {
  const std::vector<Bytes> records = similar_records(2000);
  EXPECT_TRUE(records_of(from_bytes<Table>(to_bytes(table_of(records))).value_or(Table())) ==
              records);
}

TEST(Table, HoldsOnlyWhatNeighboursDoNotShare) {
  std::vector<Bytes> records(8192, Bytes(100, std::byte{7}));
  for (size_t rank = 0; rank < records.size(); ++rank) records[rank][0] = std::byte(rank);
  EXPECT_LT(table_of(records).packed().size(), 6 * records.size());
}

TEST(Table, ADamagedOneIsRefusedOrHasRecordsOfBoundedLength) {
  const Bytes whole = to_bytes(table_of(similar_records(20)));
  for (size_t at = 0; at < whole.size(); ++at) {
    Bytes damaged = whole;
    damaged[at] = std::byte{0xff};
    for (const Bytes& record : records_of(from_bytes<Table>(damaged).value_or(Table())))
      EXPECT_LE(record.size(), 64 * whole.size());
  }
}

}  // namespace
}  // namespace lc::bootstrap
