#pragma once

#include <mutex>

namespace lc {

// To be held around `dl_iterate_phdr`, and nothing slower. A fork waits for it, since the child
// would otherwise inherit the dynamic linker's lock, and hang in its first `dlopen`. It is only
// tried, because a program's fork handler may be waiting for the caller. A walk that can be put off
// should be, if the lock is not had.
std::unique_lock<std::recursive_mutex> lock_for_walk();

}  // namespace lc
