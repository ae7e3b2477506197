#include "latecomer/extension.h"
#include "runtime/block_calls.hpp"
#include "runtime/issue.hpp"

using enum lc::protocol::Purpose;
using namespace lc::runtime;

namespace {

auto blocks(const void* in, void* out, BlockCall call) {
  return [=](Request& request, const Group& group) {
    prepare_block_call(request, group, call, in, out);
  };
}

}  // namespace

lc_status lc_alltoall(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type) {
  return run(__func__, comm, blocks(in, out, {kAlltoall, {count}, {count}, type}));
}

lc_status lc_ialltoall(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                       lc_request** request) {
  return start(__func__, comm, blocks(in, out, {kAlltoall, {count}, {count}, type}), request);
}

lc_status lc_alltoallv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                       const uint64_t* out_counts, lc_type type) {
  return run(__func__, comm,
             blocks(in, out, {kAlltoall, Counts::of(in_counts), Counts::of(out_counts), type}));
}

lc_status lc_ialltoallv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                        const uint64_t* out_counts, lc_type type, lc_request** request) {
  return lc_ialltoallv_tagged(comm, in, in_counts, out, out_counts, type, 0, request);
}

lc_status lc_ialltoallv_tagged(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                               const uint64_t* out_counts, lc_type type, int tag,
                               lc_request** request) {
  const BlockCall call{kAlltoall, Counts::of(in_counts), Counts::of(out_counts), type, 0, tag};
  return start("lc_ialltoallv", comm, blocks(in, out, call), request);
}

lc_status lc_gather(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                    int root) {
  return run(__func__, comm, blocks(in, out, {kGather, {count}, {count}, type, root}));
}

lc_status lc_igather(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                     int root, lc_request** request) {
  return start(__func__, comm, blocks(in, out, {kGather, {count}, {count}, type, root}), request);
}

lc_status lc_gatherv(lc_comm* comm, const void* in, uint64_t in_count, void* out,
                     const uint64_t* out_counts, lc_type type, int root) {
  return run(__func__, comm,
             blocks(in, out, {kGather, {in_count}, Counts::of(out_counts), type, root}));
}

lc_status lc_igatherv(lc_comm* comm, const void* in, uint64_t in_count, void* out,
                      const uint64_t* out_counts, lc_type type, int root, lc_request** request) {
  return lc_igatherv_tagged(comm, in, in_count, out, out_counts, type, root, 0, request);
}

lc_status lc_igatherv_tagged(lc_comm* comm, const void* in, uint64_t in_count, void* out,
                             const uint64_t* out_counts, lc_type type, int root, int tag,
                             lc_request** request) {
  const BlockCall call{kGather, {in_count}, Counts::of(out_counts), type, root, tag};
  return start("lc_igatherv", comm, blocks(in, out, call), request);
}

lc_status lc_scatter(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                     int root) {
  return run(__func__, comm, blocks(in, out, {kScatter, {count}, {count}, type, root}));
}

lc_status lc_iscatter(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                      int root, lc_request** request) {
  return start(__func__, comm, blocks(in, out, {kScatter, {count}, {count}, type, root}), request);
}

lc_status lc_scatterv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                      uint64_t out_count, lc_type type, int root) {
  return run(__func__, comm,
             blocks(in, out, {kScatter, Counts::of(in_counts), {out_count}, type, root}));
}

lc_status lc_iscatterv(lc_comm* comm, const void* in, const uint64_t* in_counts, void* out,
                       uint64_t out_count, lc_type type, int root, lc_request** request) {
  return start(__func__, comm,
               blocks(in, out, {kScatter, Counts::of(in_counts), {out_count}, type, root}),
               request);
}
