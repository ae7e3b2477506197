// Whoever relays the records of lc_comm_create, as PyTorch's store does, might offer the memory or
// the id of another communicator.

#include <functional>
#include <numeric>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

class AlteredCreate : public Job {
 protected:
  using Table = std::span<char>;

  // `meddle` is given each round's number, and what this rank is about to receive in it.
  lc_status create(std::function<void(size_t, Table)> meddle, lc_comm** part) {
    meddle_ = std::move(meddle);
    round_ = 0;
    std::vector<int> ranks(size);
    std::iota(ranks.begin(), ranks.end(), 0);
    return lc_comm_create(comm.get(), ranks.data(), size, gather, this, part);
  }

 private:
  static int gather(const void* mine, void* all, size_t bytes, void* context) {
    auto& self = *static_cast<AlteredCreate*>(context);
    const int status = lc_allgather(self.comm.get(), mine, all, bytes, LC_BYTE);
    self.meddle_(self.round_++, {static_cast<char*>(all), bytes * self.size});
    return status;
  }

  std::function<void(size_t, Table)> meddle_;
  size_t round_ = 0;
};

TEST_F(AlteredCreate, IsRefusedWhicheverByteHasChanged) {
  for (const size_t altered : {0, 1}) {
    for (size_t byte = 0; byte < 24; ++byte) {
      lc_comm* part = nullptr;
      EXPECT_NE(create([&](size_t round, Table all) { all[byte] ^= round == altered; }, &part),
                LC_OK);
    }
  }
}

TEST_F(AlteredCreate, IsRefusedIfItsRecordsAreThoseOfAnEarlierOne) {
  std::vector<std::vector<char>> seen;
  lc_comm* first = nullptr;
  EXPECT_EQ(create([&](size_t, Table all) { seen.emplace_back(all.begin(), all.end()); }, &first),
            LC_OK);
  for (const size_t from : {0, 1}) {
    const auto replay = [&](size_t round, Table all) {
      if (round >= from) std::ranges::copy(seen.at(round), all.begin());
    };
    lc_comm* second = nullptr;
    EXPECT_EQ(create(replay, &second), LC_ERR_STARTUP);
  }
  int total = 0;
  EXPECT_EQ(lc_allreduce(first, &size, &total, 1, LC_INT32, LC_SUM), LC_OK);
  EXPECT_EQ(total, size * size);
  EXPECT_EQ(lc_comm_free(first), LC_OK);
}

}  // namespace
}  // namespace lc::test
