/* `odd_programs NAME`, for two ranks: correct programs that do something uncommon. */
#include <latecomer/latecomer.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static lc_comm* world;
static lc_request* request;
static atomic_int is_waiting;
static double values[1000];

static void must(lc_status status) {
  if (status == LC_OK) return;
  puts(lc_last_error());
  _exit(1);
}

static void poll_request(void* unused) {
  (void)unused;
  int done = 0;
  if (request) must(lc_test(&request, &done));
}

/* Holds the first thread that waits for the request, as the scheduler may do by chance. */
static void linger(void* unused) {
  (void)unused;
  if (request && !atomic_exchange(&is_waiting, 1)) usleep(1000000);
}

static void* wait_for_request(void* unused) {
  must(lc_wait(&request));
  is_waiting = 1;
  return unused;
}

static void free_beside_a_wait(void) {
  lc_comm* copy = NULL;
  pthread_t thread;
  must(lc_comm_dup(world, &copy));
  if (lc_comm_rank(world) == 1) usleep(300000);
  must(lc_iallreduce(copy, values, values, 1000, LC_FLOAT64, LC_SUM, &request));
  pthread_create(&thread, NULL, wait_for_request, NULL);
  while (!is_waiting) usleep(100);
  must(lc_comm_free(copy));
  pthread_join(thread, NULL);
}

static void test_while_idle(void) {
  lc_comm* copy = NULL;
  must(lc_comm_dup(world, &copy));
  if (lc_comm_rank(world) == 1) usleep(1000000);
  must(lc_ibarrier(copy, &request));
  must(lc_barrier(world));
  lc_request* rest = request;
  request = NULL;
  must(lc_wait(&rest));
  must(lc_comm_free(copy));
}

static void sum_on_a_copy(void) {
  lc_comm* copy = NULL;
  must(lc_comm_dup(world, &copy));
  must(lc_allreduce(copy, values, values, 1000, LC_FLOAT64, LC_SUM));
  must(lc_comm_free(copy));
}

static void lock_memory(int flags) {
  struct rusage before;
  struct rusage after;
  must(lc_allreduce(world, values, values, 1000, LC_FLOAT64, LC_SUM));
  getrusage(RUSAGE_SELF, &before);
  if (mlockall(flags) != 0) return;
  sum_on_a_copy();
  getrusage(RUSAGE_SELF, &after);
  printf("grew by %ld MiB\n", (after.ru_maxrss - before.ru_maxrss) / 1024);
}

static void turn_undumpable(void) {
  prctl(PR_SET_DUMPABLE, 0);
  sum_on_a_copy();
}

/* As a handler that waits for another thread's step would. */
static void sum_before_fork(void) {
  static double grid[1 << 19];
  must(lc_allreduce(world, grid, grid, 1 << 19, LC_FLOAT64, LC_SUM));
}

static void fork_with_handler(void) {
  alarm(10);
  if (fork() == 0) _exit(0);
}

static void fork_child(int signal_number) {
  (void)signal_number;
  if (fork() == 0) _exit(0);
}

/* Most of the time goes to the forks, so the timer's signals come within them. */
static void fork_in_a_signals_handler(void) {
  const struct sigaction action = {.sa_handler = fork_child, .sa_flags = SA_RESTART};
  const struct itimerval soon = {.it_value.tv_usec = 1000};
  sigaction(SIGPROF, &action, NULL);
  signal(SIGCHLD, SIG_IGN);
  for (int i = 0; i < 20; ++i) {
    setitimer(ITIMER_PROF, &soon, NULL);
    for (int j = 0; j < 20; ++j) fork_child(0);
  }
  signal(SIGPROF, SIG_IGN);
  signal(SIGCHLD, SIG_DFL);
}

static atomic_int is_forking;
static atomic_int has_started;

/* With a limit, since before glibc 2.36 the start waits for the fork instead. */
static void await_the_start(void) {
  is_forking = 1;
  for (int ms = 0; ms < 5000 && !has_started; ++ms) usleep(1000);
}

static int count_ip_sockets(void) {
  int count = 0;
  for (int fd = 0; fd < 1024; ++fd) {
    int domain = 0;
    socklen_t bytes = sizeof domain;
    count += getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &bytes) == 0 && domain == AF_INET;
  }
  return count;
}

static void* fork_and_count(void* unused) {
  int status = -1;
  if (fork() == 0) _exit(count_ip_sockets());
  wait(&status);
  if (status != 0) puts("the child holds sockets"), _exit(1);
  return unused;
}

static pthread_t begin_a_fork(void) {
  pthread_t thread;
  pthread_atfork(await_the_start, NULL, NULL);
  pthread_create(&thread, NULL, fork_and_count, NULL);
  while (!is_forking) usleep(100);
  return thread;
}

static void end_the_fork(pthread_t thread) {
  has_started = 1;
  pthread_join(thread, NULL);
  if (count_ip_sockets() == 0) puts("the parent holds no socket"), _exit(1);
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  lc_config config = LC_CONFIG_INIT;
  if (strcmp(argv[1], "test_while_idle") == 0) config.idle = poll_request;
  if (strcmp(argv[1], "free_beside_a_wait") == 0) config.idle = linger;
  if (strcmp(argv[1], "fork_with_handler") == 0) pthread_atfork(sum_before_fork, NULL, NULL);
  if (strcmp(argv[1], "fork_in_a_signals_handler") == 0) alarm(100), fork_in_a_signals_handler();
  const pthread_t forker = strcmp(argv[1], "start_within_a_fork") == 0 ? begin_a_fork() : 0;
  must(lc_init(&config, &world));
  puts("started");
  if (strcmp(argv[1], "free_beside_a_wait") == 0) free_beside_a_wait();
  if (strcmp(argv[1], "test_while_idle") == 0) test_while_idle();
  if (strcmp(argv[1], "lock_memory") == 0) lock_memory(MCL_FUTURE);
  if (strcmp(argv[1], "lock_present_memory") == 0) lock_memory(MCL_CURRENT);
  if (strcmp(argv[1], "turn_undumpable") == 0) turn_undumpable();
  if (is_forking) end_the_fork(forker);
  if (strcmp(argv[1], "fork_with_handler") == 0) fork_with_handler();
  if (strcmp(argv[1], "fork_in_a_ranks_handler") == 0) alarm(10), fork_in_a_signals_handler();
  must(lc_comm_free(world));
  return 0;
}
