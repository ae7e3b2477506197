#include "script/parcel.hpp"

#include <gmock/gmock.h>

#include "base/wire.hpp"

namespace lc::script {
namespace {

Bytes parcel_of(const std::vector<ListedBlock>& sends, const std::vector<ListedBlock>& wants) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.put(
      ParcelCounts{static_cast<uint32_t>(sends.size()), static_cast<uint32_t>(wants.size())});
  for (const auto* list : {&sends, &wants}) writer.put_raw(std::as_bytes(std::span(*list)));
  for (const ListedBlock& send : sends) bytes.resize(bytes.size() + padded_bytes(send.bytes));
  return bytes;
}

std::string fault_of(ListedBlock send, ListedBlock want) {
  const Bytes sent = parcel_of({send}, {});
  const Bytes wanted = parcel_of({}, {want});
  const auto found =
      find_mismatch_between(5, Parcel::read(sent).value(), 2, Parcel::read(wanted).value());
  return found ? found->detail : "";
}

TEST(Parcel, MayHaveAShorterBlockOnlyForACapacity) {
  EXPECT_EQ(fault_of({0, 0, 10}, {0, 0, 10}), "");
  EXPECT_EQ(fault_of({0, 0, 9}, {0, 1, 10}), "");
  EXPECT_NE(fault_of({0, 0, 9}, {0, 0, 10}), "");
  EXPECT_THAT(fault_of({0, 0, 11}, {0, 1, 10}),
              ::testing::EndsWith(
                  "from rank 5 to rank 2, the sender gave 11 bytes and the receiver 10 bytes"));
}

TEST(Parcel, IsMalformedUnlessItsListsTellItsLength) {
  Bytes bytes = parcel_of({{0, 0, 5}, {1, 0, 40}}, {{0, 0, 1000}});
  EXPECT_TRUE(Parcel::read(bytes));
  for (size_t length = 1; length < bytes.size(); ++length)
    EXPECT_FALSE(Parcel::read(ByteView(bytes).first(length))) << length;
  bytes.emplace_back();
  EXPECT_FALSE(Parcel::read(bytes));
}

}  // namespace
}  // namespace lc::script
