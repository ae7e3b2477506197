/* For the `latecomer` command and the Python package. This is not part of the stable interface. */
#ifndef LATECOMER_EXTENSION_H
#define LATECOMER_EXTENSION_H

#include "latecomer/latecomer.h"

#ifdef __cplusplus
extern "C" {
#endif

/* As lc_comm_dup, but the copy follows `algorithm`, which must outlive it. `version` is that of the
 * sources from which the caller was built, and must be lc_version(). An algorithm is a C++
 * object (protocol/core/algorithm.hpp), and it may keep none of the promises. */
LC_API lc_status lc_comm_dup_with_algorithm(lc_comm* comm, const char* version,
                                            const void* algorithm, lc_comm** copy);

/* Frees these communicators when the process exits. If its exit status is not 0, they are aborted
 * first, so that it waits for nobody. Python's own exit handlers are not told the status, and run
 * while the program may still read library buffers. */
LC_API lc_status lc_comms_free_at_exit(lc_comm* const* comms, size_t count);

#ifdef __cplusplus
}
#endif

#endif
