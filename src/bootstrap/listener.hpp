#pragma once

#include <map>
#include <unordered_map>

#include "bootstrap/change_watcher.hpp"
#include "bootstrap/link.hpp"

namespace lc::bootstrap {

// A listening port that anyone may call. A caller is a *stranger* until a message of its proves
// that it holds the key, and from then on a *client*. Strangers are never waited for and never
// reported; when there are too many, the oldest is dropped.
class Listener {
 public:
  using ClientId = int;

  struct Event {
    ClientId client;
    std::optional<Message> message;  // Nothing if the client has hung up, and is forgotten.
    bool was_reset = false;          // Or that may have been the network.
  };

  Listener(Fd listener, const net::JobKey& key, size_t expected_clients);

  // Nothing at the deadline.
  std::optional<Event> await_event(Time deadline);
  Link& link(ClientId client) { return callers_.at(client).link; }
  // Hands a client's link over. No more events come from it.
  Link release(ClientId client);
  // How many callers held some other key.
  size_t refusals() const { return refusals_; }
  bool has_met_another_version() const { return has_met_another_version_; }

 private:
  struct Caller {
    Link link;
    uint64_t arrival;  // Its key in `strangers_`, for as long as it is one.
  };

  void accept_callers();
  void drop_oldest_stranger();
  std::optional<Event> listen_to(int fd);

  Fd listener_;
  net::JobKey key_;
  size_t max_strangers_;
  ChangeWatcher watcher_;
  std::vector<int> changed_;                 // Descriptors that may have more to say.
  std::unordered_map<int, Caller> callers_;  // By descriptor.
  std::map<uint64_t, int> strangers_;        // Descriptors, oldest first.
  uint64_t arrivals_ = 0;
  size_t refusals_ = 0;
  bool has_met_another_version_ = false;
};

}  // namespace lc::bootstrap
