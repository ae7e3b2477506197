#pragma once

#include <cstddef>

namespace lc {

// Of the calling thread's stack, the bytes from `frame` to its top. None if that is not on it.
size_t stack_bytes_above(const void* frame);

// Throws LC_ERR_ARGUMENT if the processor cannot read at `address`, as with a GPU's memory. It asks
// the kernel, and so needs no vendor's library. It need not ask about the calling thread's stack,
// the program's variables or malloc's main heap, since no driver maps a device there.
void require_host_memory(const void* address, const char* what);

}  // namespace lc
