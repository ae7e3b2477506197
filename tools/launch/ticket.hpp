#pragma once

// What tells two jobs apart whose launchers were given one name, address and secret.
//
// --hosts draws a number and hands it to each launcher, as a part of the name. Launchers that are
// started one by one have only the user's home in common, if that. There each holds its job's
// *ticket*, which is a lock on one byte of a file. The name and the address choose a range of
// bytes, and the job's id a byte in it. Machines may spell the address differently, so each holds
// the byte in its own range and in node 0's. Node 0 founds a job only once it has had its whole
// range to itself, unless a step of Slurm keeps it apart. A replacement serves only the first jobs
// whose tickets it has seen.
//
// Every user can see the locks. So the file holds a secret of its own, without which they tell
// nothing of the job's.
//
// A lock ends with its process, so nothing is left to clean up after a crash. Where the home cannot
// hold one, or is not shared, all goes by the name alone. See journal/bugs/one-name-two-jobs.md.

#include <fcntl.h>

#include <filesystem>
#include <set>

#include "bootstrap/rendezvous.hpp"
#include "launch/options.hpp"

namespace lc::launch {

class Ticket {
 public:
  // A node 0 that would found a job first waits for any earlier one of its name to end. Throws
  // LC_ERR_STARTUP if that takes the start-up timeout.
  Ticket(const bootstrap::Rendezvous& rendezvous, const Options& options, const Settings& settings);

  // For a replacement that waits: call it often. Throws Refused if a later job has begun. That is
  // certain to be seen if the replacement `has_just_met` that job's node 0.
  void follow_job(bool has_just_met);
  // Until this process ends.
  void hold(uint64_t job, uint64_t node_0s_spelling) const;

 private:
  void await_turn(const bootstrap::Rendezvous& rendezvous, Duration time_limit) const;
  off_t range_of(uint64_t spelling) const;
  std::set<off_t> tickets_between(off_t first, off_t end) const;
  // False only if another process is in the way.
  bool try_lock(short type, off_t first, off_t bytes) const;

  std::filesystem::path path_;
  net::JobKey key_{};
  Fd file_;
  off_t range_ = 0;           // Its first byte is node 0's, from before the job has an id.
  std::set<off_t> followed_;  // The bytes of the jobs that a replacement may serve.
  Time next_look_at_{0};
};

}  // namespace lc::launch
