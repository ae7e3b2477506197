// Stands between the back end and the library, and notes the buffers of the last sum of bfloat16.

#include "latecomer/latecomer.h"

__typeof__(&lc_iallreduce) real_iallreduce;  // The test sets it.
const void* spied_buffers[2];

lc_status lc_iallreduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                        lc_op op, lc_request** request) {
  if (type == LC_BFLOAT16) {
    spied_buffers[0] = in;
    spied_buffers[1] = out;
  }
  return real_iallreduce(comm, in, out, count, type, op, request);
}
