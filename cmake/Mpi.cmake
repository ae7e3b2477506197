# Finds each kind of MPI by its compiler wrapper, and defines mpi::openmpi, mpi::mpich or mpi::abi for
# it. The last is any MPI with the standard binary interface. CMake's FindMPI finds only one MPI.

include(CheckSymbolExists)

# The plain mpicc is the one that a module or an environment has chosen, so it goes first.
set(LATECOMER_MPICC "mpicc;mpicc.openmpi;mpicc.mpich;mpicc_abi" CACHE STRING
    "MPI's compiler wrappers, as names or paths. The first of each kind gets a shim")

# lc_kind_of_mpi(VARIABLE FLAG...): that of the mpi.h which those flags find, or nothing.
function(lc_kind_of_mpi variable)
  list(JOIN ARGN " " CMAKE_REQUIRED_FLAGS)
  set(CMAKE_REQUIRED_QUIET ON)
  string(MD5 key "${ARGN}")
  set(kinds abi openmpi mpich)
  set(macros MPI_ABI_VERSION OPEN_MPI MPICH_VERSION)
  foreach(kind macro IN ZIP_LISTS kinds macros)
    check_symbol_exists(${macro} mpi.h ${macro}_${key})
    if(${macro}_${key})
      set(${variable} ${kind} PARENT_SCOPE)
      return()
    endif()
  endforeach()
  set(${variable} "" PARENT_SCOPE)
endfunction()

# lc_values_of(VARIABLE OPTION WORD...): what follows OPTION in each word that begins with it.
function(lc_values_of variable option)
  list(FILTER ARGN INCLUDE REGEX ^${option})
  list(TRANSFORM ARGN REPLACE "^${option}(.*)" "\\1")
  set(${variable} ${ARGN} PARENT_SCOPE)
endfunction()

# The wrapper only tells its flags. The project's own compiler does the compiling.
function(lc_add_mpi wrapper)
  execute_process(COMMAND ${wrapper} -show OUTPUT_VARIABLE line RESULT_VARIABLE failed ERROR_QUIET)
  if(failed)
    if(IS_ABSOLUTE ${wrapper})
      message(FATAL_ERROR "LATECOMER_MPICC has ${wrapper}, but `${wrapper} -show` fails: ${failed}")
    endif()
    return()
  endif()
  separate_arguments(words UNIX_COMMAND "${line}")
  lc_values_of(definitions -D ${words})
  lc_values_of(includes -I ${words})
  lc_values_of(folders -L ${words})
  lc_values_of(names -l ${words})
  list(FILTER words INCLUDE REGEX "^-[DI]")
  lc_kind_of_mpi(kind ${words})
  if(NOT kind)
    lc_left_out("A shim for ${wrapper}" "its MPI is not compatible with Open MPI, MPICH or MPI 5")
    return()
  elseif(TARGET mpi::${kind})
    return()
  endif()

  message(STATUS "Found MPI (${kind}): ${wrapper}")
  add_library(mpi::${kind} INTERFACE IMPORTED GLOBAL)
  target_compile_definitions(mpi::${kind} INTERFACE ${definitions})
  target_include_directories(mpi::${kind} INTERFACE ${includes})
  # By their paths: a folder on the link line would also offer its other libraries.
  foreach(name ${names})
    unset(library)
    find_library(library ${name} HINTS ${folders} NO_CMAKE_PATH NO_CMAKE_ENVIRONMENT_PATH NO_CACHE)
    if(NOT library)
      set(library ${name}) # Such as rt, which the compiler knows where to find.
    endif()
    target_link_libraries(mpi::${kind} INTERFACE ${library})
  endforeach()
  # MPI's own dependencies are for the loader to find.
  target_link_options(mpi::${kind} INTERFACE LINKER:--allow-shlib-undefined)
endfunction()

foreach(wrapper ${LATECOMER_MPICC})
  lc_add_mpi(${wrapper})
endforeach()

# Debian has no MPI with the standard interface, so its shim is tested with the current MPICH.
if(BUILD_TESTING AND NOT LATECOMER_SANITIZE)
  lc_find_prefix(current_mpich mpich)
  if(current_mpich)
    lc_add_mpi(${current_mpich}/bin/mpicc_abi)
  endif()
endif()
