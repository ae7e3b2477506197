#include "launch/ticket.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "bootstrap/rejoin_rendezvous.hpp"
#include "bootstrap/secret.hpp"

namespace lc::launch {
namespace {

// Offsets stay below 2^62, which leaves 38 bits for the name.
constexpr off_t kRangeBytes = off_t{1} << 24;
constexpr uint64_t kRanges = uint64_t{1} << 38;
// Each look may cost the file server a request.
constexpr Duration kLookPeriod = std::chrono::milliseconds(100);

}  // namespace

Ticket::Ticket(const bootstrap::Rendezvous& rendezvous, const Options& options,
               const Settings& settings) {
  if (options.launchers == 1 || options.ticket != 0) return;
  const net::JobKey jobs_key = bootstrap::rendezvous_key(rendezvous, settings);
  try {
    path_ = bootstrap::state_folder() / "job-tickets";
    // From those parts of the name that a replacement has too.
    const uint64_t name =
        rendezvous.name.given != 0 ? rendezvous.name.given : rendezvous.name.allocation;
    key_ = net::derive_key(net::key_from_secret(bootstrap::secret_in(path_)), "ticket",
                           {net::bytes_of(jobs_key), net::bytes_of(name)});
  } catch (const Error&) {
    return;  // With LATECOMER_SECRET, a job needs no home.
  }
  file_ = Fd(::open(path_.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  range_ = range_of(bootstrap::join_of(rendezvous).spelling);
  if (options.launcher == 0 && !options.replacement && rendezvous.name.step == 0)
    await_turn(rendezvous, settings.startup_timeout);
}

off_t Ticket::range_of(uint64_t spelling) const {
  const net::Mac hash = net::compute_mac(key_, "range", {net::bytes_of(spelling)});
  return static_cast<off_t>(WireReader(hash).get<uint64_t>() % kRanges) * kRangeBytes;
}

// It waits, since the next job of a script may begin here while other machines end the last.
void Ticket::await_turn(const bootstrap::Rendezvous& rendezvous, Duration time_limit) const {
  const Time deadline = monotonic_now() + time_limit;
  for (bool is_first = true; !try_lock(F_WRLCK, range_, kRangeBytes); is_first = false) {
    if (is_first) bootstrap::take_hosts_port(rendezvous);  // If that is taken, say so at once.
    if (monotonic_now() >= deadline) {
      throw Error(
          LC_ERR_STARTUP,
          fmt::format(
              "this name belongs to another job, whose launchers are still running, and only a "
              "--replacement takes a place in that. For a new job, end them or set another "
              "LATECOMER_JOB. If their machines have died, and a file server keeps their locks, "
              "run `rm {}`",
              path_.native()));
    }
    std::this_thread::sleep_for(kLookPeriod);
  }
  try_lock(F_UNLCK, range_ + 1, kRangeBytes - 1);
}

void Ticket::follow_job(bool has_just_met) {
  if (!file_ || (!has_just_met && monotonic_now() < next_look_at_)) return;
  next_look_at_ = monotonic_now() + kLookPeriod;
  const std::set<off_t> held = tickets_between(range_ + 1, range_ + kRangeBytes);
  if (followed_.empty()) followed_ = held;
  if (std::ranges::includes(followed_, held)) return;
  throw bootstrap::Refused(
      "the job for which this replacement waited has ended, and another of its name has begun");
}

std::set<off_t> Ticket::tickets_between(off_t first, off_t end) const {
  flock held{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = end - first};
  if (first >= end || ::fcntl(file_.get(), F_GETLK, &held) != 0 || held.l_type != F_RDLCK ||
      held.l_len != 1)
    return {};
  std::set<off_t> all = tickets_between(first, held.l_start);
  all.insert(held.l_start);
  all.merge(tickets_between(held.l_start + 1, end));
  return all;
}

void Ticket::hold(uint64_t job, uint64_t node_0s_spelling) const {
  for (const off_t range : {range_, range_of(node_0s_spelling)})
    try_lock(F_RDLCK, range + 1 + static_cast<off_t>(job % (kRangeBytes - 1)), 1);
}

bool Ticket::try_lock(short type, off_t first, off_t bytes) const {
  flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = first, .l_len = bytes};
  return !file_ || ::fcntl(file_.get(), F_SETLK, &lock) == 0 ||
         (errno != EAGAIN && errno != EACCES);
}

}  // namespace lc::launch
