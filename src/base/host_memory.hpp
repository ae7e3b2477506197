#pragma once

namespace lc {

// Throws LC_ERR_ARGUMENT if the processor cannot read at `address`, as with a GPU's memory. It asks
// the kernel, and so needs no vendor's library. An address that has lately passed costs nothing.
void require_host_memory(const void* address, const char* what);

}  // namespace lc
