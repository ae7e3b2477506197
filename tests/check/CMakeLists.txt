# What `make check` builds, and the short runs that it plays in place of the long ones. scripts/check
# chooses its other tests.

add_custom_target(check_programs)
add_dependencies(check_programs latecomer_cli fault_sim)
get_directory_property(folders DIRECTORY .. SUBDIRECTORIES)
list(FILTER folders INCLUDE REGEX "/(base|engine|net|protocol|runtime|script|sealing|sum)$")
foreach(folder ${folders})
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  add_dependencies(check_programs ${targets})
endforeach()

# Other runs of CTest leave these out, since they play the same seeds and more.
function(short_run name)
  add_test(NAME check.${name} CONFIGURATIONS check COMMAND ${ARGN})
  set_tests_properties(check.${name} PROPERTIES LABELS check)
endfunction()

if(LATECOMER_PAUSES)
  short_run(pauses pause_test --seeds 6 --jobs 6)
  short_run(pauses_with_slots pause_test --slots --first 192 --seeds 6 --jobs 6)
  return()
endif()

short_run(seeds fault_sim --threads 1 --seeds 2000)
foreach(mode local straggler shares claims long butterfly stalls paused-again)
  short_run(${mode} fault_sim --threads 1 --seeds 500 --${mode})
endforeach()
foreach(mode straggler shares claims)
  short_run(doubles_${mode} fault_sim --threads 1 --seeds 200 --doubles --${mode})
endforeach()
