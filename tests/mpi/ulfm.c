/* Programs that outlive ranks by ULFM. Usage: ulfm SCENARIO [VICTIM...]
 * Each survivor prints "finished on SIZE". A check that fails prints its line and exits with 1. */
#include <mpi.h>
/* After mpi.h. */
#include <mpi-ext.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define EXPECT(holds) \
  ((holds) ? (void)0 : (fprintf(stderr, "rank %d failed at line %d\n", me, __LINE__), _exit(1)))

enum { kLong = 100000, kStepsForALoss = 5 };
static const double kExactSum = 1 + 0x1p-52;

static int me;
static const char* scenario;
static int handled;
static double terms[kLong], sums[kLong];

static int is(const char* name) { return strcmp(scenario, name) == 0; }

static int size_of(MPI_Comm comm) {
  int size;
  MPI_Comm_size(comm, &size);
  return size;
}

/* Their sum is kExactSum only if nothing is rounded on the way. */
static void fill(MPI_Comm comm) {
  static const double values[] = {0x1p-53, 1, 0x1p-200};
  int rank;
  MPI_Comm_rank(comm, &rank);
  for (int i = 0; i < kLong; ++i) terms[i] = rank < 3 ? values[rank] : 0, sums[i] = 0;
}

static int checked(int code) {
  EXPECT(code == MPI_SUCCESS || code == MPIX_ERR_PROC_FAILED || code == MPIX_ERR_REVOKED);
  for (int i = 0; code == MPI_SUCCESS && i < kLong; ++i) EXPECT(sums[i] == kExactSum);
  return code;
}

static int blocking_sum(MPI_Comm comm) {
  fill(comm);
  return checked(MPI_Allreduce(terms, sums, kLong, MPI_DOUBLE, MPI_SUM, comm));
}

static int overlapped_step(MPI_Comm comm) {
  static double ghost;
  int rank, size = size_of(comm);
  MPI_Comm_rank(comm, &rank);
  MPI_Request requests[3] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Status statuses[3];
  fill(comm);
  int code = MPI_Irecv(&ghost, 1, MPI_DOUBLE, (rank + 1) % size, 0, comm, &requests[0]);
  if (!code)
    code = MPI_Isend(terms, 1, MPI_DOUBLE, (rank + size - 1) % size, 0, comm, &requests[1]);
  if (!code) code = MPI_Iallreduce(terms, sums, kLong, MPI_DOUBLE, MPI_SUM, comm, &requests[2]);
  if (!code) code = MPI_Waitall(3, requests, statuses);
  for (int i = 0; code == MPI_ERR_IN_STATUS && i < 3; ++i) {
    if (statuses[i].MPI_ERROR != MPI_SUCCESS && statuses[i].MPI_ERROR != MPI_ERR_PENDING)
      code = statuses[i].MPI_ERROR;
  }
  if (code != MPI_SUCCESS) MPIX_Comm_revoke(comm);
  for (int i = 0; i < 3; ++i) MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
  return checked(code);
}

static MPI_Comm repaired(MPI_Comm comm) {
  MPI_Comm smaller, copy;
  MPIX_Comm_revoke(comm);
  EXPECT(MPIX_Comm_shrink(comm, &smaller) == MPI_SUCCESS);
  if (comm != MPI_COMM_WORLD) MPI_Comm_free(&comm);
  if (!is("carried")) return smaller;
  /* No blocking collective sets this one up. */
  EXPECT(MPI_Comm_dup(smaller, &copy) == MPI_SUCCESS);
  return copy;
}

static void be_lost(void) {
  if (!is("paused")) raise(SIGKILL);
  char command[64];
  snprintf(command, sizeof command, "(sleep 3; kill -CONT %d) >/dev/null 2>&1 &", getpid());
  EXPECT(system(command) == 0);
  raise(SIGSTOP);
}

/* Ranks agree on each step, and so lose the next victim only after the repair. */
static MPI_Comm outlive(int victims, char** victim) {
  MPI_Comm comm = MPI_COMM_WORLD;
  int repairs = 0;
  for (int step = 0; step < (victims + 1) * kStepsForALoss;) {
    const int is_due = repairs < victims && step == (repairs + 1) * kStepsForALoss;
    if (is_due && me == atoi(victim[repairs])) be_lost();
    const double began = MPI_Wtime();
    int good =
        (is("overlapped") || is("carried") ? overlapped_step : blocking_sum)(comm) == MPI_SUCCESS;
    if (!good) printf("error after %.3f s\n", MPI_Wtime() - began);
    if (!good) MPIX_Comm_revoke(comm);
    if (MPIX_Comm_agree(comm, &good) == MPI_SUCCESS && good) {
      ++step;
    } else {
      EXPECT(++repairs <= victims);
      comm = repaired(comm);
    }
  }
  EXPECT(repairs == victims);
  return comm;
}

static void die(int signal) { raise(SIGKILL); }

/* The first ranks die after so many microseconds each, whatever they are doing. */
static MPI_Comm outlive_at_any_time(int victims, char** delay_us) {
  MPI_Comm comm = MPI_COMM_WORLD;
  const int survivors = size_of(comm) - victims;
  int good = 1;
  MPIX_Comm_agree(comm, &good);
  signal(SIGALRM, die);
  if (me < victims) ualarm(atoi(delay_us[me]), 0);
  for (int steps_since = 0; steps_since < kStepsForALoss;) {
    good = blocking_sum(comm) == MPI_SUCCESS && overlapped_step(comm) == MPI_SUCCESS;
    if (!good) MPIX_Comm_revoke(comm);
    if (MPIX_Comm_agree(comm, &good) != MPI_SUCCESS || !good)
      comm = repaired(comm);
    else if (size_of(comm) == survivors)
      ++steps_since;
  }
  return comm;
}

static void count_error(MPI_Comm* comm, int* code, ...) { ++handled; }

/* Nobody is lost, so only the revocation can end the others' sums. */
static MPI_Comm revoke_healthy(void) {
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(count_error, &handler);
  enum { kFirstSum, kLaterSum, kPersistentSum, kCases };
  for (int which = 0; which < kCases; ++which) {
    MPI_Comm comm;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_errhandler(comm, handler);
    if (which == kLaterSum) EXPECT(blocking_sum(comm) == MPI_SUCCESS);
    if (which == kPersistentSum)
      MPI_Allreduce_init(terms, sums, kLong, MPI_DOUBLE, MPI_SUM, comm, MPI_INFO_NULL, &request);
    MPI_Barrier(MPI_COMM_WORLD);
    handled = 0;
    if (me == 1) {
      usleep(100000);
      MPIX_Comm_revoke(comm);
    } else {
      int code = which == kPersistentSum ? MPI_Start(&request) : blocking_sum(comm);
      if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
      EXPECT(code == MPIX_ERR_REVOKED && handled == 1);
    }
    if (which == kPersistentSum) MPI_Request_free(&request);
    MPI_Comm_free(&comm);
    EXPECT(blocking_sum(MPI_COMM_WORLD) == MPI_SUCCESS);
  }
  return MPI_COMM_WORLD;
}

static jmp_buf repair;
static void jump(MPI_Comm* comm, int* code, ...) { longjmp(repair, 1); }

/* The handler leaves the wait for a carried sum. No blocking collective sets either copy up. */
static MPI_Comm jump_to_the_repair(void) {
  static MPI_Comm comm;
  static MPI_Request request;
  MPI_Comm survivors;
  MPI_Errhandler handler;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_create_errhandler(jump, &handler);
  MPI_Comm_set_errhandler(comm, handler);
  int good = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &good);
  if (me == 3) usleep(200000), raise(SIGKILL);
  if (setjmp(repair) == 0) {
    MPI_Iallreduce(terms, sums, 1, MPI_DOUBLE, MPI_SUM, comm, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT(0);
  }
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPIX_Comm_revoke(comm);
  MPIX_Comm_shrink(comm, &survivors);
  MPI_Comm_dup(survivors, &comm);
  EXPECT(overlapped_step(comm) == MPI_SUCCESS);
  return comm;
}

/* Calls that do not need the last rank must not hear of its death, however long they take. */
static MPI_Comm stand_by(void) {
  const int is_last = me == size_of(MPI_COMM_WORLD) - 1;
  MPI_Comm others;
  MPI_Comm_split(MPI_COMM_WORLD, is_last, 0, &others);
  int good = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &good);
  if (is_last) raise(SIGKILL);
  if (me == 0) sleep(2);
  if (me == 0) EXPECT(MPI_Send(NULL, 0, MPI_INT, 1, 0, others) == MPI_SUCCESS);
  if (me == 1) EXPECT(MPI_Recv(NULL, 0, MPI_INT, 0, 0, others, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  EXPECT(blocking_sum(others) == MPI_SUCCESS);
  EXPECT(blocking_sum(MPI_COMM_WORLD) == MPIX_ERR_PROC_FAILED);
  MPI_Group failed;
  int count;
  MPIX_Comm_get_failed(MPI_COMM_WORLD, &failed);
  MPI_Group_size(failed, &count);
  EXPECT(count == 1);
  return others;
}

static MPI_Comm miss_the_deadline(void) {
  MPI_Comm comm;
  double value = 1;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  if (me == 0) sleep(4);
  if (MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm)) puts("missed");
  int good = 1;
  MPIX_Comm_agree(comm, &good);
  return comm;
}

int main(int argc, char** argv) {
  if (strcmp(argv[1], "deadline") == 0) setenv("LATECOMER_DEADLINE", "2s", 1);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  scenario = argv[1];
  const MPI_Comm comm = is("revoked")      ? revoke_healthy()
                        : is("deadline")   ? miss_the_deadline()
                        : is("jumps")      ? jump_to_the_repair()
                        : is("any_time")   ? outlive_at_any_time(argc - 2, argv + 2)
                        : is("bystanders") ? stand_by()
                                           : outlive(argc - 2, argv + 2);
  const int size = size_of(comm);
  MPI_Finalize();
  printf("finished on %d\n", size);
  return 0;
}
