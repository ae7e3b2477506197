#include "launch/ticket.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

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

Fd open_tickets() {
  try {
    const std::filesystem::path folder = bootstrap::state_folder();
    bootstrap::make_private_folders(folder);
    return Fd(::open((folder / "tickets").c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW,
                     S_IRUSR | S_IWUSR));
  } catch (const Error&) {
    return {};  // With LATECOMER_SECRET, a job needs no home.
  }
}

// From those parts of the name that a replacement has too.
off_t range_of(const bootstrap::Rendezvous& rendezvous, const Settings& settings) {
  const bootstrap::JobName& name = rendezvous.name;
  const std::string text = fmt::format("{} {}:{}", name.given != 0 ? name.given : name.allocation,
                                       rendezvous.address.host, rendezvous.address.port);
  const net::Mac hash = net::compute_mac(bootstrap::rendezvous_key(rendezvous, settings), "ticket",
                                         {std::as_bytes(std::span(text))});
  return static_cast<off_t>(WireReader(hash).get<uint64_t>() % kRanges) * kRangeBytes;
}

}  // namespace

Ticket::Ticket(const bootstrap::Rendezvous& rendezvous, const Options& options,
               const Settings& settings) {
  if (options.launchers == 1 || options.ticket != 0) return;
  file_ = open_tickets();
  range_ = range_of(rendezvous, settings);
  if (options.launcher == 0 && !options.replacement)
    await_turn(rendezvous, settings.startup_timeout);
}

// It waits, since the next job of a script may begin here while other machines end the last.
void Ticket::await_turn(const bootstrap::Rendezvous& rendezvous, Duration time_limit) const {
  const Time deadline = monotonic_now() + time_limit;
  for (bool is_first = true; !try_lock(F_WRLCK, 0, kRangeBytes); is_first = false) {
    if (is_first) bootstrap::take_hosts_port(rendezvous);  // If that is taken, say so at once.
    if (monotonic_now() >= deadline) {
      throw Error(LC_ERR_STARTUP,
                  "this name belongs to another job, whose launchers are still running, and only a "
                  "--replacement takes a place in that. For a new job, end them or set another "
                  "LATECOMER_JOB");
    }
    std::this_thread::sleep_for(kLookPeriod);
  }
  try_lock(F_UNLCK, 1, kRangeBytes - 1);
}

void Ticket::follow_job(bool has_just_met) {
  if (!file_ || (!has_just_met && monotonic_now() < next_look_at_)) return;
  next_look_at_ = monotonic_now() + kLookPeriod;
  flock held{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = range_ + 1, .l_len = kRangeBytes - 1};
  if (::fcntl(file_.get(), F_GETLK, &held) != 0 || held.l_type != F_RDLCK) return;
  if (followed_ == 0) followed_ = held.l_start;
  if (followed_ == held.l_start) return;
  throw bootstrap::Refused(
      "the job for which this replacement waited has ended, and another of its name has begun");
}

void Ticket::hold(uint64_t job) const {
  try_lock(F_RDLCK, 1 + static_cast<off_t>(job % (kRangeBytes - 1)), 1);
}

bool Ticket::try_lock(short type, off_t first, off_t bytes) const {
  flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = range_ + first, .l_len = bytes};
  return !file_ || ::fcntl(file_.get(), F_SETLK, &lock) == 0 ||
         (errno != EAGAIN && errno != EACCES);
}

}  // namespace lc::launch
