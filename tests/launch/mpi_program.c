/* A plain MPI program: `mpi_program [abort | crash | latecomer LIBRARY]`. Checks a sum, prints its
 * view of the job, and then ends as told. */

#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kCount = 1 << 16, kAbortCode = 7 };

/* Loaded here so that the program is otherwise untouched by Latecomer. */
static int join_and_leave(const char* path) {
  void* library = dlopen(path, RTLD_NOW);
  int (*init)(const void*, void**) = dlsym(library, "lc_init");
  int (*leave)(void*) = dlsym(library, "lc_comm_free");
  void* world;
  return init(NULL, &world) == 0 && leave(world) == 0;
}

int main(int argc, char** argv) {
  static int values[kCount];
  int rank, size, local_size;
  MPI_Comm node;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &local_size);

  for (int i = 0; i < kCount; ++i) values[i] = i + rank;
  MPI_Allreduce(MPI_IN_PLACE, values, kCount, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  for (int i = 0; i < kCount; ++i) {
    if (values[i] != i * size + size * (size - 1) / 2) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  printf("rank %d/%d beside %d\n", rank, size, local_size);
  fflush(stdout);

  MPI_Barrier(MPI_COMM_WORLD);
  if (argc == 3 && !join_and_leave(argv[2])) return 1;
  if (argc == 2) {
    /* The others make no MPI call, so only the launcher can end them. */
    if (rank != size - 1) pause();
    if (strcmp(argv[1], "abort") == 0) MPI_Abort(MPI_COMM_WORLD, kAbortCode);
    raise(SIGKILL);
  }
  MPI_Finalize();
  return 0;
}
