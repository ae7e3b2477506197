# build/python/latecomer: links to the sources and to the library, for PYTHONPATH.
set(package ${CMAKE_CURRENT_BINARY_DIR}/latecomer)
file(GLOB sources CONFIGURE_DEPENDS latecomer/*.py latecomer/py.typed)
file(GLOB torch_sources CONFIGURE_DEPENDS latecomer/torch/*.py)
file(MAKE_DIRECTORY ${package}/torch)
foreach(source ${sources} ${torch_sources})
  file(RELATIVE_PATH name ${CMAKE_CURRENT_SOURCE_DIR}/latecomer ${source})
  file(CREATE_LINK ${source} ${package}/${name} SYMBOLIC)
endforeach()
file(CREATE_LINK ../../lib/liblatecomer.so ${package}/liblatecomer.so SYMBOLIC)

# The package suits any version of Python, so by default it is installed for none in particular.
set(LATECOMER_PYTHON_DIR lib/python3/dist-packages CACHE STRING
    "Where to install the Python package, relative to the prefix")
cmake_path(ABSOLUTE_PATH LATECOMER_PYTHON_DIR BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX} OUTPUT_VARIABLE site)
file(RELATIVE_PATH library ${site}/latecomer
     ${CMAKE_INSTALL_FULL_LIBDIR}/liblatecomer.so.${PROJECT_VERSION_MAJOR})
set(installed_link ${PROJECT_BINARY_DIR}/packaging/liblatecomer.so)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/packaging)
file(CREATE_LINK ${library} ${installed_link} SYMBOLIC)
install(FILES ${sources} ${installed_link} DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer)
install(FILES ${torch_sources} DESTINATION ${LATECOMER_PYTHON_DIR}/latecomer/torch)
