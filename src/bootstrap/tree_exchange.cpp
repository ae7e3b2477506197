#include <fmt/format.h>
#include <poll.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/allgather_tree.hpp"
#include "bootstrap/exchange.hpp"

namespace lc::bootstrap {
namespace {

class TreeExchange : public Exchange {
 public:
  TreeExchange(Place place, Tree tree, const Settings& settings)
      : place_(place),
        timeout_(settings.startup_timeout),
        loss_timeout_ms_(
            std::clamp<int64_t>(settings.timeout / std::chrono::milliseconds(1), 1, INT32_MAX)),
        may_stop_(settings.wait_for_stopped),
        allgather_(std::move(tree), place.size, fmt::format("rank {}", place.rank)) {
    place_.is_encrypted = true;
  }

  Place place() const override { return place_; }

  Table allgather(ByteView mine) override { return round(mine, false); }
  Table last_allgather(ByteView mine) override {
    Table records = round(mine, true);
    allgather_.await_delivery();
    return records;
  }

 private:
  Table round(ByteView mine, bool is_last) {
    allgather_.contribute(
        {place_.rank, Bytes(mine.begin(), mine.end()), is_last, loss_timeout_ms_, may_stop_});
    auto table = await_table(timeout_);
    if (!table) {
      allgather_.give_up();
      table = await_table(kAnswerTimeout);
    }
    if (table) return std::move(*table);
    throw Interrupted(
        "the job did not form within the start-up timeout: rank 0's machine, or one on "
        "the way there, has stopped answering");
  }

  std::optional<Table> await_table(Duration time_limit) {
    for (const Time deadline = monotonic_now() + time_limit;; allgather_.service()) {
      if (auto table = allgather_.take_table()) return table;
      if (allgather_.failure()) {
        throw Interrupted("the job cannot form: " + allgather_.failure()->reason);
      }
      if (!await_events({allgather_.fd()}, POLLIN, deadline)) return std::nullopt;
    }
  }

  Place place_;
  Duration timeout_;
  uint32_t loss_timeout_ms_;
  bool may_stop_;
  AllgatherTree allgather_;
};

}  // namespace

std::unique_ptr<Exchange> open_tree_exchange(Place place, Tree tree, const Settings& settings) {
  return std::make_unique<TreeExchange>(place, std::move(tree), settings);
}

}  // namespace lc::bootstrap
