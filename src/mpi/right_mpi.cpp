#include "mpi/right_mpi.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "bootstrap/lone_rank.hpp"

namespace lc::mpi {

namespace {

constexpr std::array kShimNames{"openmpi", "mpich", "abi"};
// Neither the shim nor a profiler has a reason to define it.
constexpr const char* kOnlyInMpi = "PMPI_Get_library_version";

[[noreturn]] void refuse(const std::string& text) {
  std::fprintf(stderr, "latecomer: %s\n", text.c_str());
  std::exit(EXIT_FAILURE);
}

const bootstrap::MpisLauncher& launcher() {
  static const auto* const only = new bootstrap::MpisLauncher;
  return *only;
}

// It is kept, as MPI is. An interpreter may not have made the symbols global.
void* handle_of(const char* path) { return ::dlopen(path, RTLD_LAZY | RTLD_NOLOAD); }

}  // namespace

bool is_of_mpi(std::string_view name) {
  return name.starts_with("MPI") || name.starts_with("PMPI");
}

bool defines_mpi(const LoadedObject& object) {
  return std::ranges::any_of(object.exported_symbols(), [&](const LoadedObject::Symbol& symbol) {
    return std::string_view(object.name_of(symbol)) == kOnlyInMpi;
  });
}

bool is_a_shim(const LoadedObject& object) { return object.soname().starts_with("liblatecomer-"); }

LoadedObject shim_library() {
  return LoadedObject::holding(reinterpret_cast<void*>(&shim_library)).value();
}

LoadedObject mpi_library_in(void* handle) {
  return LoadedObject::holding(::dlsym(handle, kOnlyInMpi)).value();
}

void require_our_mpi() {
  launcher();
  const LoadedObject shim = shim_library();
  const std::string_view brought = mpi_library_in(handle_of(shim.path())).path();
  const bool brought_serves = brought == mpi_library_in(RTLD_DEFAULT).path();
  // The standard interface may be a layer over another.
  const std::optional<MpiKind> beneath = native_mpi_kind_of(handle_of(shim.path()));
  for (const std::string& path : LoadedObject::paths_of(defines_mpi)) {
    const auto kind = mpi_kind_of(handle_of(path.c_str()));
    if (kind == kOurKind && brought_serves && path != brought) {
      refuse(
          fmt::format("this program's MPI is {}, but the shim has put {} in its place. Build the "
                      "shim against the program's MPI",
                      path, brought));
    }
    if (!kind || kind == kOurKind || kind == beneath) continue;
    refuse(fmt::format("this program's MPI needs liblatecomer-{}.so instead of {}",
                       kShimNames[static_cast<size_t>(*kind)], shim.path()));
  }
}

void require_job_of_one() {
  const bool speaks_pmi = native_mpi_kind_of(handle_of(shim_library().path())) != MpiKind::kOpenMpi;
  const std::optional<std::string> objection = launcher().objection(speaks_pmi);
  if (!objection) return;
  refuse(
      fmt::format("{}, but its MPI, {}, has made it a job of one rank. The launcher, the program "
                  "and the shim must be of the same MPI. To run each process alone, start it with "
                  "`latecomer run -n 1`",
                  *objection, mpi_library_in(RTLD_DEFAULT).path()));
}

}  // namespace lc::mpi
