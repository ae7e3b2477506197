/* Prints the size of its job. With an argument it asks a session, and never calls MPI_Init. */

#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int size;
#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
  if (argc > 1) {
    MPI_Session session;
    MPI_Group world;
    if (MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session) != MPI_SUCCESS) return 1;
    MPI_Group_from_session_pset(session, "mpi://WORLD", &world);
    MPI_Group_size(world, &size);
    printf("size %d\n", size);
    MPI_Group_free(&world);
    return MPI_Session_finalize(&session);
  }
#endif
  MPI_Init(&argc, &argv);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("size %d\n", size);
  return MPI_Finalize();
}
