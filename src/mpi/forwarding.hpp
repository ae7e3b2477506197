#pragma once

// For calls that the shim only wraps: their parameters are taken from MPI's own declarations.

#include <tuple>

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

template <typename... Parameters>
std::tuple<Parameters...> parameters_of(int (*function)(Parameters...));

template <auto* Function, size_t Index>
using Parameter = std::tuple_element_t<Index, decltype(parameters_of(Function))>;

}  // namespace lc::mpi

// Begins the definition of a call with `count` parameters, which are named a0, a1 and so on.
#define LC_WRAP(Name, count) LC_INTERPOSE(Name, LC_PARAMETERS_##count(Name))
// Passes them to the real MPI.
#define LC_FORWARD(Name, count) LC_REAL(Name)(LC_ARGUMENTS_##count)

#define LC_PARAMETERS_1(Name) lc::mpi::Parameter<&PMPI_##Name, 0> a0
#define LC_PARAMETERS_2(Name) LC_PARAMETERS_1(Name), lc::mpi::Parameter<&PMPI_##Name, 1> a1
#define LC_PARAMETERS_3(Name) LC_PARAMETERS_2(Name), lc::mpi::Parameter<&PMPI_##Name, 2> a2
#define LC_PARAMETERS_4(Name) LC_PARAMETERS_3(Name), lc::mpi::Parameter<&PMPI_##Name, 3> a3
#define LC_PARAMETERS_5(Name) LC_PARAMETERS_4(Name), lc::mpi::Parameter<&PMPI_##Name, 4> a4
#define LC_PARAMETERS_6(Name) LC_PARAMETERS_5(Name), lc::mpi::Parameter<&PMPI_##Name, 5> a5
#define LC_PARAMETERS_7(Name) LC_PARAMETERS_6(Name), lc::mpi::Parameter<&PMPI_##Name, 6> a6
#define LC_PARAMETERS_8(Name) LC_PARAMETERS_7(Name), lc::mpi::Parameter<&PMPI_##Name, 7> a7
#define LC_PARAMETERS_9(Name) LC_PARAMETERS_8(Name), lc::mpi::Parameter<&PMPI_##Name, 8> a8
#define LC_PARAMETERS_10(Name) LC_PARAMETERS_9(Name), lc::mpi::Parameter<&PMPI_##Name, 9> a9
#define LC_PARAMETERS_11(Name) LC_PARAMETERS_10(Name), lc::mpi::Parameter<&PMPI_##Name, 10> a10
#define LC_PARAMETERS_12(Name) LC_PARAMETERS_11(Name), lc::mpi::Parameter<&PMPI_##Name, 11> a11
#define LC_PARAMETERS_13(Name) LC_PARAMETERS_12(Name), lc::mpi::Parameter<&PMPI_##Name, 12> a12

#define LC_ARGUMENTS_1 a0
#define LC_ARGUMENTS_2 LC_ARGUMENTS_1, a1
#define LC_ARGUMENTS_3 LC_ARGUMENTS_2, a2
#define LC_ARGUMENTS_4 LC_ARGUMENTS_3, a3
#define LC_ARGUMENTS_5 LC_ARGUMENTS_4, a4
#define LC_ARGUMENTS_6 LC_ARGUMENTS_5, a5
#define LC_ARGUMENTS_7 LC_ARGUMENTS_6, a6
#define LC_ARGUMENTS_8 LC_ARGUMENTS_7, a7
#define LC_ARGUMENTS_9 LC_ARGUMENTS_8, a8
#define LC_ARGUMENTS_10 LC_ARGUMENTS_9, a9
#define LC_ARGUMENTS_11 LC_ARGUMENTS_10, a10
#define LC_ARGUMENTS_12 LC_ARGUMENTS_11, a11
#define LC_ARGUMENTS_13 LC_ARGUMENTS_12, a12
