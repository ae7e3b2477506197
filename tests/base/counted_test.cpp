#include "base/counted.hpp"

#include <gtest/gtest.h>

#include <memory>

namespace lc {
namespace {

struct Witness : Counted {
  explicit Witness(std::shared_ptr<int> kept) : life(std::move(kept)) {}
  std::shared_ptr<int> life;
};

TEST(Ref, TheObjectEndsWithItsLastReferenceOfAnyType) {
  const auto life = std::make_shared<int>();
  Ref<Witness> first = make_ref<Witness>(life);
  Owner second = first;
  EXPECT_EQ(first.use_count(), 2);
  first.reset();
  Ref<const Witness> third = std::move(second).downcast<const Witness>();
  EXPECT_EQ(third.use_count(), 1);
  EXPECT_EQ(third->life, life);
  third = nullptr;
  EXPECT_EQ(life.use_count(), 1);
}

TEST(Ref, ACopyOfTheObjectHasOwnersOfItsOwn) {
  const auto life = std::make_shared<int>();
  const Ref<Witness> original = make_ref<Witness>(life);
  const Owner also = original;
  Ref<Witness> copy = make_ref<Witness>(*original);
  *copy = *original;
  EXPECT_EQ(copy.use_count(), 1);
  copy.reset();
  EXPECT_EQ(life.use_count(), 2);
}

}  // namespace
}  // namespace lc
