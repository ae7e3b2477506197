// Usage: PROGRAM [GTEST OPTIONS] single|multiple|unasked|sessions

#include "mpi/sums.hpp"

using lc::test::everyone;

#ifdef HAS_SESSIONS
static int run_in_a_session() {
  MPI_Session session = MPI_SESSION_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "sums", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &everyone);
  MPI_Group_free(&group);
  const int code = RUN_ALL_TESTS();
  MPI_Comm_free(&everyone);
  MPI_Session_finalize(&session);
  return code;
}
#endif

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  const std::string_view mode = argv[argc - 1];
#ifdef HAS_SESSIONS
  if (mode == "sessions") return run_in_a_session();
#endif
  int provided = 0;
  const int level = mode == "multiple" ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  mode == "unasked" ? MPI_Init(&argc, &argv) : MPI_Init_thread(&argc, &argv, level, &provided);
  everyone = MPI_COMM_WORLD;
  const int code = RUN_ALL_TESTS();
  MPI_Finalize();
  return code;
}
