# build/python/latecomer: links to the sources and to the library, for PYTHONPATH.
set(package ${CMAKE_CURRENT_BINARY_DIR}/latecomer)
file(GLOB sources CONFIGURE_DEPENDS latecomer/*.py latecomer/py.typed)
file(GLOB torch_sources CONFIGURE_DEPENDS latecomer/torch/*.py)
file(GLOB native_sources CONFIGURE_DEPENDS latecomer/torch/native/*pp)
set(headers ${PROJECT_SOURCE_DIR}/include/latecomer/latecomer.h
            ${PROJECT_SOURCE_DIR}/include/latecomer/extension.h)
file(MAKE_DIRECTORY ${package}/torch/native/latecomer)
foreach(source ${sources} ${torch_sources} ${native_sources})
  file(RELATIVE_PATH name ${CMAKE_CURRENT_SOURCE_DIR}/latecomer ${source})
  file(CREATE_LINK ${source} ${package}/${name} SYMBOLIC)
endforeach()
foreach(header ${headers})
  cmake_path(GET header FILENAME name)
  file(CREATE_LINK ${header} ${package}/torch/native/latecomer/${name} SYMBOLIC)
endforeach()
file(CREATE_LINK ../../lib/liblatecomer.so ${package}/liblatecomer.so SYMBOLIC)
file(WRITE ${package}/version.txt ${PROJECT_VERSION})

# A compiler from conda-forge cannot use Debian's headers, though pkg-config knows them.
find_package(PkgConfig REQUIRED)
pkg_check_modules(PYTHON_HEADERS QUIET python3>=3.11)
if(PYTHON_HEADERS_FOUND)
  include(CheckIncludeFileCXX)
  set(CMAKE_REQUIRED_INCLUDES ${PYTHON_HEADERS_INCLUDE_DIRS})
  check_include_file_cxx(Python.h LC_HAS_PYTHON_H)
endif()
# The module finds the library by its name, since the package has loaded that by then.
if(LC_HAS_PYTHON_H)
  add_library(python_quick MODULE quick.cpp)
  target_link_libraries(python_quick PRIVATE latecomer)
  target_include_directories(python_quick SYSTEM PRIVATE ${PYTHON_HEADERS_INCLUDE_DIRS})
  target_compile_options(python_quick PRIVATE -fno-exceptions)
  set_target_properties(python_quick PROPERTIES PREFIX "" OUTPUT_NAME _quick.abi3 SKIP_BUILD_RPATH ON
                        LIBRARY_OUTPUT_DIRECTORY ${package})
else()
  lc_left_out("Python's quick calls" "pkg-config knows no usable headers of python3, from 3.11 on")
endif()

# The PyTorch back end, for the tests. Elsewhere its first import compiles it.
lc_find_prefix(pytorch pytorch)
if(pytorch AND BUILD_TESTING AND NOT (LATECOMER_SANITIZE OR LATECOMER_PAUSES))
  add_custom_command(OUTPUT ${package}/torch/_backend.so
                     COMMAND ${CMAKE_COMMAND} -E env "CXX=${CMAKE_CXX_COMPILER_LAUNCHER} ${CMAKE_CXX_COMPILER}"
                             "CXXFLAGS=-Wall -Wextra -Wno-missing-field-initializers $<$<BOOL:${LATECOMER_WERROR}>:-Werror>"
                             ${pytorch}/bin/python -B -m latecomer.build_torch
                     DEPENDS ${native_sources} ${headers} latecomer/build_torch.py
                             ${pytorch}/.environment.yml
                     VERBATIM)
  add_custom_target(torch_backend ALL DEPENDS ${package}/torch/_backend.so)
  add_dependencies(torch_backend latecomer)
  if(TARGET python_quick)
    add_dependencies(torch_backend python_quick)  # Its build imports the package.
  endif()
endif()

# The package suits any version of Python, so by default it is installed for none in particular.
set(LATECOMER_PYTHON_DIR lib/python3/dist-packages CACHE STRING
    "Where to install the Python package, relative to the prefix")
cmake_path(ABSOLUTE_PATH LATECOMER_PYTHON_DIR BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX} OUTPUT_VARIABLE site)
file(RELATIVE_PATH library ${site}/latecomer
     ${CMAKE_INSTALL_FULL_LIBDIR}/liblatecomer.so.${PROJECT_VERSION_MAJOR})
set(installed_link ${PROJECT_BINARY_DIR}/packaging/liblatecomer.so)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/packaging)
file(CREATE_LINK ${library} ${installed_link} SYMBOLIC)
install(FILES ${sources} ${package}/version.txt ${installed_link}
        DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer)
if(TARGET python_quick)
  install(TARGETS python_quick DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer)
endif()
install(FILES ${torch_sources} DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer/torch)
install(FILES ${native_sources} DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer/torch/native)
install(FILES ${headers} DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer/torch/native/latecomer)
