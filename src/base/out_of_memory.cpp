#include "base/out_of_memory.hpp"

#include <atomic>
#include <cstdlib>
#include <thread>

#include "base/limits.hpp"
#include "base/types.hpp"

namespace lc {

namespace {
// More than malloc asks of the system at once. It is never touched, so it takes no pages.
constexpr size_t kReserveBytes = 2 * kMiB;
std::atomic<void*> reserve = nullptr;
}  // namespace

std::string describe(const std::exception& error) {
  if (dynamic_cast<const std::bad_alloc*>(&error) == nullptr) return error.what();
  return "cannot allocate memory" + mention_address_space_limit();
}

void keep_memory_reserve() {
  if (reserve.load() == nullptr) std::free(reserve.exchange(std::malloc(kReserveBytes)));
}

void make_room() {
  if (void* memory = reserve.exchange(nullptr)) return std::free(memory);
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace lc
