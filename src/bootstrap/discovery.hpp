#pragma once

#include <memory>

#include "base/settings.hpp"
#include "bootstrap/roster.hpp"

namespace lc::bootstrap {

class Exchange;

// One process's way of finding the rest of its job. Used once, at start.
class Discovery {
 public:
  virtual ~Discovery() = default;
  // The address on which this process should listen.
  virtual uint32_t local_ip() = 0;
  virtual uint32_t node_count() const = 0;
  // It lacks the cards and the hosts.
  virtual const Roster& roster_so_far() const = 0;
  // As an Exchange's, for whatever else the ranks must settle before they can write their cards.
  virtual std::vector<Bytes> allgather(ByteView mine) = 0;
  // Waits for every rank's card. Throws LC_ERR_STARTUP, naming the ranks that did not come.
  virtual Roster join(const BusinessCard& mine) = 0;
};

// Chooses by the configuration and the environment: the caller's allgather, a launcher, or a job of
// one rank. Waits for the other ranks, and throws, as `join` does.
std::unique_ptr<Discovery> choose_discovery(const lc_config& config, const Settings& settings);
std::unique_ptr<Discovery> discover_through(std::unique_ptr<Exchange> exchange,
                                            const Settings& settings);

}  // namespace lc::bootstrap
