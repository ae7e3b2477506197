/* A job in which one rank stops while the others are blocked in MPI's own calls, for
 * whole_step_test.py. Usage: blocked fatal|return CALL VICTIM... The victims print their pids and
 * the time, and stop. */
#define _POSIX_C_SOURCE 200809L
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double now_s(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + 1e-9 * now.tv_nsec;
}

static int block_on(int victim, const char* call) {
  const MPI_Comm world = MPI_COMM_WORLD;
  int in = 0, out = 0, done = 0, code = MPI_SUCCESS;
  MPI_Message message;
  MPI_Status status;
  if (!strcmp(call, "recv")) return MPI_Recv(&in, 1, MPI_INT, victim, 0, world, &status);
  if (!strcmp(call, "ssend")) return MPI_Ssend(&out, 1, MPI_INT, victim, 0, world);
  if (!strcmp(call, "probe")) return MPI_Probe(victim, 0, world, &status);
  if (!strcmp(call, "mprobe")) return MPI_Mprobe(victim, 0, world, &message, &status);
  if (!strcmp(call, "sendrecv"))
    return MPI_Sendrecv(&out, 1, MPI_INT, victim, 0, &in, 1, MPI_INT, victim, 0, world, &status);
  if (!strcmp(call, "scatter"))
    return MPI_Scatter(NULL, 1, MPI_INT, &in, 1, MPI_INT, victim, world);
  if (!strcmp(call, "finalize")) return MPI_Finalize();

  static int late;
  MPI_Request request;
  MPI_Irecv(&late, 1, MPI_INT, victim, 0, world, &request);
  if (!strcmp(call, "wait")) return MPI_Wait(&request, &status);
  if (!strcmp(call, "waitall")) return MPI_Waitall(1, &request, &status);
  if (!strcmp(call, "waitany")) return MPI_Waitany(1, &request, &out, &status);
  if (!strcmp(call, "waitsome")) return MPI_Waitsome(1, &request, &done, &out, &status);
  while (code == MPI_SUCCESS && !done) code = MPI_Test(&request, &done, &status);
  return code;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!strcmp(argv[1], "return")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  /* CALL is a list, of which each rank takes one. */
  const char* call = strtok(argv[2], ",");
  for (int i = 0; i < rank; ++i) {
    const char* next = strtok(NULL, ",");
    if (next) call = next;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 3; i < argc; ++i) {
    if (rank != atoi(argv[i])) continue;
    printf("stopping %d %f\n", getpid(), now_s());
    fflush(stdout);
    raise(SIGSTOP);
  }
  char text[MPI_MAX_ERROR_STRING];
  int length;
  MPI_Error_string(block_on(atoi(argv[3]), call), text, &length);
  printf("returned %d %f %s\n", rank, now_s(), text);
  fflush(stdout);
  pause();
}
