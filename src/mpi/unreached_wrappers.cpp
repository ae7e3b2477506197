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

bool refers_to(const LoadedObject& object, bool (*is_wanted)(std::string_view)) {
  return std::ranges::any_of(object.references(), [&](const LoadedObject::Reference& reference) {
    return is_wanted(object.name_of(reference.symbol));
  });
}

// Itself, and all that it links, if only through others.
std::vector<LoadedObject> with_its_libraries(const LoadedObject& object) {
  std::vector<LoadedObject> found{object};
  std::vector<LoadedObject> others = LoadedObject::all();
  for (size_t next = 0; next < found.size(); ++next) {
    for (const std::string_view name : found[next].needed()) {
      const auto library = std::ranges::find_if(others, [&](const LoadedObject& other) {
        return other.soname() == name || std::string_view(other.path()).ends_with(name);
      });
      if (library == others.end()) continue;
      found.push_back(*library);
      others.erase(library);
    }
  }
  return found;
}

}  // namespace

// Only its own dlsym counts, since OpenMP's library has one, and serial solvers link that.
bool may_call_mpi(const LoadedObject& object) {
  const auto looks_up = [](std::string_view name) { return name == "dlsym" || name == "dlvsym"; };
  const auto calls_mpi = [](const LoadedObject& each) { return refers_to(each, is_of_mpi); };
  return refers_to(object, looks_up) || std::ranges::any_of(with_its_libraries(object), calls_mpi);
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
