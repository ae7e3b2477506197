// Preload this into `latecomer bench` or a peer's benchmark, on all ranks, and it prints where the
// time of a step's exchange went. See docs/benchmarking.md.

#include "bench/time_sheet.hpp"

#include <dlfcn.h>
#include <sys/types.h>

#include <atomic>
#include <cerrno>
#include <ctime>
#include <utility>

#include "base/clock.hpp"
#include "sum/work_timer.hpp"

namespace {

using lc::Duration;
using lc::Time;
using lc::bench::TimeSheet;
using lc::sum::TimedWork;

struct SharedLine {
  std::atomic<int64_t> own, others, waited, bytes, count, last_end;
};
struct Thread {
  std::array<Time, 8> starts;  // Of the open timers. Only the innermost ones are counted.
  size_t depth;
  bool is_rank;
  Time idle_since;
};

std::array<SharedLine, TimeSheet::kKinds> lines;
[[gnu::tls_model("initial-exec")]] thread_local Thread thread;
Duration thread_cpu_before;
Duration process_cpu_before;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void add(TimeSheet::Kind kind, Time start, int64_t bytes) {
  const Time end = lc::monotonic_now();
  SharedLine& line = lines[kind];
  (thread.is_rank ? line.own : line.others) += (end - start).count();
  ++line.count;
  if (kind == TimeSheet::kPoll) return;
  line.bytes += bytes;
  if (bytes >= TimeSheet::kLeastBytes) line.last_end = end.count();
  if (thread.is_rank)
    line.waited += std::max(start - std::exchange(thread.idle_since, end), Duration(0)).count();
}

std::optional<TimeSheet::Kind> kind_of(TimedWork::Kind kind) {
  switch (kind) {
    case TimedWork::kFold:
      return TimeSheet::kFold;
    case TimedWork::kSum:
      return TimeSheet::kSum;
    case TimedWork::kHaloCopy:
      return TimeSheet::kHalo;
    case TimedWork::kSeal:
    case TimedWork::kPut:
      return TimeSheet::kPut;
    case TimedWork::kTake:
    case TimedWork::kVerify:
      return TimeSheet::kVerify;
    case TimedWork::kStage:
      return TimeSheet::kStage;
    case TimedWork::kCopyOut:
      return TimeSheet::kCopyOut;
    default:
      return std::nullopt;
  }
}

// Calls libc's function of that name. Each argument fits a register, so its type does not matter.
template <TimeSheet::Kind kKind, const char* kName, typename... Arguments>
ssize_t timed(Arguments... arguments) {
  using Result = std::conditional_t<kKind == TimeSheet::kPoll, int, ssize_t>;
  static const auto next = reinterpret_cast<Result (*)(Arguments...)>(::dlsym(RTLD_NEXT, kName));
  const Time start = lc::monotonic_now();
  const Result result = next(arguments...);
  const int error = errno;
  add(result > 0 ? kKind : TimeSheet::kPoll, start, result);
  errno = error;
  return result;
}

constexpr char kSendfile[] = "sendfile";
constexpr char kSendmsg[] = "sendmsg";
constexpr char kSend[] = "send";
constexpr char kRecvmsg[] = "recvmsg";
constexpr char kRecv[] = "recv";
constexpr char kEpollWait[] = "epoll_wait";

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void lc_work_begins() { thread.starts.at(thread.depth++) = lc::monotonic_now(); }

void lc_work_ends(const TimedWork* work) {
  const Time start = thread.starts[--thread.depth];
  if (const auto kind = kind_of(work->kind)) add(*kind, start, work->bytes);
}

void lc_begin_time_sheet() {
  for (SharedLine& line : lines)
    line.own = line.others = line.waited = line.bytes = line.count = line.last_end = 0;
  thread_cpu_before = read_clock(CLOCK_THREAD_CPUTIME_ID);
  process_cpu_before = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  thread.is_rank = true;
  thread.idle_since = lc::monotonic_now();
}

void lc_end_time_sheet(TimeSheet* sheet) {
  sheet->waited_at_end = lc::monotonic_now() - thread.idle_since;
  sheet->own_cpu = read_clock(CLOCK_THREAD_CPUTIME_ID) - thread_cpu_before;
  sheet->others_cpu = read_clock(CLOCK_PROCESS_CPUTIME_ID) - process_cpu_before - sheet->own_cpu;
  for (size_t kind = 0; kind < lines.size(); ++kind) {
    const SharedLine& line = lines[kind];
    sheet->lines[kind] = {
        Duration(line.own), Duration(line.others), Duration(line.waited), line.bytes,
        line.count,         Time(line.last_end)};
  }
}

ssize_t sendfile(int to, int from, off_t* offset, size_t bytes) {
  return timed<TimeSheet::kSend, kSendfile>(to, from, offset, bytes);
}
ssize_t sendmsg(int socket, const void* message, int flags) {
  return timed<TimeSheet::kSend, kSendmsg>(socket, message, flags);
}
ssize_t send(int socket, const void* data, size_t bytes, int flags) {
  return timed<TimeSheet::kSend, kSend>(socket, data, bytes, flags);
}
ssize_t recvmsg(int socket, void* message, int flags) {
  return timed<TimeSheet::kReceive, kRecvmsg>(socket, message, flags);
}
ssize_t recv(int socket, void* data, size_t bytes, int flags) {
  return timed<TimeSheet::kReceive, kRecv>(socket, data, bytes, flags);
}
int epoll_wait(int epoll, void* events, int most, int timeout_ms) {
  return static_cast<int>(timed<TimeSheet::kPoll, kEpollWait>(epoll, events, most, timeout_ms));
}
}
#pragma GCC visibility pop
