/* A job in which one rank stops while the others are blocked in MPI's own calls, for
 * whole_step_test.py. Usage: blocked fatal|return CALL VICTIM... The victims print their pids and
 * the time, and stop. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#if MPI_VERSION < 4
#include <mpi-ext.h>
#define MPI_Reduce_init MPIX_Reduce_init
#endif

static double now_s(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + 1e-9 * now.tv_nsec;
}

static int is_victim;

/* What some of the calls need, made while every rank still runs. */
static MPI_Comm side, bridge;
static MPI_Win window;
static MPI_File file;
static int exposed;
static const long double wide = 1;
static long double total;
static MPI_Request wide_sum;
#if MPI_VERSION >= 4
static MPI_Request partitioned;
#endif

static void prepare(int rank, int victim, const char* calls) {
  const MPI_Comm world = MPI_COMM_WORLD;
  if (strstr(calls, "intercomm")) {
    MPI_Comm_split(world, rank == victim, 0, &side);
    MPI_Intercomm_create(side, 0, world, rank == victim ? 0 : victim, 1, &bridge);
  }
  if (strstr(calls, "of_a_pair")) { /* Rank 0 faces the other two, of whom the victim is first. */
    MPI_Comm_split(world, rank == 0, -rank, &side);
    MPI_Intercomm_create(side, 0, world, rank == 0 ? victim : 0, 1, &bridge);
  }
  if (strstr(calls, "persistent_sum_of_a_pair")) { /* The bystander passes no type of a sum. */
    const int roots[] = {0, MPI_PROC_NULL, MPI_ROOT};
    MPI_Reduce_init(&wide, &total, 1, rank == 1 ? MPI_INT : MPI_LONG_DOUBLE, MPI_SUM, roots[rank],
                    bridge, MPI_INFO_NULL, &wide_sum);
  } else if (strstr(calls, "persistent")) {
    MPI_Reduce_init(&wide, &total, 1, MPI_LONG_DOUBLE, MPI_SUM, victim, world, MPI_INFO_NULL,
                    &wide_sum);
  }
  if (strstr(calls, "checkpoint") || strstr(calls, "another_in_a_fence")) {
    MPI_Comm_split(world, is_victim, 0, &side);
    if (is_victim) return;
    MPI_Win_create(&exposed, sizeof exposed, 1, MPI_INFO_NULL, side, &window);
    MPI_File_open(side, getenv("FILE"), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  }
  if (strstr(calls, "own_sum")) MPI_Comm_split(world, is_victim, 0, &side);
  for (int i = 0; strstr(calls, "in_a_crowd") && i < 128; ++i) {
    MPI_Comm_dup(world, &side);
    MPI_Barrier(side);
  }
  /* Only the first eight are set up as they are made. */
  for (int i = 0; strstr(calls, "first_sum") && i < 9; ++i)
    MPI_Comm_split(world, is_victim && !strstr(calls, "sum_of"), 0, &side);
  if (strstr(calls, "of_a_copy")) {
    MPI_Request copying;
    MPI_Comm_idup(side, &side, &copying);
    MPI_Wait(&copying, MPI_STATUS_IGNORE);
  }
  if (strstr(calls, "threads")) MPI_Comm_split(world, rank, 0, &side);
  int* base;
  if (strstr(calls, "fetch")) {
    MPI_Win_allocate(sizeof *base, 1, MPI_INFO_NULL, world, &base, &window);
    *base = 0;
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  }
#if MPI_VERSION >= 4
  if (strstr(calls, "parrived") && rank == 0) {
    MPI_Precv_init(&exposed, 1, 1, MPI_INT, victim, 0, world, MPI_INFO_NULL, &partitioned);
    MPI_Start(&partitioned);
  }
#endif
  if (strstr(calls, "fence") && !strstr(calls, "another"))
    MPI_Win_create(&exposed, sizeof exposed, 1, MPI_INFO_NULL, world, &window);
  if (strstr(calls, "file"))
    MPI_File_open(world, getenv("FILE"), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
}

static int test_beside_a_sum(MPI_Request receive) {
  static double sum;
  MPI_Request requests[2] = {receive};
  MPI_Status statuses[2];
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &requests[1]);
  int done = 0, code = MPI_SUCCESS;
  while (code == MPI_SUCCESS && !done) code = MPI_Testall(2, requests, &done, statuses);
  return code;
}

/* The other survivors never start it. */
static int wait_beside_own_sum(MPI_Request receive) {
  static double sum;
  MPI_Request requests[2] = {MPI_REQUEST_NULL, receive};
  MPI_Status statuses[2];
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, side, &requests[0]);
  return MPI_Waitall(2, requests, statuses);
}

static void* gather_alone(void* unused) {
  for (int in, out = 0;; nanosleep(&(struct timespec){.tv_nsec = 2000000}, NULL))
    MPI_Gather(&out, 1, MPI_INT, &in, 1, MPI_INT, 0, side);
  return unused;
}

/* Rank 0 waits for the other survivors: as the loss is found, and then for longer than a wait may
 * take once it has had the error. */
static int write_checkpoint(int victim) {
  int rank, in, found = 0;
  MPI_Comm_rank(side, &rank);
  while (rank != 0 && MPI_Iprobe(victim, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE) == 0) {
  }
  if (rank != 0) sleep(1);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  if (rank == 0) MPI_Recv(&in, 1, MPI_INT, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank != 0) sleep(2);
  const int code = MPI_File_write_ordered(file, &"ab"[rank], 1, MPI_CHAR, MPI_STATUS_IGNORE);
  return code != MPI_SUCCESS ? code : MPI_File_close(&file);
}

/* As if for a lock that the victim holds. */
static int fetch_until_set(void) {
  int seen = 0, code = MPI_SUCCESS;
  while (code == MPI_SUCCESS && !seen) {
    code = MPI_Fetch_and_op(NULL, &seen, MPI_INT, 0, 0, MPI_NO_OP, window);
    if (code == MPI_SUCCESS) code = MPI_Win_flush(0, window);
  }
  return code;
}

static void* hog(void* unused) {
  for (const double end_s = now_s() + 3; now_s() < end_s;) {
  }
  return unused;
}

/* For 3 s, the thread gets its core only a few times a second. */
static int fetch_while_starved(void) {
  cpu_set_t core;
  pthread_t thread;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  if (sched_setaffinity(0, sizeof core, &core) != 0 ||
      pthread_create(&thread, NULL, hog, NULL) != 0 || nice(19) < 0)
    abort();
  return fetch_until_set();
}

static int reports_fences;
#ifdef OPEN_MPI
/* By this, Open MPI waits in its launcher for the other ranks. */
int PMIx_Fence_nb(void* ranks, size_t count, void* info, size_t infos, void* done, void* context) {
  if (reports_fences) fputs("waiting in the launcher\n", stderr);
  __typeof__(&PMIx_Fence_nb) real = dlsym(dlopen("libpmix.so.2", RTLD_LAZY), __func__);
  return real(ranks, count, info, infos, done, context);
}
#endif

static void stop(void) {
  printf("stopping %d %f\n", getpid(), now_s());
  fflush(stdout);
  raise(SIGSTOP);
}

static void await_error(int victim) {
  int in;
  MPI_Recv(&in, 1, MPI_INT, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static int probe_until_error(int from) {
  int found, code = MPI_SUCCESS;
  while (code == MPI_SUCCESS) code = MPI_Iprobe(from, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  return code;
}

/* Once it has had the error, rank 1 stops too, and the others wait for it. */
static int lose_another(int victim, const char* call) {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  await_error(victim);
  if (rank == 1) {
    stop();
    pause();
  }
  if (strstr(call, "fence")) {
    if (is_victim) pause(); /* It has no window, and a launcher wakes it before ending it. */
    return MPI_Win_fence(0, window);
  }
  int code = probe_until_error(1);
  if (!strstr(call, "third")) return code;
  if (rank == 3) stop();
  return probe_until_error(3);
}

static void begin_wide_sum(int root, const char* call) {
  if (strstr(call, "persistent")) {
    MPI_Start(&wide_sum);
  } else {
    MPI_Ireduce(&wide, &total, 1, MPI_LONG_DOUBLE, MPI_SUM, root, MPI_COMM_WORLD, &wide_sum);
  }
}

static void test_wide_sum_for_a_while(int root, const char* call) {
  begin_wide_sum(root, call);
  int done = 0;
  for (const double end_s = now_s() + 0.3; now_s() < end_s && !done;)
    MPI_Test(&wide_sum, &done, MPI_STATUS_IGNORE);
}

static jmp_buf after_the_error;
static void jump(MPI_Comm* comm, int* code, ...) {
  (void)comm, (void)code;
  longjmp(after_the_error, 1);
}

/* A handler leaves a collective, whose frames are then overwritten. */
static void jump_out_of_a_gather(void) {
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(jump, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
  if (setjmp(after_the_error) == 0)
    MPI_Gather(&exposed, 1, MPI_INT, NULL, 1, MPI_INT, /*root=*/7, MPI_COMM_SELF);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
}

static int block_on(int victim, const char* call) {
  const MPI_Comm world = MPI_COMM_WORLD;
  int in = 0, out = 0, done = 0, code = MPI_SUCCESS;
  MPI_Message message;
  MPI_Status status;
  if (!strcmp(call, "recv_after_a_jump")) jump_out_of_a_gather();
  if (!strcmp(call, "recv") || !strcmp(call, "recv_after_a_jump") ||
      !strcmp(call, "recv_after_a_mismatch"))
    return MPI_Recv(&in, 1, MPI_INT, victim, 0, world, &status);
  if (!strcmp(call, "ssend")) return MPI_Ssend(&out, 1, MPI_INT, victim, 0, world);
  if (!strcmp(call, "probe")) return MPI_Probe(victim, 0, world, &status);
  if (!strcmp(call, "mprobe")) return MPI_Mprobe(victim, 0, world, &message, &status);
  if (!strcmp(call, "sendrecv"))
    return MPI_Sendrecv(&out, 1, MPI_INT, victim, 0, &in, 1, MPI_INT, victim, 0, world, &status);
  pthread_t thread;
  if (!strcmp(call, "scatter_with_threads")) pthread_create(&thread, NULL, gather_alone, NULL);
  if (strstr(call, "scatter")) return MPI_Scatter(NULL, 1, MPI_INT, &in, 1, MPI_INT, victim, world);
  if (!strcmp(call, "finalize_and_say_so") && MPI_Finalize() == MPI_SUCCESS) {
    fputs("finalized\n", stderr);
    pause();
  }
  if (strstr(call, "finalize")) return MPI_Finalize();
  if (!strcmp(call, "intercomm_create"))
    return MPI_Intercomm_create(side, 0, world, victim, 2, &bridge);
  if (!strcmp(call, "intercomm_merge")) return MPI_Intercomm_merge(bridge, 0, &side);
  if (!strcmp(call, "nothing")) return pause();
  if (!strcmp(call, "late_first_sum")) sleep(4);
  double one = 1;
  if (strstr(call, "first_sum"))
    return MPI_Allreduce(MPI_IN_PLACE, &one, 1, MPI_DOUBLE, MPI_SUM, side);
  if (!strcmp(call, "long_double_sum"))
    return MPI_Reduce(&wide, &total, 1, MPI_LONG_DOUBLE, MPI_SUM, victim, world);
  if (strstr(call, "isum")) {
    if (strstr(call, "begun")) usleep(500000); /* The root must stop without its result. */
    begin_wide_sum(victim, call);
    if (strstr(call, "closing")) usleep(600000); /* Or with it, within MPI's barrier. */
    return MPI_Wait(&wide_sum, &status);
  }
  if (!strcmp(call, "persistent_sum_of_a_pair")) {
    MPI_Start(&wide_sum);
    return MPI_Wait(&wide_sum, &status);
  }
  if (!strcmp(call, "bystander")) {
    MPI_Ireduce(NULL, NULL, 0, MPI_INT, MPI_SUM, MPI_PROC_NULL, bridge, &wide_sum);
    return MPI_Wait(&wide_sum, &status);
  }
  if (!strcmp(call, "root_of_a_pair"))
    return MPI_Reduce(NULL, &one, 1, MPI_DOUBLE, MPI_SUM, MPI_ROOT, bridge);
  if (!strcmp(call, "intercomm_sum") || !strcmp(call, "sum_of_a_pair"))
    return MPI_Reduce(&one, NULL, 1, MPI_DOUBLE, MPI_SUM, 0, bridge);
  if (!strcmp(call, "nonblocking_sum_of_a_pair")) {
    MPI_Request sum;
    MPI_Ireduce(&one, NULL, 1, MPI_DOUBLE, MPI_SUM, 0, bridge, &sum);
    return MPI_Wait(&sum, &status);
  }
  if (!strcmp(call, "fence")) return MPI_Win_fence(0, window);
  if (!strcmp(call, "file")) return MPI_File_set_size(file, 8);
  if (!strcmp(call, "checkpoint")) return write_checkpoint(victim);
  if (strstr(call, "lose_another")) return lose_another(victim, call);
  if (!strcmp(call, "fetch")) return fetch_until_set();
  if (!strcmp(call, "starved_fetch")) return fetch_while_starved();
  if (!strcmp(call, "accept")) return MPI_Comm_accept("", MPI_INFO_NULL, victim, world, &bridge);
  while (!strcmp(call, "iprobe") && code == MPI_SUCCESS)
    code = MPI_Iprobe(victim, 0, world, &done, &status);
#if MPI_VERSION >= 4
  while (!strcmp(call, "parrived") && code == MPI_SUCCESS)
    code = MPI_Parrived(partitioned, 0, &done);
#endif
  if (code != MPI_SUCCESS) return code;

  static int late;
  MPI_Request request;
  MPI_Irecv(&late, 1, MPI_INT, victim, 0, world, &request);
  if (!strcmp(call, "wait")) return MPI_Wait(&request, &status);
  if (!strcmp(call, "waitall")) return MPI_Waitall(1, &request, &status);
  if (!strcmp(call, "waitany")) return MPI_Waitany(1, &request, &out, &status);
  if (!strcmp(call, "waitsome")) return MPI_Waitsome(1, &request, &done, &out, &status);
  if (!strcmp(call, "waitall_with_own_sum")) return wait_beside_own_sum(request);
  if (!strcmp(call, "testall")) return test_beside_a_sum(request);
  if (!strcmp(call, "test_again")) {
    MPI_Wait(&request, &status);
    printf("told %f\n", now_s());
  }
  while (code == MPI_SUCCESS && !done) code = MPI_Test(&request, &done, &status);
  return code;
}

/* Nobody stops. A sum fails, and rank 0 is slow to follow the others into MPI_Finalize. */
static int save_after_an_error(int rank, const char* call) {
  double value = 0;
  int code = MPI_SUCCESS;
  if (strstr(call, "deadline") && rank == 1) sleep(2);
  if (strstr(call, "deadline") || rank == 0)
    code = MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) sleep(2);
  if (rank == 0 && code != MPI_SUCCESS) puts("saved");
  return MPI_Finalize();
}

/* Nobody stops. Rank 1 never comes to a sum, so it never reads what rank 0 has sent it for that. */
static int finalize_after_a_skipped_sum(int rank) {
  double value = 0;
  MPI_Comm_set_errhandler(side, MPI_ERRORS_RETURN);
  if (rank == 0) {
    if (MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, side) != MPI_SUCCESS)
      puts("gave up");
    MPI_Send(&value, 1, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(&value, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  return MPI_Finalize();
}

int main(int argc, char** argv) {
  int rank, level;
  if (strstr(argv[2], "threads")) {
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  } else {
    MPI_Init(&argc, &argv);
  }
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!strcmp(argv[1], "return")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int i = 3; i < argc; ++i) is_victim |= rank == atoi(argv[i]);
  prepare(rank, atoi(argv[3]), argv[2]);
  /* CALL is a list, of which each rank takes one. */
  const char* call = strtok(argv[2], ",");
  for (int i = 0; i < rank; ++i) {
    const char* next = strtok(NULL, ",");
    if (next) call = next;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  reports_fences = 1;
  if (strstr(call, "save_after")) return save_after_an_error(rank, call);
  if (!strcmp(call, "skipped_first_sum")) return finalize_after_a_skipped_sum(rank);
  double values[2] = {0};
  if (strstr(call, "after_a_mismatch"))
    MPI_Allreduce(MPI_IN_PLACE, values, 1 + !rank, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (is_victim && strstr(call, "long_after")) sleep(2);
  if (is_victim && strstr(call, "begun")) begin_wide_sum(rank, call);
  if (is_victim && strstr(call, "closing")) test_wide_sum_for_a_while(rank, call);
  if (is_victim) stop();
  char text[MPI_MAX_ERROR_STRING];
  int length;
  MPI_Error_string(block_on(atoi(argv[3]), call), text, &length);
  printf("returned %d %f %s\n", rank, now_s(), text);
  fflush(stdout);
  pause();
}
