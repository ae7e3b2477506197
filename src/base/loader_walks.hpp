#pragma once

#include <mutex>

namespace lc {

// To be held around `dl_iterate_phdr`, and nothing slower. A fork waits for it, since the child
// would otherwise inherit the dynamic linker's lock, and hang in its first `dlopen`.
std::recursive_mutex& loader_walk_mutex();

}  // namespace lc
