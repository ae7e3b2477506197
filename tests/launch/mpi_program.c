/* A plain MPI program: `mpi_program [abort | crash | windows | WAY LIBRARY]`. Checks a sum, prints
 * its view of the job, and then ends as told. WAY is how it uses Latecomer: `latecomer` after
 * MPI_Init, `first` before it, `exit` before its last rank gives up, or `late` with MPI_Finalize in
 * an exit handler. */

#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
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

/* Prints the files that lie behind both kinds of window. */
static void show_windows(void) {
  char* memory;
  MPI_Win shared, plain;
  MPI_Win_allocate_shared(4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &shared);
  MPI_Win_allocate(4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &plain);
  char line[4096];
  FILE* maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof line, maps)) {
    if (strstr(line, " rw-s ") && strstr(line, "/osc_")) printf("file %s", strchr(line, '/'));
  }
  fclose(maps);
  MPI_Win_free(&shared);
  MPI_Win_free(&plain);
}

static void finalize(void) { MPI_Finalize(); }

int main(int argc, char** argv) {
  static int values[kCount];
  int rank, size, local_size;
  MPI_Comm node;
  const char* way = argc > 1 ? argv[1] : "";
  if (strcmp(way, "first") == 0) {
    if (!join_and_leave(argv[2])) return 1;
    fputs("joined\n", stderr);
  }
  MPI_Init(&argc, &argv);
  if (strcmp(way, "late") == 0) atexit(finalize);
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
  if (argc == 3 && strcmp(way, "first") != 0 && !join_and_leave(argv[2])) return 1;
  if (strcmp(way, "late") == 0) return 0;
  if (strcmp(way, "exit") == 0) {
    if (rank == size - 1) return 1;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (strcmp(way, "windows") == 0) {
    show_windows();
  } else if (argc == 2) {
    /* The others make no MPI call, so only the launcher can end them. */
    if (rank != size - 1) pause();
    if (strcmp(argv[1], "abort") == 0) MPI_Abort(MPI_COMM_WORLD, kAbortCode);
    raise(SIGKILL);
  }
  MPI_Finalize();
  return 0;
}
