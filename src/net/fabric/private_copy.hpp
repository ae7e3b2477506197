#pragma once

// libfabric reads its settings once, and they then hold for the whole process, whose MPI may use it
// too. So we load it a second time, with global variables of its own. The libraries that it needs
// are shared as usual. dlmopen would copy those as well, and two C libraries in one process give
// out the same keys for thread-local data.

#include <filesystem>

namespace lc::net::fabric {

// Takes a handle from dlopen, and returns one for the copy, which is never unloaded. A process gets
// the same copy each time. Throws if it cannot.
void* open_private_copy(void* original);

// Providers in files of their own have global variables too, and would call the original. So each
// is copied as well, and bound to our copy. The folder lasts as long as this does, and is empty if
// all the providers are built in.
class PrivateProviders {
 public:
  PrivateProviders(void* original, void* copy);
  PrivateProviders(const PrivateProviders&) = delete;
  ~PrivateProviders() { remove_folder(); }

  // For FI_PROVIDER_PATH.
  const char* path() const { return folder_.empty() ? "/dev/null" : folder_.c_str(); }

 private:
  void add(const std::filesystem::path& provider, void* copy);
  void remove_folder();

  std::filesystem::path folder_;
};

}  // namespace lc::net::fabric
