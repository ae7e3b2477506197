/* `rare_uses NAME`: correct programs for the less used parts of MPI. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
#ifdef OPEN_MPI
#include <mpi-ext.h>
#endif

static const char* self;

/* MPICH turns buffering off, and puts would then let another rank's text into the line. */
static void say(const char* line) { dprintf(1, "%s\n", line); }

static int rank_in(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

static int neighbour; /* A process that freezes with this one. */

static void announce_stop(int pid) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  dprintf(1, "stopping %d %f\n", pid, now.tv_sec + 1e-9 * now.tv_nsec);
}

static void freeze(void) {
  if (neighbour != 0) {
    announce_stop(neighbour);
    kill(neighbour, SIGSTOP);
  }
  announce_stop(getpid());
  raise(SIGSTOP);
}

/* The others wait for a message from those that freeze, or for them to open $FILE. */
static void freeze_or_receive(MPI_Comm comm, int freezes) {
  double value = 1;
  MPI_File file;
  if (getenv("FILE")) MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm);
  if (freezes) {
    usleep(500000);
    freeze();
  }
  if (getenv("FILE"))
    MPI_File_open(comm, getenv("FILE"), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (MPI_Recv(&value, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE)) say("lost");
}

/* Rank 0 freezes, and later rank 3, for which rank 2 waits in a call on their file. */
static int lose_two_ranks(MPI_Comm comm) {
  MPI_Comm pair;
  MPI_File file;
  const int rank = rank_in(comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_split(comm, rank / 2, 0, &pair);
  freeze_or_receive(comm, rank == 0);
  if (rank == 3) freeze();
  if (rank == 2) MPI_File_open(pair, self, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  return pause();
}

static void lose_spawned_ranks(char* name) {
  MPI_Comm others;
  MPI_Comm all;
  MPI_Comm_get_parent(&others);
  const int is_spawned = others != MPI_COMM_NULL;
  char* arguments[] = {name, NULL};
  if (!is_spawned) {
    MPI_Comm_spawn(self, arguments, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others,
                   MPI_ERRCODES_IGNORE);
  }
  MPI_Intercomm_merge(others, is_spawned, &all);
  /* One of the two may be in MPI_Finalize when their node freezes. */
  const int finalizes = strstr(name, "finalizing") && rank_in(all) == 3;
  if (finalizes) neighbour = getpid();
  if (strstr(name, "finalizing")) MPI_Bcast(&neighbour, 1, MPI_INT, 3, all);
  MPI_Comm_split(all, finalizes, 0, &all);
  if (!finalizes) freeze_or_receive(all, is_spawned);
}

static void lose_a_child_and_then_a_parent(char* name) {
  MPI_Comm others;
  char* arguments[] = {name, NULL};
  MPI_Comm_get_parent(&others);
  const int is_spawned = others != MPI_COMM_NULL;
  if (!is_spawned) {
    MPI_Comm_spawn(self, arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others,
                   MPI_ERRCODES_IGNORE);
  }
  MPI_Intercomm_merge(others, is_spawned, &others);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(others, MPI_ERRORS_RETURN);
  freeze_or_receive(others, is_spawned);
  if (rank_in(MPI_COMM_WORLD) == 2) freeze();
  sleep(2);
  for (int found; MPI_Iprobe(2, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE) == MPI_SUCCESS;) {
  }
  say("told again");
  pause();
}

static void probe_beside_a_child(char* name) {
  MPI_Comm others;
  char* arguments[] = {name, NULL};
  MPI_Comm_get_parent(&others);
  if (others == MPI_COMM_NULL)
    MPI_Comm_spawn(self, arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others,
                   MPI_ERRCODES_IGNORE);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(others);
  const int rank = rank_in(MPI_COMM_WORLD);
  if (rank == 2) {
    usleep(500000);
    freeze();
  }
  for (int found, told = 0;;) {
    if (MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE) != MPI_SUCCESS &&
        rank == 1)
      printf("told %d\n", ++told);
  }
}

/* The spawned rank ends at once. If it has disconnected, it first stands still for 2 s. */
static void outlive_spawned_ranks(char* name) {
  MPI_Comm others;
  MPI_Comm_get_parent(&others);
  const int is_spawned = others != MPI_COMM_NULL;
  const int disconnects = strstr(name, "disconnected") != NULL;
  char* arguments[] = {name, NULL};
  if (!is_spawned) {
    MPI_Comm_spawn(self, arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others,
                   MPI_ERRCODES_IGNORE);
  }
  if (disconnects) MPI_Comm_disconnect(&others);
  if (is_spawned) {
    if (disconnects && system("kill -STOP $PPID; sleep 2; kill -CONT $PPID") != 0) abort();
    return;
  }
  sleep(2);
  MPI_Barrier(MPI_COMM_WORLD);
  dprintf(1, "went on\n");
}

/* The child disconnects, and so is as any other job when it connects again. */
static void lose_a_connected_rank(void) {
  MPI_Comm other;
  char port[MPI_MAX_PORT_NAME];
  char* arguments[] = {getenv("SHIM"), "LATECOMER_INTERFACE=lo", (char*)self,
                       "lose_a_connected_rank", NULL};
  MPI_Comm_get_parent(&other);
  const int is_client = other != MPI_COMM_NULL;
  if (!is_client) {
    MPI_Comm_spawn("env", arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other,
                   MPI_ERRCODES_IGNORE);
    MPI_Open_port(MPI_INFO_NULL, port);
  }
  MPI_Bcast(port, sizeof port, MPI_CHAR, is_client ? 0 : MPI_ROOT, other);
  MPI_Comm_disconnect(&other);
  (is_client ? MPI_Comm_connect : MPI_Comm_accept)(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other);
  MPI_Intercomm_merge(other, is_client, &other);
  freeze_or_receive(other, is_client);
}

/* The copies use up most of MPICH's 2,048 communicators, more quickly than as many sums. */
static void make_many_persistent_sums(void) {
  enum { kCount = 30000, kCopies = 2000, kSums = 100 };
  static long double numbers[kCount], totals[kSums][kCount];
  MPI_Comm copy;
  MPI_Request sum;
  for (int i = 0; i < kCopies; ++i) MPI_Comm_dup(MPI_COMM_SELF, &copy);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int i = 0; i < kSums; ++i) {
    if (MPI_Allreduce_init(numbers, totals[i], kCount, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD,
                           MPI_INFO_NULL, &sum) == MPI_SUCCESS)
      continue;
    printf("refused at %d\n", i);
    return;
  }
  say("made");
}

/* Prints the processor's time for blocks that fit the holes, and for longer ones. */
static void allocate_among_holes(void) {
  enum { kBlocks = 30000 };
  static void* blocks[kBlocks];
  for (int i = 0; i < kBlocks; ++i) MPI_Alloc_mem(4096, MPI_INFO_NULL, &blocks[i]);
  for (int bytes = 4096; bytes <= 8192; bytes *= 2) {
    for (int i = 0; i < kBlocks; i += 2) MPI_Free_mem(blocks[i]);
    const clock_t start = clock();
    for (int i = 0; i < kBlocks; i += 2) MPI_Alloc_mem(bytes, MPI_INFO_NULL, &blocks[i]);
    printf("took %f s\n", (double)(clock() - start) / CLOCKS_PER_SEC);
  }
}

#if MPI_VERSION < 4
__attribute__((weak)) int MPI_Request_get_status_all(int, const MPI_Request*, int*, MPI_Status*);

static void look_for_a_newer_call(void) {
  MPI_Request request;
  int done = 0;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  __typeof__(&MPI_Request_get_status_all) call = MPI_Request_get_status_all;
  if (!call) call = dlsym(dlopen(NULL, RTLD_LAZY), "MPI_Request_get_status_all");
  if (call) call(1, &request, &done, MPI_STATUSES_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}
#endif

static MPI_Comm open_session(MPI_Session* session) {
  MPI_Group group;
  MPI_Comm comm;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, session);
  MPI_Group_from_session_pset(*session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "ours", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comm);
  MPI_Group_free(&group);
  return comm;
}

static int report_and_stay(int code) {
  char text[MPI_MAX_ERROR_STRING];
  int length;
  MPI_Error_string(code, text, &length);
  dprintf(1, "returned %s\n", text);
  return pause();
}

static int wait_for_a_frozen_rank(MPI_Comm comm) {
  MPI_Request request;
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Barrier(comm);
  if (rank_in(comm) == 2) freeze();
  MPI_Irecv(NULL, 0, MPI_INT, 2, 0, comm, &request);
  return report_and_stay(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

/* Slows Open MPI's MPI_Session_finalize, so that two overlap, or loses a rank in it. */
int ompi_mpi_instance_finalize(void* session) {
  if (getenv("STICK_IN_FINALIZE")) {
    if (strcmp(getenv("OMPI_COMM_WORLD_RANK"), "2") == 0) freeze();
    pause();
  }
  dprintf(1, "slowed\n");
  usleep(200000);
  return ((int (*)(void*))dlsym(RTLD_NEXT, __func__))(session);
}

static void* finalize_session(void* session) {
  MPI_Session_finalize(session);
  return NULL;
}

/* Rank 0 stays until it would have missed the other. */
static int finalize_sessions_in_two_threads(void) {
  MPI_Session first, second;
  MPI_Info hints;
  pthread_t thread;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "thread_level", "MPI_THREAD_MULTIPLE");
  MPI_Session_init(hints, MPI_ERRORS_ARE_FATAL, &first);
  MPI_Info_free(&hints);
  MPI_Comm comm = open_session(&second);
  const int rank = rank_in(comm);
  MPI_Comm_free(&comm);
  if (rank == 0) sleep(2);
  pthread_create(&thread, NULL, finalize_session, &first);
  finalize_session(&second);
  return pthread_join(thread, NULL);
}

static int strikes_rank_1(const char* fault) {
  return getenv(fault) && strcmp(getenv("OMPI_COMM_WORLD_RANK"), "1") == 0;
}

/* The shim calls it as it begins to watch, and later on the ranks that stay. */
int lc_comm_dup(void* comm, void* copy) {
  static _Atomic int calls;
  if (strikes_rank_1("FREEZE_IN_THE_LOOKOUT") && calls++ > 0) freeze();
  return ((int (*)(void*, void*))dlsym(RTLD_NEXT, __func__))(comm, copy);
}

/* A cut as it commits can fail it on one rank alone. */
int lc_init(void* config, void** world) {
  const int status = ((int (*)(void*, void**))dlsym(RTLD_NEXT, __func__))(config, world);
  if (strikes_rank_1("FREEZE_AFTER_LC_INIT")) freeze();
  if (!strikes_rank_1("FAIL_LC_INIT")) return status;
  say("failed");
  ((int (*)(void*))dlsym(RTLD_NEXT, "lc_comm_abort"))(*world);
  *world = NULL;
  return 1;
}

/* In MPI_Finalize the shim frees two communicators, and then watches no more. */
int lc_comm_free(void* comm) {
  static _Atomic int calls;
  const int status = ((int (*)(void*))dlsym(RTLD_NEXT, __func__))(comm);
  if (strikes_rank_1("FREEZE_LATE_IN_FINALIZE") && ++calls == 2) freeze();
  return status;
}

/* The library's watchdog sends its heartbeats by it. */
ssize_t sendto(int socket, const void* data, size_t bytes, int flags, __CONST_SOCKADDR_ARG to,
               socklen_t to_bytes) {
  static _Atomic int calls;
  if (strikes_rank_1("FREEZE_IN_LC_INIT") && gettid() != getpid() && ++calls == 1) freeze();
  return ((__typeof__(&sendto))dlsym(RTLD_NEXT, __func__))(socket, data, bytes, flags, to,
                                                           to_bytes);
}

static int gather_in_a_session(void) {
  MPI_Session session;
  MPI_Comm comm = open_session(&session);
  say("started");
  static char own[1000] = {1}, all[3][sizeof own];
  MPI_Allgather(own, sizeof own, MPI_CHAR, all, sizeof own, MPI_CHAR, comm);
  printf("total %d\n", all[0][0] + all[1][0] + all[2][0]);
  return pause();
}

/* Rank 0 stays. The others leave after it has run $CUT, or else rank 1 stays too and freezes. */
static int leave_a_session(int loses) {
  MPI_Session session;
  MPI_Comm comm = open_session(&session);
  const int rank = rank_in(comm);
  if (rank == 0 && getenv("CUT") && system(getenv("CUT")) != 0) abort();
  MPI_Barrier(comm);
  MPI_Comm_free(&comm);
  if (rank == 0) sleep(loses ? 100 : 3);
  if (rank == 1 && loses) {
    sleep(getenv("FREEZE_IN_THE_LOOKOUT") ? 100 : 1);
    freeze();
  }
  return MPI_Session_finalize(&session);
}

static void lose_a_rank_before_a_groups_first_sum(void) {
  MPI_Group group;
  MPI_Comm comm;
  double value = 1;
  MPI_Comm_group(MPI_COMM_WORLD, &group);
  MPI_Comm_create_from_group(group, "ours", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank_in(comm) == 2) freeze();
  report_and_stay(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm));
}

/* Rank 1 starts its sum before MPI_Finalize, and rank 0 after it. */
static int sum_across_finalize(void) {
  MPI_Session session;
  MPI_Comm first = open_session(&session);
  MPI_Comm second;
  MPI_Comm comm;
  MPI_Request request;
  const double one = 1;
  double sum = 0;
  MPI_Comm_split(first, 0, 0, &second);
  MPI_Comm_idup(second, &comm, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_free(&first);
  MPI_Comm_free(&second);
  MPI_Allreduce_init(&one, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Request_free(&request);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, comm);
  if (rank_in(comm) == 0) MPI_Finalize();
  MPI_Iallreduce(&one, &sum, 1, MPI_DOUBLE, MPI_SUM, comm, &request);
  if (rank_in(comm) == 1) MPI_Finalize();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_free(&comm);
  MPI_Session_finalize(&session);
  return sum != 2;
}

#ifdef OPEN_MPI
static void use_a_revoked_communicator(void) {
  MPI_Comm comm;
  double value = 1;
  int of_sum = 0;
  int of_send = 0;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  MPIX_Comm_revoke(comm);
  MPI_Error_class(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm), &of_sum);
  MPI_Error_class(MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, comm), &of_send);
  if (of_sum == MPIX_ERR_REVOKED && of_send == MPIX_ERR_REVOKED) say("refused");
}

static void revoke_a_long_persistent_sum(void) {
  enum { kCount = 30000 };
  static long double numbers[kCount];
  MPI_Comm comm;
  MPI_Request sum;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Allreduce_init(MPI_IN_PLACE, numbers, kCount, MPI_LONG_DOUBLE, MPI_SUM, comm, MPI_INFO_NULL,
                     &sum);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank_in(comm) == 0) {
    MPIX_Comm_revoke(comm);
  } else if (MPI_Start(&sum) == MPIX_ERR_REVOKED ||
             MPI_Wait(&sum, MPI_STATUS_IGNORE) == MPIX_ERR_REVOKED) {
    say("refused");
  }
}

static int dies_in_a_constructor;

/* Open MPI's shrink calls it once it has chosen the members. */
int ompi_comm_nextcid(void* made, void* old, void* bridge, void* own, void* other, int first,
                      int mode) {
  if (dies_in_a_constructor) {
    say("dying");
    raise(SIGKILL);
  }
  __typeof__(&ompi_comm_nextcid) real = dlsym(RTLD_NEXT, __func__);
  return real(made, old, bridge, own, other, first, mode);
}

static void die_during_a_shrink(void) {
  MPI_Comm comm;
  int flag = 1;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  dies_in_a_constructor = rank_in(MPI_COMM_WORLD) == 3;
  if (MPIX_Comm_shrink(MPI_COMM_WORLD, &comm) == MPI_SUCCESS) say("shrunk");
  MPIX_Comm_agree(comm, &flag);
  pause();
}

static int sum_wide_numbers_in_a_session(void) {
  MPI_Session session;
  MPI_Comm comm = open_session(&session);
  _Float128 value = 1.5;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_REAL16, MPI_SUM, comm);
  printf("total %g\n", (double)value);
  MPI_Comm_free(&comm);
  return MPI_Session_finalize(&session);
}

static int outlive_a_rank_of_a_session(void) {
  MPI_Session session;
  MPI_Comm comm = open_session(&session);
  double value = 1;
  int flag = 1;
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPIX_Comm_agree(comm, &flag);
  if (rank_in(comm) == 2) raise(SIGKILL);
  MPIX_Comm_shrink(comm, &comm);
  if (rank_in(comm) == 1) sleep(2);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm);
  printf("total %g\n", value);
  return pause();
}

/* Rank 1 waits for a sum with rank 0, which loses rank 2, frees its request and only then revokes.
 */
static void revoke_after_a_free(void) {
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm pair;
  MPI_Comm survivors;
  MPI_Request request;
  double value = 1;
  double sum = 0;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  MPI_Allreduce_init(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, pair, MPI_INFO_NULL, &request);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(&value, 1, MPI_DOUBLE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    MPIX_Comm_revoke(pair);
    say("revoked");
  } else if (rank == 1) {
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    usleep(200000);
    raise(SIGKILL);
  }
  MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors);
  say("shrunk");
}
#endif

#ifdef MPIX_STREAM_NULL
static void* sum_as_a_thread(void* threads) {
  static const double terms[] = {1e300, 1, -1e300, 1};
  MPI_Comm comms[2] = {*(MPI_Comm*)threads};
  MPIX_Threadcomm_start(comms[0]);
  MPI_Comm_dup(comms[0], &comms[1]);
  for (int i = 0; i < 2; ++i) {
    double sum = 0;
    MPI_Barrier(comms[i]);
    MPI_Allreduce(&terms[rank_in(comms[i])], &sum, 1, MPI_DOUBLE, MPI_SUM, comms[i]);
    printf("total %g\n", sum);
  }
  MPI_Comm_free(&comms[1]);
  MPIX_Threadcomm_finish(comms[0]);
  return NULL;
}

static void sum_among_threads(void) {
  MPI_Comm threads;
  pthread_t thread;
  MPIX_Threadcomm_init(MPI_COMM_WORLD, 2, &threads);
  pthread_create(&thread, NULL, sum_as_a_thread, &threads);
  sum_as_a_thread(&threads);
  pthread_join(thread, NULL);
  MPIX_Threadcomm_free(&threads);
}

static MPI_Request watched;
static int is_seen;

static int look_at_the_sum(MPIX_Async_thing unused) {
  static int depth;
  if (depth++ > 0) abort();
  is_seen = MPIX_Request_is_complete(watched);
  --depth;
  return is_seen ? MPIX_ASYNC_DONE : MPIX_ASYNC_NOPROGRESS;
}

static void await_by_a_task(void* number, MPI_Datatype type) {
  MPI_Iallreduce(MPI_IN_PLACE, number, 1, type, MPI_SUM, MPI_COMM_WORLD, &watched);
  MPIX_Async_start(look_at_the_sum, NULL, MPIX_STREAM_NULL);
  for (is_seen = 0; !is_seen;) MPIX_Stream_progress(MPIX_STREAM_NULL);
  MPI_Wait(&watched, MPI_STATUS_IGNORE);
}

static void sum_beside_a_task(void) {
  double taken = 1;
  long double carried = 1;
  await_by_a_task(&taken, MPI_DOUBLE);
  await_by_a_task(&carried, MPI_LONG_DOUBLE);
  printf("total %Lg\n", taken + carried);
}

static _Atomic int progress_ends;

static int look_at_no_request(MPIX_Async_thing unused) {
  MPI_Request request;
  MPI_Send_init(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, &request);
  usleep(1000); /* So that the other thread comes to wait for MPICH's lock of tasks. */
  MPIX_Request_is_complete(MPI_REQUEST_NULL);
  MPI_Request_free(&request);
  if (getenv("TASK_BROADCASTS")) {
    MPI_Ibcast(NULL, 0, MPI_INT, 0, MPI_COMM_SELF, &request);
    if (MPIX_Request_is_complete(request)) MPI_Request_free(&request);
  }
  return progress_ends ? MPIX_ASYNC_DONE : MPIX_ASYNC_NOPROGRESS;
}

static void* make_progress(void* unused) {
  while (!progress_ends) MPIX_Stream_progress(MPIX_STREAM_NULL);
  return NULL;
}

static int sum_beside_a_progress_thread(void) {
  enum { kCount = 70000 };
  static long double numbers[kCount] = {1};
  int level;
  pthread_t thread;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  say("started");
  MPIX_Async_start(look_at_no_request, NULL, MPIX_STREAM_NULL);
  pthread_create(&thread, NULL, make_progress, NULL);
  for (int times = 0; times < 3; ++times) {
    MPI_Request sum;
    MPI_Iallreduce(MPI_IN_PLACE, numbers, kCount, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &sum);
    MPI_Wait(&sum, MPI_STATUS_IGNORE);
  }
  progress_ends = 1;
  pthread_join(thread, NULL);
  printf("total %Lg\n", numbers[0]);
  return MPI_Finalize();
}

/* Rank 0 waits for a sum of many rounds before each of MPICH's own calls, and rank 1 after it. */
static void sum_beside_extensions(void) {
  enum { kCount = 70000 };
  static long double numbers[kCount];
  const int rank = rank_in(MPI_COMM_WORLD);
  MPIX_Stream stream = MPIX_STREAM_NULL;
  MPI_Comm made;
  for (int call = 0, flag = 1; call < 4; ++call) {
    MPI_Request sum;
    numbers[kCount - 1] = 1;
    MPI_Iallreduce(MPI_IN_PLACE, numbers, kCount, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &sum);
    if (rank == 0) MPI_Wait(&sum, MPI_STATUS_IGNORE);
    if (call == 0) MPIX_Stream_comm_create(MPI_COMM_WORLD, stream, &made);
    if (call == 1) MPIX_Stream_comm_create_multiplex(MPI_COMM_WORLD, 1, &stream, &made);
    if (call == 2 && rank == 0) MPIX_Stream_send(&flag, 1, MPI_INT, 1, 0, made, 0, 0);
    if (call == 2 && rank == 1)
      MPIX_Stream_recv(&flag, 1, MPI_INT, 0, 0, made, 0, 0, MPI_STATUS_IGNORE);
    while (call == 3 && rank == 1 && !MPIX_Request_is_complete(sum)) MPIX_Stream_progress(stream);
    MPI_Wait(&sum, MPI_STATUS_IGNORE);
    printf("total %Lg\n", numbers[kCount - 1]);
  }
}
#endif

int main(int argc, char** argv) {
  const char* name = argv[1];
  self = argv[0];
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (strcmp(name, "lose_a_rank_of_a_session") == 0) {
    MPI_Session session;
    MPI_Comm comm = open_session(&session);
    freeze_or_receive(comm, rank_in(comm) == 2);
    return 1;
  }
  if (strcmp(name, "lose_two_ranks_of_a_session") == 0) {
    MPI_Session session;
    return lose_two_ranks(open_session(&session));
  }
  if (strcmp(name, "wait_in_a_session") == 0) {
    MPI_Session session;
    return wait_for_a_frozen_rank(open_session(&session));
  }
  if (strcmp(name, "gather_in_a_session") == 0) return gather_in_a_session();
  if (strstr(name, "sessions_in_two_threads")) return finalize_sessions_in_two_threads();
  if (strstr(name, "leave_a_session")) return leave_a_session(strstr(name, "lose") != NULL);
#ifdef OPEN_MPI
  if (strcmp(name, "outlive_a_rank_of_a_session") == 0) return outlive_a_rank_of_a_session();
  if (strstr(name, "wide_numbers")) return sum_wide_numbers_in_a_session();
#endif
#ifdef MPIX_STREAM_NULL
  if (strcmp(name, "sum_beside_a_progress_thread") == 0) return sum_beside_a_progress_thread();
#endif
  MPI_Init(&argc, &argv);
  say("started");
  if (strcmp(name, "sum_across_finalize") == 0) return sum_across_finalize();
  if (strcmp(name, "wait_on_a_copy") == 0) {
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    return wait_for_a_frozen_rank(copy);
  }
  if (strcmp(name, "lose_a_connected_rank") == 0) lose_a_connected_rank();
  if (strcmp(name, "make_many_persistent_sums") == 0) make_many_persistent_sums();
  if (strstr(name, "lose_spawned_ranks")) lose_spawned_ranks(argv[1]);
  if (strstr(name, "a_groups_first_sum")) lose_a_rank_before_a_groups_first_sum();
  if (strcmp(name, "probe_beside_a_child") == 0) probe_beside_a_child(argv[1]);
  if (strstr(name, "then_a_parent")) lose_a_child_and_then_a_parent(argv[1]);
  if (strstr(name, "outlive")) outlive_spawned_ranks(argv[1]);
  if (strcmp(name, "allocate_among_holes") == 0) allocate_among_holes();
  if (strcmp(name, "lose_a_rank_with_a_handler") == 0) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    freeze_or_receive(MPI_COMM_WORLD, rank_in(MPI_COMM_WORLD) == 2);
    MPI_Comm survivors;
    MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors);
    say("shrunk");
  }
#if MPI_VERSION < 4
  if (strcmp(name, "look_for_a_newer_call") == 0) look_for_a_newer_call();
#endif
#ifdef OPEN_MPI
  if (strcmp(name, "use_a_revoked_communicator") == 0) use_a_revoked_communicator();
  if (strcmp(name, "revoke_after_a_free") == 0) revoke_after_a_free();
  if (strcmp(name, "die_during_a_shrink") == 0) die_during_a_shrink();
  if (strcmp(name, "revoke_a_long_persistent_sum") == 0) revoke_a_long_persistent_sum();
#endif
#ifdef MPIX_STREAM_NULL
  if (strcmp(name, "sum_beside_extensions") == 0) sum_beside_extensions();
  if (strcmp(name, "sum_among_threads") == 0) sum_among_threads();
  if (strcmp(name, "sum_beside_a_task") == 0) sum_beside_a_task();
#endif
  return MPI_Finalize();
}
