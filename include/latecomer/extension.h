/* For the `latecomer` command, which plays other algorithms on the library's own transport to
 * compare with. This is not part of the stable interface: an algorithm is a C++ object, declared in
 * the library's sources (protocol/core/algorithm.hpp), and it may keep none of the promises. */
#ifndef LATECOMER_EXTENSION_H
#define LATECOMER_EXTENSION_H

#include "latecomer/latecomer.h"

#ifdef __cplusplus
extern "C" {
#endif

/* As lc_comm_dup, but the copy follows `algorithm`, which must outlive it. `version` is that of the
 * sources from which the caller was built, and must be lc_version(). */
LC_API lc_status lc_comm_dup_with_algorithm(lc_comm* comm, const char* version,
                                            const void* algorithm, lc_comm** copy);

#ifdef __cplusplus
}
#endif

#endif
