#pragma once

// Tells an MPI's binary interface by its symbols. `library` is a handle for dlsym.

#include <dlfcn.h>

#include <cstdint>
#include <optional>

namespace lc {

enum class MpiKind : uint8_t {
  kOpenMpi,
  kMpich,  // Also Intel MPI, Cray MPICH and MVAPICH.
  kAbi,    // The standard one of MPI 5.
};

// Of the library itself, or of one beneath it.
inline std::optional<MpiKind> native_mpi_kind_of(void* library) {
  if (::dlsym(library, "ompi_mpi_comm_world") != nullptr) return MpiKind::kOpenMpi;
  if (::dlsym(library, "MPIR_Dup_fn") != nullptr) return MpiKind::kMpich;
  return std::nullopt;
}

// Every library of MPI 5 has the call, but only one with the standard interface has a version.
inline std::optional<MpiKind> mpi_kind_of(void* library) {
  int major = -1;
  int minor = -1;
  if (void* get_version = ::dlsym(library, "PMPI_Abi_get_version"))
    reinterpret_cast<int (*)(int*, int*)>(get_version)(&major, &minor);
  return major > 0 ? MpiKind::kAbi : native_mpi_kind_of(library);
}

}  // namespace lc
