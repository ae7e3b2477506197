/* A library that wraps a call by its MPI_ name, or with -DWRAPS_PMPI by both. With -DKEEPS_IN=PLACE
 * its constructor looks MPI up, with -DSEALS it then protects that page, and with -DHAS_A_HELPER
 * another library's does. With -DALONE it gives each rank a world of its own. With -DWRAPS_NOTHING
 * its functions have names of their own.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

#ifdef WRAPS_PMPI
#pragma weak PMPI_Allreduce = MPI_Allreduce
#pragma weak PMPI_Comm_size = MPI_Comm_size
#define NEXT(Name) ((__typeof__(&MPI_##Name))dlsym(RTLD_NEXT, "PMPI_" #Name))
#else
#define NEXT(Name) PMPI_##Name
#endif

#ifdef ALONE
#define MEANT(comm) ((comm) == MPI_COMM_WORLD ? MPI_COMM_SELF : (comm))
#else
#define MEANT(comm) (comm)
#endif

#ifdef KEEPS_IN
__typeof__(&MPI_Allreduce) variable, *kept;
_Thread_local __typeof__(&MPI_Allreduce) of_the_thread;
_Alignas(4096) char guard[4096], initialised[4096] = {1};
__attribute__((section(".far"))) int in_a_later_segment = 1;

__attribute__((constructor)) static void look(void) {
  kept = KEEPS_IN;
  Dl_info mpi;
  dladdr(PMPI_Get_library_version, &mpi);
  *kept = dlsym(dlopen(mpi.dli_fname, RTLD_LAZY), "MPI_Allreduce");
#ifdef SEALS
  if (mprotect(kept, sizeof *kept, PROT_READ) != 0) abort();
#endif
}
#define ALLREDUCE (*kept)
#elif defined(HAS_A_HELPER)
extern __typeof__(&MPI_Allreduce)* kept;
#define ALLREDUCE (*kept)
#else
#define ALLREDUCE NEXT(Allreduce)
#endif

#ifdef WRAPS_NOTHING
#define MPI_Allreduce adapted_allreduce
#define MPI_Comm_size adapted_comm_size
#endif

int MPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                  MPI_Comm comm) {
  puts("wrapped");
  return ALLREDUCE(in, out, count, type, op, MEANT(comm));
}

int MPI_Comm_size(MPI_Comm comm, int* size) { return NEXT(Comm_size)(MEANT(comm), size); }

#ifdef STARTS_EARLY
int MPI_Init(int* count, char*** arguments) {
  puts("saw the start");
  return PMPI_Init(count, arguments);
}
#endif
