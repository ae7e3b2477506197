/* Preloaded, it refuses a shrink before lc_comm_await_verdict, as the library does if the verdict
 * comes after the error. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <latecomer/latecomer.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static lc_comm* awaited;

lc_status lc_comm_await_verdict(lc_comm* comm) {
  awaited = comm;
  return REAL(lc_comm_await_verdict)(comm);
}

lc_status lc_comm_shrink(lc_comm* comm, lc_comm** survivors) {
  return comm == awaited ? REAL(lc_comm_shrink)(comm, survivors) : LC_ERR_NO_QUORUM;
}
