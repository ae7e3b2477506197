#pragma once

// How a rank asks its launcher for a place in the job's next world.
//
// A launcher's ranks all inherit one socket for this. A request brings a new link with it, which
// serves for one try, so nothing that was said in an earlier one can be read in a later one. The
// rank waits there for Proceed, and withdraws by hanging up.

#include "base/error.hpp"
#include "bootstrap/exchange.hpp"

namespace lc::bootstrap {

inline constexpr const char* kRejoinFdVariable = "LATECOMER_INTERNAL_REJOIN_FD";
// Set under --max-restarts, to the number of machines. Even lc_init then makes a request.
inline constexpr const char* kRestartableVariable = "LATECOMER_INTERNAL_RESTARTABLE";
// 1 if the rank had been in a world before the launcher last started it, or else 0.
inline constexpr const char* kAfterAWorldVariable = "LATECOMER_INTERNAL_AFTER_A_WORLD";
inline constexpr const char* kRestartCountVariable = "LATECOMER_RESTART_COUNT";

bool can_rejoin();
bool is_restartable();
// A restart before the rank's first world does not count.
bool was_restarted();
// Whether another process has had this rank's place, on this machine or on one that it replaces.
bool has_a_predecessor();
// If so, the job may go on with other machines in the places of any that seem lost.
bool takes_replacements();

// ---- The rank's side ----

class RanksMissing : public Error {
 public:
  RanksMissing(const std::string& text, std::vector<JobRank> ranks)
      : Error(LC_ERR_STARTUP, text), ranks_(std::move(ranks)) {}
  const std::vector<JobRank>& ranks() const { return ranks_; }

 private:
  std::vector<JobRank> ranks_;
};

struct RejoinTry {
  std::unique_ptr<Exchange> exchange;
  Duration time_limit;  // For each stage of start-up.
};

// Waits until every rank of the job has made a request. Throws RanksMissing at the deadline, or if
// the launcher knows that they never will.
RejoinTry await_all_ranks(uint32_t slow_tries, Time deadline, const Settings& settings,
                          RankReport report = {});

// ---- The launcher's side ----

struct RejoinRequest {
  JobRank rank = 0;
  uint32_t slow_tries = 0;  // How many of this call's tries have run out of time.
  Duration patience{0};     // For how long it can afford to wait for a machine that may be alive.
};

// Does not wait.
std::optional<std::pair<RejoinRequest, Link>> receive_rejoin_request(int socket);

}  // namespace lc::bootstrap
