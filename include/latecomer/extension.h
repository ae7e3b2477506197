/* For the project's own programs: the `latecomer` command and the MPI shim. This is not part of the
 * stable interface. */
#ifndef LATECOMER_EXTENSION_H
#define LATECOMER_EXTENSION_H

#include "latecomer/latecomer.h"

#ifdef __cplusplus
extern "C" {
#endif

/* As lc_comm_dup, but the copy follows `algorithm`, which must outlive it. `version` is that of the
 * sources from which the caller was built, and must be lc_version(). An algorithm is a C++
 * object, declared in protocol/core/algorithm.hpp, and it may keep none of the promises. */
LC_API lc_status lc_comm_dup_with_algorithm(lc_comm* comm, const char* version,
                                            const void* algorithm, lc_comm** copy);

/* Makes the buffers from lc_alloc last until the process ends, whatever communicators are freed. */
LC_API lc_status lc_keep_buffers(lc_comm* comm);

#ifdef __cplusplus
}
#endif

#endif
