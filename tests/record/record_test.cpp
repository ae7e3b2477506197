#include "record/record.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/error.hpp"

namespace lc::record {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Record two_steps() {
  Record record{.summary = {{"wrong", 0}}, .ranks = {{0}, {0}, {1}}, .chosen_step = 1};
  add_step(record, std::array<Time, 3>{10us, 40us, 11us}, std::array<Time, 3>{50us, 51us, 52us});
  add_step(record, std::array<Time, 3>{60us, 70us, 65us}, std::array<Time, 3>{90us, 80us, 80us});
  return record;
}

class RecordFile : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }
  const std::string path = testing::TempDir() + "record-" + std::to_string(getpid());
};

TEST(Record, LatenessIsCountedFromEachStepsMedian) {
  const Record record = two_steps();
  EXPECT_THAT(record.steps, ElementsAre(StepRow{11, 40, 1, 52}, StepRow{65, 70, 1, 90}));
  EXPECT_THAT(record.ranks, ElementsAre(RankRow{0}, RankRow{0, 2, 34, 29}, RankRow{1}));
  EXPECT_THAT(record.arrivals,
              ElementsAre(ArrivalRow{60, 90}, ArrivalRow{70, 80}, ArrivalRow{65, 80}));
}

TEST_F(RecordFile, KeepsEveryColumn) {
  Record record = two_steps();
  record.messages = {{"vector", 1, "contribution", 2, 3, 4, 5, 6, 7.125, 8, 9}};
  record.work = {{"halo", 1, "post", 2, -1, 3, 4.5, 5}};
  record.relieved = {{1, "slow link", 2, 2.5}};
  record.path = {{"link", 1, 2}, {"sum", 3, 4}};
  record.links = {{1, 2, 3, 0.6, 4, 5}};
  write_record(record, path);
  EXPECT_TRUE(read_record(path) == record);
}

TEST_F(RecordFile, AShortColumnIsNamed) {
  write_record(two_steps(), path);
  auto json = nlohmann::ordered_json::parse(std::ifstream(path));
  json["steps"]["end_us"].erase(0);
  std::ofstream(path) << json;
  EXPECT_THAT([&] { read_record(path); }, ThrowsMessage<Error>(HasSubstr("steps.end_us")));
}

TEST_F(RecordFile, ANodeThatCannotExistIsNamed) {
  Record record = two_steps();
  record.ranks[1].node = 4'000'000'000;
  write_record(record, path);
  EXPECT_THAT([&] { read_record(path); }, ThrowsMessage<Error>(HasSubstr("ranks.node")));
}

TEST_F(RecordFile, OtherFilesAreRefused) {
  std::ofstream(path) << "step,rank";
  EXPECT_THAT([&] { read_record(path); }, ThrowsMessage<Error>(HasSubstr("is not a run record")));
}

}  // namespace
}  // namespace lc::record
