#include "mpi/right_mpi.hpp"

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>

#include "base/loaded_object.hpp"

namespace lc::mpi {

namespace {

constexpr std::array kShimNames{"openmpi", "mpich", "abi"};

bool defines_mpi(const LoadedObject& object) {
  return std::ranges::any_of(object.exported_symbols(), [&](const LoadedObject::Symbol& symbol) {
    return std::string_view(object.name_of(symbol)) == "PMPI_Init";
  });
}

// The handle is kept, as MPI is. An interpreter may not have made the symbols global.
void* handle_of(const LoadedObject& object) {
  return ::dlopen(object.path(), RTLD_LAZY | RTLD_NOLOAD);
}

}  // namespace

void require_our_mpi() {
  const std::vector<LoadedObject> objects = LoadedObject::all();
  const auto shim = std::ranges::find_if(objects, [](const LoadedObject& object) {
    return object.holds(reinterpret_cast<void*>(&require_our_mpi));
  });
  // The standard interface may be a layer over another.
  const std::optional<MpiKind> beneath = native_mpi_kind_of(handle_of(*shim));
  for (const LoadedObject& object : objects) {
    const auto kind = defines_mpi(object) ? mpi_kind_of(handle_of(object)) : std::nullopt;
    if (!kind || kind == kOurKind || kind == beneath) continue;
    std::fprintf(stderr, "latecomer: this program's MPI needs liblatecomer-%s.so instead of %s\n",
                 kShimNames[static_cast<size_t>(*kind)], shim->path());
    std::exit(EXIT_FAILURE);
  }
}

}  // namespace lc::mpi
