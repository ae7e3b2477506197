#pragma once

// A failed allocation fails the communicator, like any other exception. But to report that, and to
// clean up, takes a little memory too, at places from which nothing may be thrown.

#include <exception>
#include <new>
#include <string>

namespace lc {

// The text of an exception, as a user would want it.
std::string describe(const std::exception& error);
// The same with less advice, but it takes no memory.
const char* describe_briefly(const std::exception& error) noexcept;

// Sets aside the memory that `retry_on_bad_alloc` falls back on, unless it is there already.
void keep_memory_reserve();
// Frees a part of the reserve, or if that is gone, waits a moment for somebody else to free
// something.
void make_room();

// For the few small steps, once in a communicator's life, without which others would wait for ever
// or use what has been freed. `step` must be safe to repeat after it has thrown.
template <typename Step>
void retry_on_bad_alloc(Step step) noexcept {
  for (;; make_room()) {
    try {
      return step();
    } catch (const std::bad_alloc&) {
    }
  }
}

// For what the job can do without.
template <typename Step>
void if_memory_allows(Step step) noexcept {
  try {
    step();
  } catch (const std::exception&) {
  }
}

}  // namespace lc
