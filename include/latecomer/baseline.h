/* Fixed schedules to measure the library against. Not for results that matter: all but one add in
 * plain floating point and skip the agreement, so they keep none of the promises. */
#ifndef LATECOMER_BASELINE_H
#define LATECOMER_BASELINE_H

#include "latecomer/latecomer.h"

#ifdef __cplusplus
extern "C" {
#endif

/* As lc_comm_dup, but the copy's allreduces follow `schedule`: "binomial", "doubling", "halving"
 * or "grid". Its halo exchanges complete as soon as a node has its own blocks.
 * "grid-agreed" is the fixed grid with the library's exact sums and its commit. */
LC_API lc_status lc_comm_dup_baseline(lc_comm* comm, const char* schedule, lc_comm** copy);

#ifdef __cplusplus
}
#endif

#endif
