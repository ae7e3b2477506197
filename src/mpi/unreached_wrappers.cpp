#include "mpi/unreached_wrappers.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <set>

#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

constinit std::atomic<int> open_sessions = 0;  // The world counts as one.
constinit std::atomic<uint64_t> loads_checked = 0;

// The linker loads all that the program itself links before anything that only the shim does.
bool shim_may_have_moved(const LoadedObject& mpi) {
  const std::vector<std::string_view> linked = LoadedObject::all().front().needed();
  bool is_behind = false;
  bool has_moved = true;
  LoadedObject::for_each([&](const LoadedObject& object) {
    is_behind |= object.path() == mpi.path();
    if (is_behind && std::ranges::count(linked, object.soname()) > 0) has_moved = false;
  });
  return has_moved;
}

// The calls of MPI's C library, which are those that have a profiling name. Its Fortran libraries
// and its components define other names that begin with MPI.
struct MpisCalls {
  MpisCalls() {
    for (const LoadedObject::Symbol& symbol : library.exported_symbols()) {
      const std::string_view name = library.name_of(symbol);
      if (name.starts_with("PMPI") && symbol.st_shndx != SHN_UNDEF)
        names.insert({name, name.substr(1)});
    }
  }

  LoadedObject library = mpi_library_in(RTLD_DEFAULT);
  bool may_have_moved = shim_may_have_moved(library);
  std::set<std::string_view> names;
};

const MpisCalls& mpis_calls() {
  static const auto* const only = new MpisCalls;
  return *only;
}

struct Definition {
  std::string path;
  std::string call;
  void* address;
};

void add_definitions(const LoadedObject& object, std::vector<Definition>& definitions) {
  if (is_a_shim(object) || defines_mpi(object)) return;
  const size_t before = definitions.size();
  for (const LoadedObject::Symbol& symbol : object.exported_symbols()) {
    const char* name = object.name_of(symbol);
    if (symbol.st_shndx != SHN_UNDEF && is_of_mpi(name) && mpis_calls().names.contains(name))
      definitions.push_back({object.path(), name, object.address_of(symbol)});
  }
  if (definitions.size() > before && !mpis_calls().may_have_moved && !names_mpi_or_dlsym(object))
    definitions.resize(before);
}

// The linker appends what it loads, so the new objects are the last.
void check_new_objects() {
  uint64_t loads = 0;
  uint64_t objects_left = 0;
  bool is_behind = false;
  std::vector<Definition> definitions;
  LoadedObject::for_each([&](const LoadedObject& object) {
    if (loads == 0) LoadedObject::for_each([&](const LoadedObject&) { ++objects_left; });
    loads = object.loads_so_far();
    is_behind |= object.path() == mpis_calls().library.path();
    if (objects_left-- <= loads - loads_checked && is_behind) add_definitions(object, definitions);
  });
  for (const auto& [path, call, address] : definitions) {
    if (::dlsym(RTLD_DEFAULT, call.c_str()) == address) continue;
    std::fprintf(stderr,
                 "latecomer: '%s' wraps %s, but comes behind MPI, where no call reaches it. "
                 "Preload it before the shim. If it only stands in for MPI, preload %s\n",
                 path.c_str(), call.c_str(), mpis_calls().library.path());
    // Within dlopen, exit would run the destructors of libraries that are not yet constructed.
    std::fflush(stdout);
    std::_Exit(EXIT_FAILURE);
  }
  loads_checked = loads;
}

}  // namespace

bool names_mpi_or_dlsym(const LoadedObject& object) {
  return std::ranges::any_of(object.references(), [&](const LoadedObject::Reference& reference) {
    const std::string_view name = object.name_of(reference.symbol);
    return is_of_mpi(name) || name == "dlsym" || name == "dlvsym";
  });
}

void start_refusing_wrappers() {
  mpis_calls();  // Now, or a thread in dlopen might wait for one that needs the linker's lock.
  ++open_sessions;
  check_new_objects();
}

void stop_refusing_wrappers() {
  refuse_new_wrappers();
  --open_sessions;
}

void refuse_new_wrappers() noexcept {
  try {
    if (open_sessions > 0) check_new_objects();
  } catch (const std::bad_alloc&) {
    return;  // It must not pass through the linker. The next check covers these objects too.
  }
}

}  // namespace lc::mpi
