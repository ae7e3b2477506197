#include "mpi/displaced_wrappers.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <string>

#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

bool has_name(const LoadedObject& object, std::string_view name) {
  const std::string_view path = object.path();
  return path == name || path.ends_with("/" + std::string(name));
}

// The linker goes through the objects in their order, and appends what each needs. So these follow
// MPI, and were asked for before anything but the shim asked for that.
std::vector<LoadedObject> displaced_by(const LoadedObject& mpi) {
  const std::vector<LoadedObject> all = LoadedObject::all();
  const auto place_of_mpi = std::ranges::find(all, mpi.path(), &LoadedObject::path);
  std::vector<LoadedObject> displaced;
  for (const LoadedObject& object : all) {
    if (object.path() == shim_library().path() || object.path() == mpi.path()) continue;
    for (const std::string_view name : object.needed_names()) {
      const auto needed = std::ranges::find_if(all, [&](auto& one) { return has_name(one, name); });
      if (needed == all.end()) continue;
      if (defines_mpi(*needed)) return displaced;
      if (needed < place_of_mpi) continue;
      if (&object == all.data()) return {};  // MPI was preloaded, so it is first without us too.
      displaced.push_back(*needed);
    }
  }
  return {};
}

bool imports(const LoadedObject& object, std::string_view name) {
  return std::ranges::any_of(object.references(), [&](const LoadedObject::Reference& reference) {
    return object.name_of(reference.symbol) == name;
  });
}

// Itself, or through a helper.
bool may_look_mpi_up(const LoadedObject& wrapper) {
  const std::vector<LoadedObject> all = LoadedObject::all();
  std::vector<LoadedObject> helpers{wrapper};
  for (size_t next = 0; next < helpers.size(); ++next) {
    if (imports(helpers[next], "dlsym") || imports(helpers[next], "dlvsym")) return true;
    for (const std::string_view name : helpers[next].needed_names()) {
      const auto is_it = [&](const LoadedObject& one) { return has_name(one, name); };
      const auto needed = std::ranges::find_if(all, is_it);
      if (needed != all.end() && !defines_mpi(*needed) && std::ranges::none_of(helpers, is_it))
        helpers.push_back(*needed);
    }
  }
  return false;
}

// Such a wrapper may have kept MPI's own address, and would pass the displaced ones by.
bool another_wrapper_uses_dlsym(const std::map<std::string_view, void*>& displaced) {
  return std::ranges::any_of(LoadedObject::all(), [&](const LoadedObject& object) {
    const auto wraps = [&](const LoadedObject::Symbol& symbol) {
      return symbol.st_shndx != SHN_UNDEF && displaced.contains(object.name_of(symbol));
    };
    return std::ranges::any_of(object.exported_symbols(), wraps) &&
           object.path() != shim_library().path() && !defines_mpi(object) &&
           imports(object, "dlsym");
  });
}

}  // namespace

bool restore_displaced_wrappers() {
  const LoadedObject mpi = mpi_library_in(RTLD_DEFAULT);
  std::map<std::string_view, void*> wrappers;
  for (const LoadedObject& object : displaced_by(mpi)) {
    const size_t before = wrappers.size();
    for (const LoadedObject::Symbol& symbol : object.exported_symbols()) {
      const char* name = object.name_of(symbol);
      if (is_of_mpi(name) && symbol.st_shndx != SHN_UNDEF &&
          ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && ::dlsym(handle_of(mpi), name))
        wrappers.try_emplace(name, object.address_of(symbol));
    }
    const bool wraps_pmpi = wrappers.lower_bound("PMPI") != wrappers.end();
    if (wrappers.size() == before ||
        (!wraps_pmpi && !may_look_mpi_up(object) && !another_wrapper_uses_dlsym(wrappers)))
      continue;
    std::fprintf(
        stderr,
        "latecomer: the shim bypasses '%s', which wraps MPI's calls; preload it before the shim\n",
        object.path());
    return true;
  }
  if (wrappers.empty()) return true;
  bool allowed = true;
  std::map<std::pair<std::string_view, void*>, void*> moved;
  for (LoadedObject::Symbol& symbol : mpi.exported_symbols()) {
    const auto found = wrappers.find(mpi.name_of(symbol));
    if (found == wrappers.end()) continue;
    void* const address = found->second;
    moved[{found->first, mpi.address_of(symbol)}] = address;
    allowed &= mpi.redefine(symbol, address);
  }
  for (const LoadedObject& object : LoadedObject::all()) {
    for (const LoadedObject::Reference& reference : object.references(/*with_own_symbols=*/true)) {
      const auto found = moved.find({object.name_of(reference.symbol), reference.target});
      if (found != moved.end()) allowed &= object.rebind(reference, found->second);
    }
  }
  return allowed;
}

}  // namespace lc::mpi
