#include "base/out_of_memory.hpp"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <thread>

#include "base/limits.hpp"
#include "base/types.hpp"

namespace lc {

namespace {
// In parts so small that malloc keeps them when they are freed: the system might not give them
// again. They are never touched, so they take few pages.
constexpr size_t kPartBytes = 64 * kKiB;
std::array<std::atomic<void*>, 32> reserve{};
// A thread that could get no arena from malloc maps each allocation, and so gains nothing by those.
std::array<std::atomic<void*>, 16> mapped_reserve{};

void unmap(void* part) {
  if (part != nullptr) ::munmap(part, kPartBytes);
}

bool is_bad_alloc(const std::exception& error) {
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
}
}  // namespace

std::string describe(const std::exception& error) {
  return describe_briefly(error) + (is_bad_alloc(error) ? mention_address_space_limit() : "");
}

const char* describe_briefly(const std::exception& error) noexcept {
  return is_bad_alloc(error) ? "cannot allocate memory" : error.what();
}

void keep_memory_reserve() {
  for (std::atomic<void*>& part : reserve) {
    if (part.load() == nullptr) std::free(part.exchange(std::malloc(kPartBytes)));
  }
  for (std::atomic<void*>& part : mapped_reserve) {
    if (part.load() != nullptr) continue;
    void* pages =
        ::mmap(nullptr, kPartBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages != MAP_FAILED) unmap(part.exchange(pages));
  }
}

void make_room() {
  for (std::atomic<void*>& part : mapped_reserve) {
    if (part.load() == nullptr) continue;
    unmap(part.exchange(nullptr));
    break;
  }
  for (std::atomic<void*>& part : reserve) {
    if (void* memory = part.exchange(nullptr)) return std::free(memory);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace lc
