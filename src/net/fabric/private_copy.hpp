#pragma once

// libfabric reads its settings once, and they then hold for the whole process, whose MPI may use it
// too. So we load it a second time, with global variables of its own. The libraries that it needs
// are shared as usual. dlmopen would copy those as well, and two C libraries in one process give
// out the same keys for thread-local data.

namespace lc::net::fabric {

// Takes a handle from dlopen, and returns one for the copy, which is never unloaded. A process gets
// the same copy each time. Throws if it cannot.
void* open_private_copy(void* original);

}  // namespace lc::net::fabric
