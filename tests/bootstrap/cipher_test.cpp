#include "bootstrap/cipher.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

const net::JobKey kKey = net::key_from_secret("ours");
const Bytes kText(32, std::byte{'x'});

struct Conversation {
  explicit Conversation(const net::JobKey& callers_key = kKey)
      : caller(Cipher::Role::kCaller, callers_key) {
    EXPECT_TRUE(answerer.accept_greeting(caller.greeting()));
    EXPECT_TRUE(caller.accept_greeting(answerer.greeting()));
  }

  Cipher caller;
  Cipher answerer{Cipher::Role::kAnswerer, kKey};
};

TEST(Cipher, CarriesMessagesBothWaysAndHidesThem) {
  Conversation talk;
  for (int i = 0; i < 3; ++i) {
    const Bytes sealed = talk.caller.seal(kText);
    EXPECT_TRUE(std::ranges::search(sealed, std::span(kText).first(8)).empty());
    EXPECT_EQ(talk.answerer.open(sealed), kText);
    EXPECT_EQ(talk.caller.open(talk.answerer.seal(kText)), kText);
  }
}

TEST(Cipher, RefusesAnotherKey) {
  Conversation talk(net::key_from_secret("theirs"));
  EXPECT_FALSE(talk.answerer.open(talk.caller.seal(kText)));
}

TEST(Cipher, RefusesARecordedConversation) {
  Conversation recorded;
  Cipher answerer(Cipher::Role::kAnswerer, kKey);
  ASSERT_TRUE(answerer.accept_greeting(recorded.caller.greeting()));
  EXPECT_FALSE(answerer.open(recorded.caller.seal(kText)));
}

TEST(Cipher, RefusesARepeatedOrReflectedMessage) {
  Conversation talk;
  const Bytes sealed = talk.caller.seal(kText);
  EXPECT_TRUE(talk.answerer.open(sealed));
  EXPECT_FALSE(talk.answerer.open(sealed));
  EXPECT_FALSE(talk.caller.open(sealed));
}

TEST(Cipher, RefusesAChangeToAnyByte) {
  for (size_t i = 0; i < kText.size() + 16; ++i) {
    Conversation talk;
    Bytes sealed = talk.caller.seal(kText);
    sealed.at(i) ^= std::byte{1};
    EXPECT_FALSE(talk.answerer.open(sealed));
  }
}

TEST(Cipher, RefusesAGreetingThatWouldFixTheKeys) {
  Bytes greeting = Cipher(Cipher::Role::kCaller, kKey).greeting();
  std::fill(greeting.end() - 32, greeting.end(), std::byte{0});
  EXPECT_FALSE(Cipher(Cipher::Role::kAnswerer, kKey).accept_greeting(greeting));
}

}  // namespace
}  // namespace lc::bootstrap
