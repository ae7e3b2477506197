#include "runtime/trimmer.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;

constexpr Duration kLookPeriod = 250ms;
constexpr Duration kSecondPatience = 1s;
// New pages then never take a noticeable share of the time.
constexpr Duration kLongestPatience = 64s;
constexpr int kPatienceGrowth = 4;

}  // namespace

Trimmer::Client::Client(Trimmer& trimmer, shm::CommMemory* memory) : trimmer_(trimmer) {
  if (memory == nullptr) return;
  const std::lock_guard lock(trimmer_.mutex_);
  use_ = trimmer_.uses_.emplace(trimmer_.uses_.end());
  (*use_)->memory = memory;
}

Trimmer::Client::~Client() {
  const std::lock_guard lock(trimmer_.mutex_);
  if (use_) trimmer_.uses_.erase(*use_);
}

void Trimmer::Client::note_use(Seq seq, Time now) noexcept {
  if (!use_) return;
  Use& use = **use_;
  use.seq = seq;
  use.when = now;
  if (!use.is_warm) trimmer_.warm_up(use);
}

Trimmer::~Trimmer() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  changed_.notify_one();
  thread_.join();
}

// Without the thread, the pages only stay.
void Trimmer::warm_up(Use& use) noexcept {
  const std::lock_guard lock(mutex_);
  use.is_warm = true;
  if (warm_count() < 2) return;
  if (!thread_.joinable()) if_memory_allows([&] { thread_.start("lc-trim", [this] { run(); }); });
  changed_.notify_one();
}

size_t Trimmer::warm_count() const {
  return std::ranges::count_if(uses_, [](const Use& use) { return use.is_warm.load(); });
}

void Trimmer::run() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    const Time now = monotonic_now();
    const auto last_used =
        std::ranges::max_element(uses_, {}, [](const Use& use) { return use.when.load(); });
    for (Use& use : uses_) {
      if (use.is_warm && &use != &*last_used && use.when.load() + use.patience <= now) trim(use);
    }
    if (warm_count() < 2) {
      changed_.wait(lock);
    } else {
      changed_.wait_for(lock, kLookPeriod);
    }
  }
}

// In this order, a use that comes meanwhile either is seen here or warms it up again.
void Trimmer::trim(Use& use) {
  use.is_warm = false;
  if (use.memory->trim_after(use.seq)) {
    use.patience = std::clamp(kPatienceGrowth * use.patience, kSecondPatience, kLongestPatience);
  } else if (!use.memory->ledger().frozen()) {
    use.is_warm = true;
  }
}

}  // namespace lc::runtime
