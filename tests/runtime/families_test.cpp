// Communicators that descend from each other by splits, copies, creates and shrinks. Every rank
// draws the whole family from one seed, and plays its own part in it.

#include <map>
#include <numeric>
#include <set>

#include "latecomer/extension.h"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using latecomer::Communicator;

class Family {
 public:
  struct Relative {
    std::vector<int> members;          // Their job ranks.
    std::optional<Communicator> comm;  // On members.
  };

  // A job of its own, since a world's first calls and shrinks have the smallest numbers.
  Family() {
    Communicator world = Communicator::init();
    self_ = world.rank();
    std::vector<int> everyone(world.size());
    std::iota(everyone.begin(), everyone.end(), 0);
    add({everyone, std::move(world)});
  }

  int self() const { return self_; }
  size_t count() const { return living_.size(); }
  const std::vector<int>& members(size_t index) const { return living_[index].members; }

  // No two sums are alike, so none can pass for another.
  void sum(size_t index, size_t elements) {
    const int64_t base = 1000 * ++sums_;
    auto& [members, comm] = living_[index];
    if (!comm) return;
    int64_t expected = 0;
    for (const int member : members) expected += base + member;
    std::vector<int64_t> values(elements, base + self_);
    comm->allreduce(values, values);
    EXPECT_EQ(std::ranges::count(values, expected), elements) << "in sum " << sums_;
  }

  void split(size_t index, int colors) {
    std::optional<Communicator> part;
    if (auto& comm = living_[index].comm) part = comm->split(self_ % colors, 0);
    std::map<int, Relative> parts;
    for (const int member : members(index)) parts[member % colors].members.push_back(member);
    if (part) parts[self_ % colors].comm = std::move(part);
    for (auto& [color, relative] : parts) add(std::move(relative));
  }

  void create(size_t index) {
    Relative child{members(index)};
    if (const auto& comm = living_[index].comm) {
      std::vector<int> ranks(comm->size());
      std::iota(ranks.begin(), ranks.end(), 0);
      const auto gather = [](const void* in, void* out, size_t bytes, void* context) -> int {
        return lc_allgather(static_cast<lc_comm*>(context), in, out, bytes, LC_BYTE);
      };
      lc_comm* made = nullptr;
      EXPECT_EQ(lc_comm_create(comm->get(), ranks.data(), ranks.size(), gather, comm->get(), &made),
                LC_OK);
      child.comm.emplace(made);
    }
    add(std::move(child));
  }

  // The victim leaves. The others' shrunk communicator becomes the last of the living.
  void lose(size_t index, int victim) {
    Relative failed = std::move(living_[index]);
    living_.erase(living_.begin() + static_cast<ptrdiff_t>(index));
    Relative rest{failed.members};
    std::erase(rest.members, victim);
    if (self_ == victim) {
      failed.comm->abort();
    } else if (failed.comm) {
      const latecomer::Failed error = failure_of([&] { failed.comm->barrier(); });
      EXPECT_THAT(error.failure().ranks, testing::SizeIs(1)) << error.what();
      rest.comm = failed.comm->shrink();
    }
    if (!rest.members.empty()) add(std::move(rest));
  }

 private:
  void add(Relative relative) {
    if (relative.comm) {
      EXPECT_EQ(relative.comm->size(), relative.members.size());
      EXPECT_TRUE(ids_.insert(relative.comm->id()).second) << "an id was used twice";
    }
    living_.push_back(std::move(relative));
  }

  int self_ = 0;
  int64_t sums_ = 0;
  std::set<uint64_t> ids_;
  std::vector<Relative> living_;
};

TEST(Families, RowsAndColumnsAreMadeAgainAfterEachShrink) {
  Family family;
  for (size_t world = 0; family.members(world).size() > 2; world = family.count() - 1) {
    for (const int colors : {2, 3, 2}) family.split(world, colors);
    for (size_t part = world + 1; part < family.count(); ++part) family.sum(part, 1);
    family.lose(world, family.members(world).back());
  }
}

TEST(Bereaved, SurvivorsSplitAgain) {
  Family family;
  const int victim = family.members(0).back() - 1;
  family.sum(0, 1);
  family.split(0, 2);
  for (const size_t index : {1, 2, 0}) family.sum(index, 1);
  if (family.self() == victim) std::_Exit(HasFailure() ? 1 : 0);
  family.lose(0, victim);
  const size_t shrunk = family.count() - 1;
  family.split(shrunk, 2);
  for (size_t index = shrunk; index < family.count(); ++index) family.sum(index, 1);
}

class RandomFamilies : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFamilies, testing::Range(1, 9));

TEST_P(RandomFamilies, KeepTheirIdsAndSumsApart) {
  std::mt19937 random(GetParam());
  Family family;
  for (int step = 0; step < 24 && family.count() > 0; ++step) {
    // Mostly the largest, as in programs.
    const size_t largest = std::ranges::max(std::views::iota(size_t{0}, family.count()), {},
                                            [&](size_t at) { return family.members(at).size(); });
    const size_t index = random() % 3 == 0 ? random() % family.count() : largest;
    const uint32_t action = random() % 8;
    if (action < 4) {
      family.split(index, static_cast<int>(1 + random() % 3));
    } else if (action < 5) {
      family.create(index);
    } else if (action < 6) {
      family.sum(index, 20'000);
    } else {
      family.lose(index, family.members(index)[random() % family.members(index).size()]);
    }
  }
  for (size_t index = 0; index < family.count(); ++index) family.sum(index, 1);
}

}  // namespace
}  // namespace lc::test
