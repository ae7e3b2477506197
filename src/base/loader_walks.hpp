#pragma once

#include <mutex>

namespace lc {

// To be held around `dl_iterate_phdr`, and nothing slower. A fork waits for it, since the child
// would otherwise inherit the dynamic linker's lock, and hang in its first `dlopen`.
// This gives up without the lock once a deadlock is likely.
std::unique_lock<std::recursive_mutex> lock_for_walk();
// For a walk that can be put off.
std::unique_lock<std::recursive_mutex> try_lock_for_walk();

}  // namespace lc
