#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/error.hpp"
#include "bootstrap/exchange.hpp"

namespace lc::bootstrap {
namespace {

// The caller's allgather moves the same number of bytes for every rank.
struct Slot {
  uint16_t bytes;
  std::array<std::byte, Exchange::kMaxRecordBytes> record;
};

class CallerExchange : public Exchange {
 public:
  explicit CallerExchange(const lc_config& config)
      : allgather_(config.allgather),
        context_(config.allgather_context),
        place_{static_cast<JobRank>(config.rank), static_cast<uint32_t>(config.size)} {}

  Place place() const override { return place_; }

  std::vector<Bytes> allgather(ByteView mine) override {
    LC_CHECK(mine.size() <= kMaxRecordBytes);
    Slot own{.bytes = static_cast<uint16_t>(mine.size())};
    std::ranges::copy(mine, own.record.begin());
    std::vector<Slot> slots(place_.size);
    if (const int code = allgather_(&own, slots.data(), sizeof own, context_)) {
      throw Error(LC_ERR_STARTUP, fmt::format("the allgather in lc_config returned {}", code));
    }
    std::vector<Bytes> records;
    records.reserve(slots.size());
    for (const auto& [bytes, record] : slots) {
      records.emplace_back(record.begin(), record.begin() + std::min<size_t>(bytes, record.size()));
    }
    return records;
  }

 private:
  lc_allgather_fn allgather_;
  void* context_;
  Place place_;
};

}  // namespace

std::unique_ptr<Exchange> open_caller_exchange(const lc_config& config) {
  if (config.rank < 0 || config.rank >= config.size) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("lc_config has an allgather, but rank {} of size {}",
                                             config.rank, config.size));
  }
  return std::make_unique<CallerExchange>(config);
}

}  // namespace lc::bootstrap
