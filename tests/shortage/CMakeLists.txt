if(LATECOMER_SANITIZE MATCHES thread)
  return()
endif()

add_executable(starved_rank collectives.cpp referee.cpp shortage.cpp starved_rank.cpp)
set_target_properties(starved_rank PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(starved_rank PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(starved_rank PRIVATE latecomer lc_base ${CMAKE_DL_LIBS})
