#pragma once

// What tells two jobs apart whose launchers were given one name, address and secret.
//
// --hosts draws a number and hands it to each launcher, as a part of the name. Launchers that are
// started one by one have only the user's home in common, if that. There each holds its job's
// *ticket*, which is a lock on one byte of a file. The name chooses a range of bytes, and the job's
// id a byte in it. Node 0 founds a job only once it has had the whole range to itself, and a
// replacement serves only the first job whose ticket it has seen.
//
// A lock ends with its process, so nothing is left to clean up after a crash. Where the home cannot
// hold one, or is not shared, all goes by the name alone. See journal/bugs/one-name-two-jobs.md.

#include <fcntl.h>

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
  void hold(uint64_t job) const;

 private:
  void await_turn(const bootstrap::Rendezvous& rendezvous, Duration time_limit) const;
  // False only if another process is in the way.
  bool try_lock(short type, off_t first, off_t bytes) const;

  Fd file_;
  off_t range_ = 0;     // Its first byte is node 0's, from before the job has an id.
  off_t followed_ = 0;  // The byte of the job that a replacement serves.
  Time next_look_at_{0};
};

}  // namespace lc::launch
