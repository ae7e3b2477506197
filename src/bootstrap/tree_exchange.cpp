#include <fmt/format.h>
#include <poll.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/hub.hpp"

namespace lc::bootstrap {
namespace {

class TreeExchange : public Exchange {
 public:
  TreeExchange(Place place, Tree tree, Duration timeout)
      : place_(place),
        timeout_(timeout),
        hub_(std::move(tree), place.size, fmt::format("rank {}", place.rank)) {}

  Place place() const override { return place_; }

  std::vector<Bytes> allgather(ByteView mine) override {
    hub_.contribute({place_.rank, Bytes(mine.begin(), mine.end())});
    auto table = await_table(timeout_);
    if (!table) {
      hub_.give_up();
      table = await_table(kAnswerPatience);
    }
    if (table) return std::move(table->records);
    throw Error(LC_ERR_STARTUP,
                "the job did not form within the start-up timeout: rank 0's machine, or one on "
                "the way there, has stopped answering");
  }

 private:
  std::optional<Table> await_table(Duration patience) {
    for (const Time deadline = monotonic_now() + patience;; hub_.service()) {
      if (auto table = hub_.take_table()) return table;
      if (hub_.failure()) {
        throw Error(LC_ERR_STARTUP, "the job cannot form: " + hub_.failure()->reason);
      }
      if (!await_events({hub_.fd()}, POLLIN, deadline)) return std::nullopt;
    }
  }

  Place place_;
  Duration timeout_;
  Hub hub_;
};

}  // namespace

std::unique_ptr<Exchange> open_tree_exchange(Place place, Tree tree, const Settings& settings) {
  return std::make_unique<TreeExchange>(place, std::move(tree), settings.startup_timeout);
}

}  // namespace lc::bootstrap
