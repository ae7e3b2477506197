#include "base/spool.hpp"

#include <atomic>
#include <cstdio>

#include "base/types.hpp"

namespace lc {
namespace {

constexpr auto kBriefWait = std::chrono::milliseconds(100);
constexpr size_t kBatchBytes = BUFSIZ;
constexpr size_t kMostWaitingBytes = 32 * kMiB;

// No lock, which a forked child might find taken.
std::atomic<Spool*> newest = nullptr;
std::atomic<bool> exiting = false;

// Later than the program's own handlers, which may still make calls.
__attribute__((destructor)) void at_exit() { Spool::flush_all_for_exit(); }

}  // namespace

Spool& Spool::open(Sink sink) {
  auto* spool = new Spool(std::move(sink));
  spool->next_ = newest.load();
  while (!newest.compare_exchange_weak(spool->next_, spool)) {
  }
  return *spool;
}

void Spool::flush_all_for_exit() {
  exiting = true;
  for (Spool* spool = newest; spool != nullptr; spool = spool->next_) spool->flush();
}

bool Spool::write(std::string_view text) {
  if (is_inherited()) return true;
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= kMostWaitingBytes) return false;
  waiting_ += text;
  if (waiting_.size() >= kBatchBytes) start(lock);
  lock.unlock();
  if (exiting) flush();
  return true;
}

bool Spool::flush(Wait wait) {
  if (is_inherited()) return true;
  std::unique_lock lock(mutex_);
  if (!waiting_.empty() || closing_) start(lock);
  // Other threads may go on writing, and start the next batch.
  const auto began_at = started_at_;
  const auto done = [&] { return !draining_ || started_at_ != began_at; };
  if (wait == Wait::kBriefly && !exiting)
    return drained_.wait_until(lock, began_at + kBriefWait, done);
  drained_.wait(lock, done);
  return true;
}

bool Spool::close(Wait wait) {
  if (is_inherited()) return true;
  std::unique_lock lock(mutex_);
  closing_ = true;
  lock.unlock();
  return flush(wait);
}

void Spool::start(std::unique_lock<std::mutex>& lock) {
  if (std::exchange(draining_, true)) return;
  started_at_ = std::chrono::steady_clock::now();
  try {
    thread_.start("lc-spool", [this] { drain(); });
    thread_.detach();
  } catch (const std::exception&) {
    lock.unlock();
    drain();  // Better a risk of waiting than a loss.
    lock.lock();
  }
}

void Spool::drain() {
  std::unique_lock lock(mutex_);
  while (!waiting_.empty() || closing_) {
    const std::string text = std::exchange(waiting_, {});
    const bool is_last = std::exchange(closing_, false);
    lock.unlock();
    if (sink_ && !text.empty()) sink_(text);
    if (is_last) sink_ = nullptr;
    lock.lock();
  }
  draining_ = false;
  drained_.notify_all();
}

void print_to_stderr(std::string_view text) noexcept {
  static std::atomic<Spool*> shared = nullptr;
  const auto print = [](std::string_view some) {
    std::fwrite(some.data(), 1, some.size(), stderr);
  };
  try {
    Spool* spool = shared;
    if (spool == nullptr || spool->is_inherited()) shared = spool = &Spool::open(print);
    if (spool->write(text)) return void(spool->flush());
  } catch (const std::exception&) {
  }
  print(text);  // There is no room to keep it.
}

}  // namespace lc
