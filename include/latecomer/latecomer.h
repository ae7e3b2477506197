/* Latecomer: exact collectives for ranks that arrive at different times.
 *
 * Every rank of a communicator issues the same collectives in the same order. Each has a blocking
 * form and a request form (lc_i...). A result exists only once the call, or the wait, has returned
 * LC_OK; until then both buffers belong to the library, unless lc_wait_local has given them back.
 * Where one open request writes what another reads or writes, the result is that of the order of
 * issue; between communicators, the later call is refused. docs/guarantees.md has the contract.
 *
 * Threads may use different communicators at once. Calls on one communicator are serialised, and
 * their order must be the same on every rank. A call needs 64 KiB of stack.
 *
 * A forked child is no part of the job. It has its own copy of the library buffers and shared
 * results. Freeing what it has inherited does nothing, and any collective is LC_ERR_ARGUMENT. */
#ifndef LATECOMER_LATECOMER_H
#define LATECOMER_LATECOMER_H

#include <stddef.h>
#include <stdint.h>

/* With `noplt`, a program does not start with an older library that lacks one of its calls. */
#ifdef __has_attribute
#if __has_attribute(noplt)
#define LC_API __attribute__((visibility("default"), noplt))
#endif
#endif
#ifndef LC_API
#define LC_API __attribute__((visibility("default")))
#endif

#ifdef __cplusplus
extern "C" {
#endif

/* ---- Status and errors ---- */

typedef enum lc_status {
  LC_OK = 0,
  /* This rank's arguments are wrong. A refused collective still takes its place in the order:
   * if all ranks were refused the communicator goes on, otherwise it fails with a mismatch. */
  LC_ERR_ARGUMENT = 1,
  /* The communicator has failed, for good and on every rank. See lc_comm_failure. */
  LC_ERR_FAILED = 2,
  LC_ERR_STARTUP = 3,   /* The job could not be formed. */
  LC_ERR_RESOURCE = 4,  /* Out of memory, ports or file descriptors. */
  LC_ERR_NO_QUORUM = 5, /* lc_comm_shrink: no verdict lets this rank go on. */
  /* Only from lc_wait_local and lc_test_local. Neither is success, and neither is an error. */
  LC_READY = 6,
  LC_PENDING = 7,
  /* lc_restore, on every rank: the newest checkpoint cannot be had. The communicator goes on. */
  LC_ERR_CHECKPOINT_LOST = 8,
} lc_status;

LC_API const char* lc_status_name(lc_status status);
/* This thread's latest error, with rank, host and sequence number. Valid until its next error. */
LC_API const char* lc_last_error(void);
LC_API const char* lc_version(void);

/* ---- Starting, stopping and communicators ---- */

typedef struct lc_comm lc_comm;

/* Gives every rank the `bytes` at `mine` of every rank, in rank order. Returns 0 on success. */
typedef int (*lc_allgather_fn)(const void* mine, void* all, size_t bytes, void* context);

/* Start from LC_CONFIG_INIT. A field left at zero is taken from the environment. */
typedef struct lc_config {
  size_t struct_bytes;
  /* Meet through the caller's allgather instead of a launcher. Needs rank and size. */
  lc_allgather_fn allgather;
  void* allgather_context;
  int rank;
  int size;
  const char* interface; /* As LATECOMER_INTERFACE. */
  const char* ports;     /* As LATECOMER_PORTS. */
  double timeout_s;      /* As LATECOMER_TIMEOUT. */
  double deadline_s;     /* As LATECOMER_DEADLINE. */
  /* Called at least every millisecond by a thread that waits, to keep another library moving.
   * By default it keeps the process's MPI moving: see docs/md-loop.md. */
  void (*idle)(void* context);
  void* idle_context;
  int wait_for_stopped; /* As LATECOMER_WAIT_FOR_STOPPED. */
  /* 1 if others can reach the allgather, as when it goes through a store at an open port. The ranks
   * then use a secret even without LATECOMER_SECRET, and compare their job's name. */
  size_t allgather_is_public;
} lc_config;

#ifdef __cplusplus
#define LC_CONFIG_INIT \
  { sizeof(lc_config), nullptr, nullptr, 0, 0, nullptr, nullptr, 0, 0, nullptr, nullptr, 0, 0 }
#else
#define LC_CONFIG_INIT \
  { .struct_bytes = sizeof(lc_config) }
#endif

/* Joins the job and returns the communicator of all its ranks. `config` may be NULL. */
LC_API lc_status lc_init(const lc_config* config, lc_comm** world);
/* Collective, unless the communicator has failed. Completes what is in flight, then frees the
 * communicator whatever the status. That is a failure only if no call has told of it yet. Freeing
 * a rank's last one leaves the job. LC_ERR_RESOURCE then tells only of a cut recording. */
LC_API lc_status lc_comm_free(lc_comm* comm);

LC_API int lc_comm_rank(const lc_comm* comm);
LC_API int lc_comm_size(const lc_comm* comm);
/* The same on all its ranks, and different for every other communicator, even after a rejoin. */
LC_API uint64_t lc_comm_id(const lc_comm* comm);
/* The number that `rank` has in the communicator of lc_init; -1 if there is no such rank. */
LC_API int lc_comm_job_rank(const lc_comm* comm, int rank);
/* The node that `rank` is on, numbered from 0 within `comm`; -1 if there is no such rank. */
LC_API int lc_comm_node(const lc_comm* comm, int rank);
/* The host name of `rank`, or NULL. Valid as long as `comm`. */
LC_API const char* lc_comm_host(const lc_comm* comm, int rank);
/* How the job's nodes exchange data, and why: "tcp, because ...". Valid as long as `comm`. */
LC_API const char* lc_comm_transport(const lc_comm* comm);

/* Ranks of one colour form a communicator, ordered by key and then by old rank. A negative colour
 * joins none and yields NULL. */
LC_API lc_status lc_comm_split(lc_comm* comm, int color, int key, lc_comm** part);
LC_API lc_status lc_comm_dup(lc_comm* comm, lc_comm** copy);
/* Makes a communicator of the listed `ranks` of `comm`, in that order. Collective over those alone,
 * who all pass the same list and meet through `allgather`, which must span them in that order. It
 * takes no place among the collectives of `comm`. */
LC_API lc_status lc_comm_create(lc_comm* comm, const int* ranks, size_t rank_count,
                                lc_allgather_fn allgather, void* context, lc_comm** part);

/* Says that this rank has just spent `seconds` waiting for other ranks outside the library, as in
 * MPI_Waitall. Reports and traces then count that time neither as lateness nor as work. */
LC_API lc_status lc_note_wait(lc_comm* comm, double seconds);

/* ---- Failure ---- */

typedef enum lc_cause {
  LC_CAUSE_NONE = 0,     /* The communicator has not failed. */
  LC_CAUSE_LOST = 1,     /* Ranks died, were stopped for too long, or were cut off. */
  LC_CAUSE_MISMATCH = 2, /* Ranks disagreed on a collective's operation, type, count or root. */
  LC_CAUSE_DEADLINE = 3, /* Ranks had not arrived by the optional deadline. */
  LC_CAUSE_ABORTED = 4,  /* A rank called lc_comm_abort, or ran out of a resource. */
} lc_cause;

/* Without `agreed`, `cause` is LC_CAUSE_LOST and there are no `ranks`: see lc_comm_suspicion. */
typedef struct lc_failure {
  lc_cause cause;
  uint64_t sequence; /* The first collective that failed here; a communicator's first is 1. */
  int in_doubt;      /* For want of a quorum: that collective may have succeeded elsewhere. */
  int agreed;        /* A quorum decided `cause`, `sequence` and `ranks`, the same for everyone. */
  const int* ranks;  /* The ranks to blame, if any, ascending. Valid as long as the communicator. */
  size_t rank_count;
} lc_failure;

/* What one rank believes about a failure that was not agreed. Other ranks may believe otherwise,
 * and the suspects may be healthy: it is for logs, not for decisions. */
typedef struct lc_suspicion {
  lc_cause cause;   /* LC_CAUSE_NONE if there is no failure, or it was agreed. */
  const int* ranks; /* Ascending. Valid as long as the communicator. */
  size_t rank_count;
} lc_suspicion;

/* Describes the failure that calls on `comm` have reported. */
LC_API lc_status lc_comm_failure(lc_comm* comm, lc_failure* failure);
LC_API lc_status lc_comm_suspicion(lc_comm* comm, lc_suspicion* suspicion);
/* Calls `notify` once, as soon as this rank knows that `comm` has failed, even if no collective is
 * open. It runs on a thread of the library, or in this call if the failure is known already. It
 * must return promptly and not call the library. It replaces an earlier one, and is dropped by NULL
 * or by entering lc_comm_free. */
typedef void (*lc_failure_fn)(lc_cause cause, const char* text, void* context);
LC_API lc_status lc_comm_on_failure(lc_comm* comm, lc_failure_fn notify, void* context);
/* Fails the communicator on every rank, blaming this one. Not collective. */
LC_API lc_status lc_comm_abort(lc_comm* comm);
/* After a failure, collective over the ranks not blamed: makes a communicator of them, in their
 * old order. Needs an agreed verdict, so two sides of a split never both go on. If more ranks are
 * lost meanwhile, the new communicator fails in its turn and can be shrunk again. A survivor that
 * has no verdict, or frees `comm` instead, counts as lost. */
LC_API lc_status lc_comm_shrink(lc_comm* comm, lc_comm** survivors);
/* Call it at once after a failure, to wait for a verdict that came too late for the error. After
 * LC_OK this rank may try to shrink. lc_failure still names nobody then, so ask lc_comm_job_rank
 * who is left. LC_ERR_NO_QUORUM if no verdict comes, or it leaves this rank out. */
LC_API lc_status lc_comm_await_verdict(lc_comm* comm);
/* After a failure, under `latecomer run`: collective over all ranks of the job, blamed or not, and
 * needs no verdict. Makes a new communicator of them all, as lc_init does; a process that has been
 * restarted in a dead rank's place takes part by calling lc_init. Nothing is carried over: free
 * `comm` and the job's other old communicators, and agree on the state to go on from.
 * If some rank has not come after `timeout_s` (0: LATECOMER_STARTUP_TIMEOUT), it returns
 * LC_ERR_STARTUP, and this rank may call it again or shrink `comm`. */
LC_API lc_status lc_comm_rejoin(lc_comm* comm, double timeout_s, lc_comm** world);
/* The ranks of the job, ascending, for which the latest lc_comm_rejoin on `comm` waited in vain.
 * Valid until the next, or until `comm` is freed. */
LC_API lc_status lc_comm_missing(lc_comm* comm, const int** ranks, size_t* rank_count);
/* Writes this rank's latest collectives (entered, completed, waiting for whom) to `fd` as text. */
LC_API lc_status lc_comm_dump(lc_comm* comm, int fd);

/* ---- Collectives ---- */

typedef enum lc_type {
  LC_FLOAT64,
  LC_FLOAT32,
  LC_INT32,
  LC_UINT32,
  LC_INT64,
  LC_UINT64,
  LC_BYTE, /* Unsigned, 8 bits. */
  /* For LC_MINLOC and LC_MAXLOC: struct { T value; int32_t index; }, padded as C pads it. */
  LC_FLOAT64_INDEX,
  LC_FLOAT32_INDEX,
  LC_INT32_INDEX,
  LC_INT64_INDEX,
  /* The same, as Fortran has them: struct { T value; T index; }. Indices compare as in LC_MIN. */
  LC_FLOAT64_PAIR,
  LC_FLOAT32_PAIR,
  LC_FLOAT16,  /* IEEE 754 binary16. */
  LC_BFLOAT16, /* The upper half of a float. */
  LC_INT8,
  LC_INT16,
  LC_UINT16,
} lc_type;

typedef enum lc_op {
  LC_SUM, /* Floating point: the exact sum, rounded once to nearest-even. Integers wrap. */
  LC_MIN, /* Floating point: -0 is less than +0, and any NaN gives the canonical NaN. */
  LC_MAX,
  LC_MINLOC, /* Among equal values, the lowest index. A NaN beats every number. */
  LC_MAXLOC,
  LC_BIT_AND, /* This and the next five: integers only. */
  LC_BIT_OR,
  LC_BIT_XOR,
  LC_LOGICAL_AND, /* The logical operations yield 0 or 1. */
  LC_LOGICAL_OR,
  LC_LOGICAL_XOR,
  LC_AVG, /* Floating point only: the exact sum over the number of ranks, rounded once. */
} lc_op;

/* The size of one element, or 0 for an unknown type. */
LC_API size_t lc_type_bytes(lc_type type);

typedef struct lc_request lc_request;

/* Waits for a request, frees it and sets `*request` to NULL. Earlier requests of its communicator
 * are then complete too, but each must still be waited for. Waiting for NULL succeeds. */
LC_API lc_status lc_wait(lc_request** request);
/* Waits for all of them, and returns the first error. */
LC_API lc_status lc_wait_all(size_t count, lc_request** requests);
/* As lc_wait if the request has completed or failed; otherwise sets `*done` to 0. */
LC_API lc_status lc_test(lc_request** request, int* done);
/* As lc_test, but first waits for up to `timeout_s`. */
LC_API lc_status lc_wait_for(lc_request** request, double timeout_s, int* done);

/* Local completion is off unless a program calls these, because a value that it has used can still
 * fail. Use it if the program can roll back, above all if one rank is always late. It saves the
 * wait for the agreement: docs/md-loop.md has the figure. See journal/local-completion.md. */

/* Local completion, for programs that can roll back. Returns LC_READY, which is not success, once
 * this rank holds its whole output of this request and of all earlier ones. The value is exact, and
 * both buffers are the caller's again. Whether every rank gets it is still open: the request stays
 * live, and lc_wait gives its outcome. If that is an error, the program must go back to its state
 * before it used the value. A request that is known to have failed returns its error here too. */
LC_API lc_status lc_wait_local(lc_request* request);
/* The same, but returns LC_PENDING instead of waiting. */
LC_API lc_status lc_test_local(lc_request* request);
/* The same, but returns LC_PENDING once it has waited for `timeout_s`. */
LC_API lc_status lc_wait_local_for(lc_request* request, double timeout_s);
/* Waits for the outcome of all this rank's collectives on `comm` so far, and returns the first
 * error. Not collective, and sends nothing. Each request must still be freed by lc_wait. */
LC_API lc_status lc_comm_agree(lc_comm* comm);

/* In place: pass the same pointer twice. Buffers may not overlap in any other way. */
LC_API lc_status lc_allreduce(lc_comm* comm, const void* in, void* out, uint64_t count,
                              lc_type type, lc_op op);
LC_API lc_status lc_iallreduce(lc_comm* comm, const void* in, void* out, uint64_t count,
                               lc_type type, lc_op op, lc_request** request);

/* The exact sum of the terms of all ranks, rounded once, so it has the same bits however they are
 * shared out, and among however many ranks. It makes `sum_count` such sums. `terms` holds this
 * rank's `term_count` terms of the first, then those of the second, and so on. Only `term_count`
 * may differ between ranks, and it may be 0. `type` is LC_FLOAT64 or LC_FLOAT32. A sum of zero is
 * +0. The buffers may overlap. */
LC_API lc_status lc_sum_terms(lc_comm* comm, const void* terms, uint64_t term_count, void* sums,
                              uint64_t sum_count, lc_type type);
LC_API lc_status lc_isum_terms(lc_comm* comm, const void* terms, uint64_t term_count, void* sums,
                               uint64_t sum_count, lc_type type, lc_request** request);

/* `out` is used at the root only. */
LC_API lc_status lc_reduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                           lc_op op, int root);
LC_API lc_status lc_ireduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                            lc_op op, int root, lc_request** request);

/* `in` holds `count` elements for each rank; rank r gets the r-th block reduced. In place: `out`
 * is `in`, or this rank's block of it. */
LC_API lc_status lc_reduce_scatter(lc_comm* comm, const void* in, void* out, uint64_t count,
                                   lc_type type, lc_op op);
LC_API lc_status lc_ireduce_scatter(lc_comm* comm, const void* in, void* out, uint64_t count,
                                    lc_type type, lc_op op, lc_request** request);

LC_API lc_status lc_broadcast(lc_comm* comm, void* data, uint64_t count, lc_type type, int root);
LC_API lc_status lc_ibroadcast(lc_comm* comm, void* data, uint64_t count, lc_type type, int root,
                               lc_request** request);

/* `out` gets `count` elements from each rank. In place: `in` is this rank's block of `out`. */
LC_API lc_status lc_allgather(lc_comm* comm, const void* in, void* out, uint64_t count,
                              lc_type type);
LC_API lc_status lc_iallgather(lc_comm* comm, const void* in, void* out, uint64_t count,
                               lc_type type, lc_request** request);

/* The same with `counts[r]` elements from rank r, in rank order and without gaps. Every rank passes
 * the same list, which is read only during this call. */
LC_API lc_status lc_allgatherv(lc_comm* comm, const void* in, void* out, const uint64_t* counts,
                               lc_type type);
LC_API lc_status lc_iallgatherv(lc_comm* comm, const void* in, void* out, const uint64_t* counts,
                                lc_type type, lc_request** request);

/* This and the next five move one block between each pair of ranks, or between the root and each
 * rank. A buffer holds its blocks in rank order and without gaps. `count` is that of one block. A
 * list has a count for each rank, and is read only during the call. Sender and receiver must give
 * a block the same count. The buffers may overlap in any way. */
LC_API lc_status lc_alltoall(lc_comm* comm, const void* in, void* out, uint64_t count,
                             lc_type type);
LC_API lc_status lc_ialltoall(lc_comm* comm, const void* in, void* out, uint64_t count,
                              lc_type type, lc_request** request);
LC_API lc_status lc_alltoallv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                              const uint64_t* out_counts, lc_type type);
LC_API lc_status lc_ialltoallv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                               const uint64_t* out_counts, lc_type type, lc_request** request);

/* `out` and `out_counts` are used at the root only. */
LC_API lc_status lc_gather(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                           int root);
LC_API lc_status lc_igather(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                            int root, lc_request** request);
LC_API lc_status lc_gatherv(lc_comm* comm, const void* in, uint64_t in_count, void* out,
                            const uint64_t* out_counts, lc_type type, int root);
LC_API lc_status lc_igatherv(lc_comm* comm, const void* in, uint64_t in_count, void* out,
                             const uint64_t* out_counts, lc_type type, int root,
                             lc_request** request);

/* `in` and `in_counts` are used at the root only. */
LC_API lc_status lc_scatter(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                            int root);
LC_API lc_status lc_iscatter(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                             int root, lc_request** request);
LC_API lc_status lc_scatterv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                             uint64_t out_count, lc_type type, int root);
LC_API lc_status lc_iscatterv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                              uint64_t out_count, lc_type type, int root, lc_request** request);

LC_API lc_status lc_barrier(lc_comm* comm);
LC_API lc_status lc_ibarrier(lc_comm* comm, lc_request** request);

typedef struct lc_halo_send {
  int rank;
  const void* data;
  uint64_t bytes;
} lc_halo_send;

typedef struct lc_halo_receive {
  int rank;
  void* data;
  uint64_t bytes;
} lc_halo_receive;

/* Exchanges blocks with any neighbours, this rank included. The n-th block that A sends to B lands
 * in the n-th that B receives from A, and their sizes must be equal. Every rank takes part, even
 * with empty lists. The lists may be reused as soon as the call returns. If a rank's left and right
 * neighbours may be the same rank, use lc_halo_tagged. */
LC_API lc_status lc_halo(lc_comm* comm, const lc_halo_send* sends, size_t send_count,
                         const lc_halo_receive* receives, size_t receive_count);
LC_API lc_status lc_ihalo(lc_comm* comm, const lc_halo_send* sends, size_t send_count,
                          const lc_halo_receive* receives, size_t receive_count,
                          lc_request** request);

/* The same with tags, from 0 to 32767, for when two of a rank's neighbours may be the same rank.
 * The n-th block that A sends to B with a tag lands in the n-th that B receives from A with that
 * tag. A block with a negative rank, such as LC_NO_RANK or MPI_PROC_NULL, is skipped. */
enum { LC_NO_RANK = -1 };

typedef struct lc_tagged_send {
  int rank;
  int tag;
  const void* data;
  uint64_t bytes;
} lc_tagged_send;

typedef struct lc_tagged_receive {
  int rank;
  int tag;
  void* data;
  uint64_t bytes;
} lc_tagged_receive;

LC_API lc_status lc_halo_tagged(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                                const lc_tagged_receive* receives, size_t receive_count);
LC_API lc_status lc_ihalo_tagged(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                                 const lc_tagged_receive* receives, size_t receive_count,
                                 lc_request** request);

/* The same for a receiver that does not know the sizes. It gives each block a capacity, and gets
 * its length in `*bytes` together with its data: 0 for a block that is skipped. A block that is too
 * long is a mismatch on all ranks, and none of it is written. Ranks may mix the three forms. */
typedef struct lc_bounded_receive {
  int rank;
  int tag;
  void* data;
  uint64_t capacity;
  uint64_t* bytes;
} lc_bounded_receive;

LC_API lc_status lc_halo_bounded(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                                 const lc_bounded_receive* receives, size_t receive_count);
LC_API lc_status lc_ihalo_bounded(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                                  const lc_bounded_receive* receives, size_t receive_count,
                                  lc_request** request);

/* ---- Checkpoints in memory ---- */

/* A checkpoint has one *part* from each rank. A rank has one checkpoint, whichever communicator
 * saved it. It outlasts shrinks and rejoins, and goes with the last communicator. A rank may have
 * one save or restore open at a time. See docs/failures.md. */

/* Succeeds only once every rank's part is also in the memory of a rank on another node, or of
 * another rank if there is one node. The last checkpoint is kept until then. Sizes may differ. */
LC_API lc_status lc_save(lc_comm* comm, const void* data, uint64_t bytes);
LC_API lc_status lc_isave(lc_comm* comm, const void* data, uint64_t bytes, lc_request** request);

/* Finds the newest checkpoint whose save may have succeeded on any rank, even on a lost one. Gives
 * each part to one rank: that which saved it, or another if that is not in `comm`. Each part has
 * two copies again afterwards. If one has none, or the newest cannot be known, it returns
 * LC_ERR_CHECKPOINT_LOST and changes nothing. */
LC_API lc_status lc_restore(lc_comm* comm);
LC_API lc_status lc_irestore(lc_comm* comm, lc_request** request);

typedef struct lc_part {
  int rank; /* That saved it, in the communicator of the save. */
  const void* data;
  uint64_t bytes;
} lc_part;

typedef struct lc_checkpoint {
  int ranks;            /* So many saved it, or 0 if the ranks have no checkpoint. */
  const lc_part* parts; /* Those for this rank, in the order of their ranks. */
  size_t part_count;
} lc_checkpoint;

/* What the restore has given to this rank. Not collective. It is valid until this rank starts
 * another save or restore, or frees its last communicator. */
LC_API lc_status lc_restored(lc_comm* comm, lc_checkpoint* checkpoint);

/* ---- Library buffers ---- */

/* These are off unless a program calls them, because it must give up its own buffers, and a shared
 * result is read-only. Use them for long vectors on nodes of several ranks. They save two copies:
 * docs/md-loop.md has the figures. See journal/ordinary-programs.md. */

/* Memory that the node's other ranks can read, so that a reduction takes its input from there
 * without a copy. Not collective. It serves every communicator that descends from the same
 * lc_init, and lasts until lc_free or until the last of those is freed. Requests that are open at
 * lc_free keep it until they end. */
LC_API lc_status lc_alloc(lc_comm* comm, uint64_t bytes, void** buffer);
LC_API lc_status lc_free(lc_comm* comm, void* buffer);

/* An allreduce with one read-only result for the whole node, so that nothing is copied out. Every
 * rank must use this form. `*result` is set once the request is ready or has succeeded, and valid
 * until this rank passes it to lc_release or frees the communicator. */
LC_API lc_status lc_allreduce_shared(lc_comm* comm, const void* in, const void** result,
                                     uint64_t count, lc_type type, lc_op op);
LC_API lc_status lc_iallreduce_shared(lc_comm* comm, const void* in, const void** result,
                                      uint64_t count, lc_type type, lc_op op, lc_request** request);
LC_API lc_status lc_release(lc_comm* comm, const void* result);

#ifdef __cplusplus
}
#endif

#endif
