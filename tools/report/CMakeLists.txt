find_file(LATECOMER_CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js NO_DEFAULT_PATH
          DOC "Chart.js 3, minified, to embed in reports")
set(chart_js ${LATECOMER_CHART_JS})
if(NOT chart_js)
  lc_left_out("HTML reports" "install libjs-chart.js, or set LATECOMER_CHART_JS")
  set(chart_js /dev/null)
endif()

lc_component(report SOURCES digest.cpp page.cpp perfetto.cpp LINKS lc_record)
set(here ${CMAKE_CURRENT_SOURCE_DIR})
set_source_files_properties(page.cpp PROPERTIES
  COMPILE_DEFINITIONS "LATECOMER_CHART_JS=\"${chart_js}\";LATECOMER_PAGE_DIR=\"${here}\""
  OBJECT_DEPENDS "${chart_js};${here}/page.html;${here}/page.js")
