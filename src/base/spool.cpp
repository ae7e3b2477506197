#include "base/spool.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>

#include "base/clock.hpp"

namespace lc {
namespace {

constexpr auto kBriefWait = std::chrono::milliseconds(100);
constexpr size_t kBatchBytes = BUFSIZ;
constexpr size_t kMostWaitingBytes = 32 * kMiB;

// No lock, which a forked child might find taken.
std::atomic<Spool*> newest = nullptr;
std::atomic<bool> exiting = false;
std::atomic<bool> exit_waits = false;

// The program's handlers, and the destructors of libraries that are finalized after ours, may still
// make calls. A handler that is registered now runs after them all, unless `atexit` ties it to us.
// Only those that libraries gave to `on_exit` as they were loaded come later still.
__attribute__((destructor)) void at_exit() {
  const auto flush = [](int, void*) { Spool::flush_all_for_exit(); };
  if (newest == nullptr || ::on_exit(flush, nullptr) != 0) Spool::flush_all_for_exit();
}

void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDERR_FILENO, text.data(), text.size());
    if (count < 0 && errno != EINTR) return;
    if (count > 0) text.remove_prefix(count);
  }
}

}  // namespace

void Spool::Mutex::lock() {
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  mutex_.lock();
  before_ = before;
}

void Spool::Mutex::unlock() {
  const sigset_t before = before_;
  mutex_.unlock();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

Spool& Spool::open(Sink sink, std::string end_mark) {
  auto* spool = new Spool(std::move(sink), std::move(end_mark));
  spool->next_ = newest.load();
  while (!newest.compare_exchange_weak(spool->next_, spool)) {
  }
  return *spool;
}

void Spool::flush_all_for_exit() {
  exiting = exit_waits = true;
  for (Spool* spool = newest; spool != nullptr; spool = spool->next_) spool->flush();
  exit_waits = false;
  exit_waits.notify_all();
}

bool Spool::is_exit_waiting() { return exit_waits; }

void Spool::sleep_while_exit_waits() { exit_waits.wait(true); }

bool Spool::write(std::string_view text) {
  if (is_inherited()) return true;
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= kMostWaitingBytes) {
    has_refused_ = true;
    return false;
  }
  waiting_ += text;
  has_ended_ = false;
  if (waiting_.size() >= kBatchBytes) start(lock);
  lock.unlock();
  if (exiting) flush();
  return true;
}

bool Spool::flush(Wait wait) {
  if (is_inherited()) return true;
  std::unique_lock lock(mutex_);
  if (!waiting_.empty() || closing_ || is_end_due()) start(lock);
  if (!draining_) return true;
  if (drainer_ == std::this_thread::get_id()) return false;  // A signal has interrupted it.
  // Other threads may go on writing, and start the next batch.
  const uint32_t drains = drains_;
  const Time until = started_at_ + kBriefWait;
  lock.unlock();
  while (drains_ == drains) {
    const Duration left = wait == Wait::kBriefly && !exiting ? until - monotonic_now() : kBriefWait;
    if (left <= Duration(0)) return false;
    const timespec timeout{.tv_nsec = left.count()};
    ::syscall(SYS_futex, &drains_, FUTEX_WAIT_PRIVATE, drains, &timeout);
  }
  return true;
}

bool Spool::close(Wait wait) {
  if (is_inherited()) return true;
  std::unique_lock lock(mutex_);
  closing_ = true;
  lock.unlock();
  return flush(wait);
}

bool Spool::is_end_due() const {
  return (closing_ || exiting) && !end_mark_.empty() && !has_ended_ && !has_refused_;
}

void Spool::start(std::unique_lock<Mutex>& lock) {
  if (std::exchange(draining_, true)) return;
  started_at_ = monotonic_now();
  if (!exiting && start_thread()) return;
  drainer_ = std::this_thread::get_id();  // Better a risk of waiting than a loss.
  drain(lock);
}

bool Spool::start_thread() {
  try {
    thread_.start("lc-spool", [this] {
      std::unique_lock lock(mutex_);
      drain(lock);
    });
  } catch (const std::exception&) {
    return false;
  }
  thread_.detach();
  return true;
}

void Spool::drain(std::unique_lock<Mutex>& lock) {
  while (!waiting_.empty() || closing_ || is_end_due()) {
    batch_.swap(waiting_);
    const bool ends = is_end_due();
    has_ended_ |= ends;
    const bool is_last = std::exchange(closing_, false);
    lock.unlock();
    if (sink_ && !batch_.empty()) sink_(batch_);
    if (sink_ && ends) sink_(end_mark_);
    batch_.clear();
    if (is_last) sink_ = nullptr;
    lock.lock();
  }
  if (!sink_) {
    batch_.shrink_to_fit();
    waiting_.shrink_to_fit();
  }
  draining_ = false;
  drainer_ = {};
  ++drains_;
  ::syscall(SYS_futex, &drains_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void print_to_stderr(std::string_view text) noexcept {
  static std::atomic<Spool*> shared = nullptr;
  try {
    Spool* spool = shared;
    if (spool == nullptr || spool->is_inherited()) shared = spool = &Spool::open(write_to_stderr);
    if (spool->write(text)) return void(spool->flush());
  } catch (const std::exception&) {
  }
  write_to_stderr(text);  // There is no room to keep it.
}

}  // namespace lc
