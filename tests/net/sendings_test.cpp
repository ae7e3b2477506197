#include "net/fabric/sendings.hpp"

#include <gtest/gtest.h>

#include "net/fabric/link.hpp"
#include "net/release_counter.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

// One frame that is also a write.
class ASending : public testing::Test {
 protected:
  ASending() {
    sending.owner = owner_of(lent);
    Body body{.bytes = *mapped, .until_written = releases.issue(), .home = &home};
    sendings.begin_write(link, body, &sending);
  }

  bool keeps_body() const { return lent.use_count() > 1; }
  bool stays_registered_when_memory_is_short() {
    station.registry.share_limit(Registry::kMostBytes);
    Bytes other(kKiB);
    station.registry.pin(other, Access::kSource);
    const uint64_t before = fabric.registrations;
    station.registry.find_source(*mapped, home);
    return fabric.registrations == before;
  }

  std::shared_ptr<Bytes> mapped = std::make_shared<Bytes>(2 * kMostCopiedBytes);
  Home home{mapped};
  std::shared_ptr<int> lent = std::make_shared<int>();
  ReleaseCounter releases;
  UnkindFabric fabric{1};
  std::unique_ptr<Card> card = fabric.open_card();
  Station station{*card};
  Link link{{}, station};
  Sendings& sendings = station.sendings;
  Sending& sending = sendings.begin_frame(frame_id(1, true), {}, *mapped, 0);
};

TEST_F(ASending, KeepsItsBodyForTheDetourAfterTheCardHasReadIt) {
  sendings.end_write(sending);
  EXPECT_EQ(releases.count, 1);
  EXPECT_TRUE(keeps_body());
  sendings.end_frame(sending);
  EXPECT_FALSE(keeps_body());
}

TEST_F(ASending, StaysTheCardsAfterAnEarlyAcknowledgement) {
  sendings.end_frame(sending);
  EXPECT_EQ(releases.count, 0);
  EXPECT_TRUE(keeps_body());
  EXPECT_NE(&sendings.begin_frame(frame_id(1, false), {}, {}, 0), &sending);
  sendings.end_write(sending);
  EXPECT_FALSE(keeps_body());
  EXPECT_EQ(&sendings.begin_frame(frame_id(2, false), {}, {}, 0), &sending);
}

TEST_F(ASending, ThatIsDisownedKeepsItsBodyForTheDetourAndThenOnlyMapped) {
  sendings.disown(link);
  EXPECT_TRUE(keeps_body());
  sendings.end_frame(sending);
  EXPECT_FALSE(keeps_body());
  EXPECT_EQ(mapped.use_count(), 2);
  sendings.end_write(sending);
  EXPECT_EQ(mapped.use_count(), 1);
  EXPECT_EQ(releases.count, 1);
}

TEST_F(ASending, KeepsItsRegistrationJustWhileTheCardHasIt) {
  EXPECT_TRUE(stays_registered_when_memory_is_short());
  sendings.end_write(sending);
  EXPECT_FALSE(stays_registered_when_memory_is_short());
}

}  // namespace
}  // namespace lc::net::fabric
