/* For the project's own command, bindings and shim. This is not part of the stable interface. */
#ifndef LATECOMER_EXTENSION_H
#define LATECOMER_EXTENSION_H

#include "latecomer/latecomer.h"

#ifdef __cplusplus
extern "C" {
#endif

/* As lc_comm_dup, but the copy follows `algorithm`, which must outlive it. That is a C++ object
 * (protocol/core/algorithm.hpp), and it may keep none of the promises. `version` is that of the
 * sources from which the caller was built, and must be lc_version(). */
LC_API lc_status lc_comm_dup_with_algorithm(lc_comm* comm, const char* version,
                                            const void* algorithm, lc_comm** copy);

/* Every collective and wait of the Fortran module. fortran/arguments.inc has the three types. */
LC_API lc_status lc_fortran_call(void* arguments, const void* views, void* requests);
/* The true unit of an array's strides, if GFortran may have left that *span* unset, or -1 if there
 * is no telling. The strides in `view` count in that unit. */
LC_API int64_t lc_fortran_span(const void* view, int64_t span_bytes);

/* Frees these communicators when the process exits. If its exit status is not 0, they are aborted
 * first, so that it waits for nobody. Python's own exit handlers are not told the status, and run
 * while the program may still read library buffers. A status of 0 then becomes 1 if a recording is
 * cut short, and no launcher of ours knows that. */
LC_API lc_status lc_comms_free_at_exit(lc_comm* const* comms, size_t count);
/* Whether that is so already. The exit may then end other ranks, unless it has waited for them. */
LC_API int lc_is_recording_cut(lc_comm* comm);

/* Frees it on a thread, for which the process waits at its exit, under the same rule. */
LC_API lc_status lc_comm_free_in_background(lc_comm* comm);

/* Acts as if a deadline had just passed for this request. If ranks are absent the communicator
 * fails, between nodes within a second. Say it again for as long as the request is pending. */
LC_API lc_status lc_declare_overdue(lc_request* request);

/* Makes this thread's next lc_i... call wait as its blocking form does, but for at most
 * `timeout_s`. Unlike after a start and a wait, the engine's thread can then nap between short
 * calls. */
LC_API void lc_block_in_next_start(double timeout_s);

/* For a binding that counts in rows: a block that is not empty is a mismatch unless its two ranks
 * have given the same tag, from 0 to 32767. The other forms give 0. */
LC_API lc_status lc_ialltoallv_tagged(lc_comm* comm, const void* in, const uint64_t* in_counts,
                                      void* out, const uint64_t* out_counts, lc_type type, int tag,
                                      lc_request** request);
LC_API lc_status lc_igatherv_tagged(lc_comm* comm, const void* in, uint64_t in_count, void* out,
                                    const uint64_t* out_counts, lc_type type, int root, int tag,
                                    lc_request** request);

/* Reduces `rows` vectors of `count` elements, which follow each other at `in`, as an allreduce of
 * as many ranks would. `out` may overlap them. */
LC_API lc_status lc_reduce_rows(const void* in, uint32_t rows, void* out, uint64_t count,
                                lc_type type, lc_op op);

/* Makes the buffers from lc_alloc last until the process ends, whatever communicators are freed. */
LC_API lc_status lc_keep_buffers(lc_comm* comm);

/* For a failed communicator that cannot be freed yet: as after a free, the other ranks' shrink does
 * not wait for this one. */
LC_API lc_status lc_comm_withdraw(lc_comm* comm);

/* For a binding that copies a call's buffer: whether an open request writes any of these bytes, and
 * whether one of another communicator than `comm` reads or writes any. */
LC_API lc_status lc_buffer_uses(lc_comm* comm, const void* data, uint64_t bytes, int* written,
                                int* used_by_others);

/* Waits until all that this process has recorded for LATECOMER_PATHS is in its file. */
LC_API lc_status lc_flush_paths(lc_comm* comm);

/* Tells LATECOMER_TRACE that this rank has communicated so many bytes outside the library. */
LC_API lc_status lc_note_unseen_bytes(lc_comm* comm, uint64_t bytes);
/* Likewise for so many point-to-point sends, which the call above must then leave out. */
LC_API lc_status lc_note_unseen_sends(lc_comm* comm, uint64_t sends, uint64_t bytes);

/* Where this rank tells `latecomer status` since when it has been waiting in MPI's own calls, in
 * nanoseconds of CLOCK_MONOTONIC, or 0. Valid as long as `comm`. */
LC_API int64_t* lc_mpi_wait_word(lc_comm* comm);

/* Sets a flag for each rank of a failed communicator: whether this one may still count on it.
 * Returns whether that is agreed. Unlike other calls, it may be made in an lc_failure_fn. */
LC_API int lc_find_survivors(lc_comm* comm, int* survives);

#ifdef __cplusplus
}
#endif

#endif
