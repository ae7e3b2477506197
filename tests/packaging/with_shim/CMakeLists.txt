# Somebody else's MPI programs, which link the shim in the least helpful ways.
cmake_minimum_required(VERSION 3.16)
project(WithShim C Fortran)

find_package(MPI REQUIRED)
find_package(Latecomer 0.1 REQUIRED)
add_link_options(LINKER:--as-needed)

add_executable(in_c sum.c)
target_link_libraries(in_c PRIVATE MPI::MPI_C latecomer::${SHIM})

add_executable(in_fortran sum.F90)
target_compile_definitions(in_fortran PRIVATE USE_F08)
target_link_libraries(in_fortran PRIVATE latecomer::${SHIM} MPI::MPI_Fortran)

# Even `main` is in the library, so the program calls no MPI.
add_library(solver SHARED sum.c)
target_link_libraries(solver PRIVATE MPI::MPI_C)
file(WRITE ${PROJECT_BINARY_DIR}/nothing.c "")
add_executable(in_a_library ${PROJECT_BINARY_DIR}/nothing.c)
target_link_libraries(in_a_library PRIVATE solver latecomer::${SHIM})
