# What `cmake --install` installs. Everything finds the rest by relative paths, so a prefix can move.
include(CMakePackageConfigHelpers)

set(libraries latecomer)
foreach(mpi openmpi mpich abi)
  if(TARGET latecomer-${mpi})
    list(APPEND libraries latecomer-${mpi})
    set_target_properties(latecomer-${mpi} PROPERTIES EXPORT_NAME ${mpi})
    # Before MPI, whatever the order of a program's libraries, and even if the program itself calls
    # nothing that the shim defines.
    target_link_options(latecomer-${mpi} INTERFACE
      "$<INSTALL_INTERFACE:LINKER:--push-state,--no-as-needed,$<TARGET_FILE:latecomer::${mpi}>,--pop-state>")
  endif()
endforeach()
# The line tables are most of each file, and compress to a quarter.
set_property(TARGET ${libraries} APPEND PROPERTY LINK_OPTIONS -gz)
set_property(TARGET ${libraries} APPEND PROPERTY INSTALL_RPATH $ORIGIN)
# A site's MPI or Highway may be somewhere that the loader does not look.
set_property(TARGET ${libraries} PROPERTY INSTALL_RPATH_USE_LINK_PATH ON)
# To rewrite a RUNPATH on installing, CMake would pad the built one with empty entries, which the
# loader takes for the current folder.
set_property(TARGET ${libraries} PROPERTY BUILD_WITH_INSTALL_RPATH ON)

install(TARGETS ${libraries} EXPORT latecomer INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ../include/latecomer TYPE INCLUDE)
set(manual_dir ${CMAKE_INSTALL_DATADIR}/doc/latecomer)
install(FILES ../CHANGELOG.md ../LICENSE ../README.md ../SECURITY.md DESTINATION ${manual_dir})
install(DIRECTORY ../docs ../examples DESTINATION ${manual_dir} PATTERN __pycache__ EXCLUDE)
install(FILES ../tests/open-bugs.md DESTINATION ${manual_dir}/tests)
install(CODE "set(manual_dir [[${manual_dir}]])")
install(SCRIPT unlink-sources.cmake)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/latecomer)
install(EXPORT latecomer NAMESPACE latecomer:: FILE latecomer-targets.cmake DESTINATION ${package_dir})
write_basic_package_version_file(latecomer-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES latecomer-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/latecomer-config-version.cmake
        DESTINATION ${package_dir})

file(RELATIVE_PATH pc_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(latecomer.pc.in latecomer.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/latecomer.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(LATECOMER_BUILD_TOOLS)
  file(RELATIVE_PATH bin_to_lib ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
  # The first is for the prefix, and the second for the build folder.
  set(beside_program $ORIGIN/${bin_to_lib} $ORIGIN/../lib)
  list(REMOVE_DUPLICATES beside_program)
  set_property(TARGET latecomer_cli APPEND PROPERTY INSTALL_RPATH ${beside_program})
  set_property(TARGET latecomer_cli latecomer-pmi PROPERTY BUILD_WITH_INSTALL_RPATH ON)
  set_property(TARGET latecomer_cli latecomer-pmi APPEND PROPERTY LINK_OPTIONS -gz)
  set_property(TARGET latecomer_cli PROPERTY INSTALL_RPATH_USE_LINK_PATH ON)
  install(TARGETS latecomer_cli latecomer-pmi latecomer-srun LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR})
  install(FILES ../tools/launch/latecomer-openmpi.conf DESTINATION ${CMAKE_INSTALL_LIBDIR})
  install(DIRECTORY ../machines ../workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/latecomer)
  install(FILES completion.bash RENAME latecomer
          DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
endif()

# `make package`: an archive of all that, for machines with the same system and MPI, and one of the sources.
set(CPACK_GENERATOR TGZ)
set(CPACK_PACKAGE_NAME latecomer)
set(CPACK_SYSTEM_NAME ${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_SOURCE_GENERATOR TGZ)
set(CPACK_SOURCE_PACKAGE_FILE_NAME latecomer-${PROJECT_VERSION})
set(CPACK_SOURCE_IGNORE_FILES "^${PROJECT_SOURCE_DIR}/(build[^/]*|[.]git|[.][a-z_]*cache)(/|$)" /__pycache__/)
set(CPACK_VERBATIM_VARIABLES ON)
include(CPack)
