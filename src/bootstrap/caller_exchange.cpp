#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/lone_rank.hpp"

namespace lc::bootstrap {
namespace {

constexpr int kMostTries = 1000;  // About a second.

enum class Stage : uint16_t { kGoesOn, kLast, kGivenUp };

// The caller's allgather moves the same number of bytes for every rank.
struct Slot {
  uint16_t bytes;
  std::array<std::byte, Exchange::kMaxRecordBytes> record;
  Stage stage;
};

// The caller's allgather may have no time limit, and does not notice a rank that has returned an
// error. So a rank that leaves early takes part in one more round, for which it needs no memory.
// Any slot but an ordinary one makes its round the last, for all ranks alike.
class CallerExchange : public Exchange {
 public:
  explicit CallerExchange(const lc_config& config)
      : allgather_(config.allgather),
        context_(config.allgather_context),
        place_{.rank = static_cast<JobRank>(config.rank),
               .size = static_cast<uint32_t>(config.size),
               .is_public = config.allgather_is_public != 0 && config.size > 1},
        slots_(place_.size) {}
  ~CallerExchange() override {
    if (!is_over_) if_memory_allows([&] { play_round({.stage = Stage::kGivenUp}); });
  }

  Place place() const override { return place_; }
  Table allgather(ByteView mine) override { return exchange(mine, Stage::kGoesOn); }
  Table last_allgather(ByteView mine) override { return exchange(mine, Stage::kLast); }

 private:
  void play_round(const Slot& own) {
    is_over_ = true;
    if (const int code = allgather_(&own, slots_.data(), sizeof own, context_)) {
      throw Error(LC_ERR_STARTUP, fmt::format("the allgather in lc_config returned {}", code));
    }
    is_over_ = own.stage != Stage::kGoesOn ||
               std::ranges::count(slots_, Stage::kGoesOn, &Slot::stage) != std::ssize(slots_);
  }

  Table exchange(ByteView mine, Stage own_stage) {
    LC_CHECK(mine.size() <= kMaxRecordBytes);
    if (is_over_) throw Error(LC_ERR_STARTUP, "another rank has ended the start-up early");
    Slot own{.bytes = static_cast<uint16_t>(mine.size()), .stage = own_stage};
    std::ranges::copy(mine, own.record.begin());
    play_round(own);
    Table records;
    for (const auto& [bytes, record, stage] : slots_) {
      if (stage == Stage::kGivenUp) {
        throw Error(
            LC_ERR_STARTUP,
            fmt::format("the job cannot form: lc_init has failed on rank {}", records.size()));
      }
      records.add(ByteView(record).first(std::min<size_t>(bytes, record.size())));
    }
    return records;
  }

  lc_allgather_fn allgather_;
  void* context_;
  Place place_;
  std::vector<Slot> slots_;
  bool is_over_ = false;
};

}  // namespace

std::unique_ptr<Exchange> open_caller_exchange(const lc_config& config) {
  if (config.rank < 0 || config.rank >= config.size) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("lc_config has an allgather, but rank {} of size {}",
                                             config.rank, config.size));
  }
  if (config.size == 1) require_no_leftover_size();
  // Not for ever: a large job needs more than the reserve.
  for (int tries = 1;; ++tries, make_room()) {
    try {
      return std::make_unique<CallerExchange>(config);
    } catch (const std::bad_alloc&) {
      if (tries == kMostTries) throw;
    }
  }
}

}  // namespace lc::bootstrap
