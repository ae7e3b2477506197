if(LATECOMER_SANITIZE MATCHES thread)
  return()
endif()

add_executable(starved_rank collectives.cpp referee.cpp shortage.cpp starved_rank.cpp)
set_target_properties(starved_rank PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(starved_rank PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(starved_rank PRIVATE latecomer lc_base ${CMAKE_DL_LIBS})

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
function(sweep_test name)
  add_test(NAME shortage.${name}
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/sweep.py ${PROJECT_BINARY_DIR} ${ARGN})
  set_tests_properties(shortage.${name} PROPERTIES LABELS shortage TIMEOUT 900 PROCESSORS 4)
endfunction()

if(LATECOMER_SANITIZE)
  # A job takes ten times as long.
  sweep_test(system_calls --roles leader --stories allgather --call "(?!malloc)" --extents lasting --jobs 6)
  sweep_test(allocations --roles leader --stories long --extents once --jobs 6)
else()
  sweep_test(every_site)
endif()
