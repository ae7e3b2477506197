# The list with which configuring ends: each optional part that will not be built, and why.

function(lc_left_out part why)
  set_property(GLOBAL APPEND_STRING PROPERTY LC_LEFT_OUT "\n     ${part}: ${why}")
endfunction()

function(lc_print_left_out)
  get_property(lines GLOBAL PROPERTY LC_LEFT_OUT)
  if(NOT lines)
    set(lines " nothing")
  endif()
  message(STATUS "Left out:${lines}")
  file(WRITE ${PROJECT_BINARY_DIR}/left-out.txt "Left out:${lines}\n")
endfunction()
