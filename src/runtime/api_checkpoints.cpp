#include "runtime/checkpoints/calls.hpp"
#include "runtime/issue.hpp"

using namespace lc::runtime;

namespace {

auto save(lc_comm* comm, const void* data, uint64_t bytes) {
  return [=](Request& request, const Group&) {
    checkpoints::prepare_save(request, unwrap(comm), data, bytes);
  };
}

auto restore(lc_comm* comm) {
  return
      [=](Request& request, const Group&) { checkpoints::prepare_restore(request, unwrap(comm)); };
}

}  // namespace

lc_status lc_save(lc_comm* comm, const void* data, uint64_t bytes) {
  return run(__func__, comm, save(comm, data, bytes));
}

lc_status lc_isave(lc_comm* comm, const void* data, uint64_t bytes, lc_request** request) {
  return start(__func__, comm, save(comm, data, bytes), request);
}

lc_status lc_restore(lc_comm* comm) { return run(__func__, comm, restore(comm)); }

lc_status lc_irestore(lc_comm* comm, lc_request** request) {
  return start(__func__, comm, restore(comm), request);
}

lc_status lc_restored(lc_comm* comm, lc_checkpoint* checkpoint) {
  return guarded(__func__, comm, [&] {
    require(checkpoint != nullptr, "the pointer for the checkpoint is null");
    *checkpoint = checkpoints::restored_to(unwrap(comm));
  });
}
