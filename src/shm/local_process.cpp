#include "shm/local_process.hpp"

#include <array>

namespace lc::shm {

LocalProcess::LocalProcess(Fd heap_file, Fd doorbell)
    : heap_file_(std::move(heap_file)),
      doorbell_(std::move(doorbell)),
      heap_(heap_file_.get()),
      slots_(heap_file_.get()),
      first_page_(heap_file_.get(), 0, kPageBytes),
      flags_(reinterpret_cast<Flags*>(first_page_.data())) {}

void LocalProcess::wake_engine() {
  if (!flags_->engine_asleep.load() || !flags_->engine_asleep.exchange(false)) return;
  // A full pipe wakes the engine anyway, so the outcome does not matter.
  [[maybe_unused]] const ssize_t written = ::write(doorbell_.get(), "", 1);
}

void LocalProcess::drain_doorbell() {
  std::array<char, 256> bytes;
  while (::read(doorbell_.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) {
  }
}

}  // namespace lc::shm
