lc_test(bench SOURCES comparison_test.cpp fixed_work_test.cpp player_test.cpp LINKS lc_bench lc_test_support)
lc_program_tests(bench commands_test.py Bench ShapedLinks)
# A link is timed only while it is busy, which is seldom if the ranks lack cores.
set_tests_properties(bench.ShapedLinks PROPERTIES LABELS "bench;lane" RUN_SERIAL ON)

# The peers' libraries would not pass the sanitizers, and the demo would take minutes under them.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(bench commands_test.py Demo Peers CurrentPeers)
  lc_program_tests(bench machines_test.py Bookkeeping Rehearsal)
endif()
