#pragma once

#include <memory>

#include "base/error.hpp"
#include "base/settings.hpp"
#include "bootstrap/rendezvous.hpp"

namespace lc::bootstrap {

// A process's place in its job.
struct Place {
  JobRank rank = 0;
  uint32_t size = 1;
  uint32_t route_ip = 0;   // An address of ours that the other machines are known to reach, or 0.
  bool is_public = false;  // Whether the ranks meet where other users, or other jobs, can come too.
  bool is_encrypted = false;  // Whether nobody else can read what they tell each other.
};

// Start-up has failed for the loss of a process or of a connection, so another try may succeed.
class Interrupted : public Error {
 public:
  explicit Interrupted(const std::string& text) : Error(LC_ERR_STARTUP, text) {}
};

// All that a Discovery needs from whatever started the job.
class Exchange {
 public:
  static constexpr size_t kMaxRecordBytes = 214;

  virtual ~Exchange() = default;
  virtual Place place() const = 0;
  // Throws LC_ERR_STARTUP if some rank's record cannot be had.
  virtual Table allgather(ByteView mine) = 0;
  // The same, for the round that ends a start-up.
  virtual Table last_allgather(ByteView mine) { return allgather(mine); }
};

// Through an AllgatherTree: under `latecomer run`, after a rendezvous, or alone.
std::unique_ptr<Exchange> open_tree_exchange(Place place, Tree tree, const Settings& settings);
// Through the allgather in `config`.
std::unique_ptr<Exchange> open_caller_exchange(const lc_config& config);
// Through another project's launcher. The second exists only if PMIx was found at build time.
std::unique_ptr<Exchange> open_pmi_exchange(const Settings& settings);
std::unique_ptr<Exchange> open_pmix_exchange(const Settings& settings);
// Waits for all ranks, and leaves no session of PMIx open.
Place visit_pmix(const Settings& settings);

// Chooses by the configuration and the environment.
std::unique_ptr<Exchange> find_exchange(const lc_config& config, const Settings& settings);

// What `latecomer run` tells its ranks, besides RANK and WORLD_SIZE.
inline constexpr const char* kLauncherFdVariable = "LATECOMER_INTERNAL_LAUNCHER_FD";
inline constexpr const char* kRouteVariable = "LATECOMER_INTERNAL_ROUTE";

}  // namespace lc::bootstrap
