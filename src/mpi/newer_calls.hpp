#pragma once

// A shim may run under a newer MPI than it was built with. So it defines some calls whether or not
// its mpi.h declares them: by their symbols alone, which cannot clash with a declaration.
// Those that the real MPI lacks are hidden as the shim is loaded (redirection.cpp).

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// The real MPI's PMPI_name, or the PMPIX_name that it was before the standard had it, or null.
void* find_newer(const char* name);
// Raises the error that the real MPI has no such call.
int raise_lack_of(const char* name);

}  // namespace lc::mpi

// As LC_REAL. Nothing is converted, so the arguments must have the parameters' types.
#define LC_REAL_NEWER(Name)                                                            \
  [](auto... arguments) {                                                              \
    static auto* const function =                                                      \
        reinterpret_cast<int (*)(decltype(arguments)...)>(lc::mpi::find_newer(#Name)); \
    return function ? function(arguments...) : lc::mpi::raise_lack_of(#Name);          \
  }

// Makes prefix_Name another name of a function that LC_INTERPOSE_NEWER defines.
#define LC_NEWER_ALIAS(prefix, Name, ...)                                                        \
  extern "C" [[gnu::visibility("default"), gnu::alias("PMPI_" #Name)]] int lc_##prefix##_##Name( \
      __VA_ARGS__) __asm__(#prefix "_" #Name);

// As LC_INTERPOSE.
#define LC_INTERPOSE_NEWER(Name, ...)                                                        \
  LC_NEWER_ALIAS(MPI, Name, __VA_ARGS__)                                                     \
  extern "C"                                                                                 \
      [[gnu::visibility("default")]] int lc_PMPI_##Name(__VA_ARGS__) __asm__("PMPI_" #Name); \
  int lc_PMPI_##Name(__VA_ARGS__)

// For a call that some MPI has by an MPIX_ name, as Open MPI 4 has the persistent collectives.
#define LC_INTERPOSE_EXTENSION(Name, ...)  \
  LC_NEWER_ALIAS(MPIX, Name, __VA_ARGS__)  \
  LC_NEWER_ALIAS(PMPIX, Name, __VA_ARGS__) \
  LC_INTERPOSE_NEWER(Name, __VA_ARGS__)
