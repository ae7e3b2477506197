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

// The calls of MPI's C library, which are those that have a profiling name. Its Fortran libraries
// and its components define other names that begin with MPI.
class MpisCalls {
 public:
  MpisCalls() {
    for (const LoadedObject::Symbol& symbol : library_.exported_symbols()) {
      const std::string_view name = library_.name_of(symbol);
      if (name.starts_with("PMPI") && symbol.st_shndx != SHN_UNDEF)
        names_.insert({name, name.substr(1)});
    }
  }

  const LoadedObject& library() const { return library_; }

  // One that `object` defines, but that the linker finds elsewhere. Or null. A serial library's
  // stand-ins pass no call on, and so wrap nothing.
  const char* unreached_in(const LoadedObject& object) const {
    if (is_a_shim(object) || defines_mpi(object)) return nullptr;
    for (const LoadedObject::Symbol& symbol : object.exported_symbols()) {
      const char* name = object.name_of(symbol);
      if (symbol.st_shndx != SHN_UNDEF && is_of_mpi(name) && names_.contains(name) &&
          !object.holds(::dlsym(RTLD_DEFAULT, name)))
        return may_call_mpi(object) ? name : nullptr;
    }
    return nullptr;
  }

 private:
  LoadedObject library_ = mpi_library_in(RTLD_DEFAULT);
  std::set<std::string_view> names_;
};

const MpisCalls& mpis_calls() {
  static const auto* const only = new MpisCalls;
  return *only;
}

// The linker appends what it loads, so the new objects are the last.
void check_new_objects() {
  const std::vector<LoadedObject> objects = LoadedObject::all();
  const uint64_t loads = objects.front().loads_so_far();
  const auto first_new = objects.end() - std::min<uint64_t>(loads - loads_checked, objects.size());
  const auto mpi = std::ranges::find(objects, mpis_calls().library().path(), &LoadedObject::path);
  for (const LoadedObject& object : std::span(std::max(first_new, mpi), objects.end())) {
    const char* call = mpis_calls().unreached_in(object);
    if (call == nullptr) continue;
    std::fprintf(stderr,
                 "latecomer: '%s' wraps %s, but comes behind MPI, where no call reaches it. "
                 "Preload it before the shim\n",
                 object.path(), call);
    // Within dlopen, exit would run the destructors of libraries that are not yet constructed.
    std::fflush(stdout);
    std::_Exit(EXIT_FAILURE);
  }
  loads_checked = loads;
}

}  // namespace

bool may_call_mpi(const LoadedObject& object) {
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
