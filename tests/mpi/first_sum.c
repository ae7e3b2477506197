/* Meets the other ranks in the way that $MEET says, and prints how many a sum counts. It spawns its
 * arguments, if any. With -DLIBRARY it is a library, and with -DCALLER the program that reaches MPI
 * only through that. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int count_ranks(char** arguments);

#ifndef CALLER
static int meets_by(const char* way) { return getenv("MEET") && strcmp(getenv("MEET"), way) == 0; }

static void print_total(MPI_Comm comm) {
  double own[100] = {1}, all[100];
  MPI_Request request;
  if (meets_by("iallreduce")) {
    MPI_Iallreduce(own, all, 100, MPI_DOUBLE, MPI_SUM, comm, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    MPI_Allreduce(own, all, 100, MPI_DOUBLE, MPI_SUM, comm);
  }
  dprintf(1, "total %g\n", all[0]);
}

/* For three ranks in all, of which each sends to the next, or to all of the other group. */
static void print_what_the_neighbour_sends(MPI_Comm comm) {
  enum { kCount = 8 };
  double own[kCount] = {1}, theirs[3 * kCount];
  int rank, inter, sent[3] = {0}, received[3] = {0}, zeros[3] = {0};
  const int offsets[3] = {0, sizeof own, 2 * sizeof own};
  const MPI_Datatype types[3] = {MPI_DOUBLE, MPI_DOUBLE, MPI_DOUBLE};
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_test_inter(comm, &inter);
  sent[(rank + 1) % 3] = received[(rank + 2) % 3] = kCount;
  for (int other = 0; inter && other < 3; ++other) sent[other] = received[other] = kCount;
  MPI_Alltoallw(own, sent, zeros, types, theirs, received, offsets, types, comm);
  dprintf(1, "total %g\n", theirs[inter ? 0 : (rank + 2) % 3 * kCount]);
}

#ifdef STARTS_EARLY
__attribute__((constructor)) static void start(void) { MPI_Init(NULL, NULL); }
#define MPI_Init(...)
#endif

int count_ranks(char** arguments) {
  MPI_Comm comm = MPI_COMM_WORLD, parents;
#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
  if (meets_by("session")) {
    MPI_Session session;
    MPI_Group all;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    MPI_Group_from_session_pset(session, "mpi://WORLD", &all);
    MPI_Comm_create_from_group(all, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comm);
    print_total(comm);
    MPI_Comm_free(&comm);
    MPI_Group_free(&all);
    return MPI_Session_finalize(&session);
  }
#endif
  MPI_Init(NULL, NULL);
  MPI_Comm_get_parent(&parents);
  if (parents != MPI_COMM_NULL) {
    comm = parents;
  } else if (arguments[1]) {
    MPI_Comm_spawn(arguments[1], arguments + 2, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &comm,
                   MPI_ERRCODES_IGNORE);
  }
  if (meets_by("dup")) {
    MPI_Comm_dup(comm, &comm);
  } else if (meets_by("merge")) {
    MPI_Intercomm_merge(comm, 0, &comm);
  } else if (meets_by("alltoallw")) {
    print_what_the_neighbour_sends(comm);
  } else if (meets_by("any_message")) {
    MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, MPI_STATUS_IGNORE);
    dprintf(1, "total of a message that the program never sent\n");
  }
  print_total(comm);
  if (comm != MPI_COMM_WORLD) MPI_Comm_disconnect(&comm);
  if (getenv("SKIP_EXIT_HANDLERS")) _Exit(MPI_Finalize());
  return MPI_Finalize();
}
#endif

#ifndef LIBRARY
int main(int count, char** arguments) { return count > 0 ? count_ranks(arguments) : 1; }
#endif
