/* Another thread forks just after each socket is opened, or just before each is closed. */
#include <latecomer/latecomer.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

struct socket_name {
  int fd;
  ino_t inode;
};

enum { kMostForks = 100 };
enum moment { kNever, kAfterOpening, kBeforeClosing };
static _Thread_local enum moment chosen;
static pthread_t forkers[kMostForks];
static struct socket_name sockets[kMostForks];
static int forks;
static atomic_int kept;

static ino_t inode_of(int fd) {
  struct stat facts;
  return fstat(fd, &facts) == 0 && S_ISSOCK(facts.st_mode) ? facts.st_ino : 0;
}

static void* fork_and_look(void* context) {
  const struct socket_name* name = context;
  const pid_t child = fork();
  if (child == 0) _exit(inode_of(name->fd) == name->inode);
  int status = -1;
  waitpid(child, &status, 0);
  kept += status != 0;
  return NULL;
}

static void fork_beside(int fd, enum moment now) {
  int domain = 0;
  socklen_t bytes = sizeof domain;
  if (now != chosen || forks == kMostForks) return;
  if (getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &bytes) != 0 || domain != AF_INET) return;
  sockets[forks] = (struct socket_name){fd, inode_of(fd)};
  pthread_create(&forkers[forks], NULL, fork_and_look, &sockets[forks]);
  ++forks;
  usleep(10000);
}

__attribute__((visibility("default"))) int socket(int domain, int type, int protocol) {
  const int fd = (int)syscall(SYS_socket, domain, type, protocol);
  fork_beside(fd, kAfterOpening);
  return fd;
}

__attribute__((visibility("default"))) int close(int fd) {
  fork_beside(fd, kBeforeClosing);
  return (int)syscall(SYS_close, fd);
}

static int fails(enum moment when) {
  lc_comm* world = NULL;
  forks = kept = 0;
  chosen = when;
  if (lc_init(NULL, &world) != LC_OK || lc_comm_free(world) != LC_OK)
    puts(lc_last_error()), _exit(1);
  chosen = kNever;
  for (int i = 0; i < forks; ++i) pthread_join(forkers[i], NULL);
  printf("%d of %d children have kept the socket\n", kept, forks);
  return forks == 0 || kept > 0;
}

int main(void) {
  const int after_opening = fails(kAfterOpening);
  return fails(kBeforeClosing) || after_opening;
}
