#pragma once

// How the shim stands between a program and its MPI.
//
// Fortran bindings convert their arguments and then call the C library, some by a function's MPI_
// name and some by its PMPI_ name. So the shim defines both, and serves every binding without a
// line of Fortran. It finds the real function in MPI's own library.

#include <dlfcn.h>
#include <mpi.h>

#include "base/check.hpp"
#include "mpi/redirection.hpp"

namespace lc::mpi {

// Set on a thread of the shim's own, and during a call that MPI's progress may have led to.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local bool forbids_progress = false;

template <auto* Ours>
auto* next_definition(const char* name) {
  static auto* const next = reinterpret_cast<decltype(Ours)>(real_definition(name));
  LC_CHECK(next != nullptr);
  return next;
}

}  // namespace lc::mpi

// The real MPI's version of a function that the shim defines. Others can be called as PMPI_Name.
#define LC_REAL(Name) (lc::mpi::next_definition<&PMPI_##Name>("PMPI_" #Name))

// Takes a list of arguments out of its parentheses.
#define LC_LIST(...) __VA_ARGS__

// Begins the definition of MPI_Name and PMPI_Name.
#define LC_INTERPOSE(Name, ...)                                                              \
  extern "C"                                                                                 \
      [[gnu::visibility("default"), gnu::alias("PMPI_" #Name)]] int MPI_##Name(__VA_ARGS__); \
  extern "C" [[gnu::visibility("default")]] int PMPI_##Name(__VA_ARGS__)
