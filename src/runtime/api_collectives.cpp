#include <ranges>

#include "base/clock.hpp"
#include "latecomer/extension.h"
#include "runtime/checkpoints/calls.hpp"
#include "runtime/issue.hpp"
#include "runtime/lifecycle.hpp"
#include "runtime/sums_of_terms.hpp"

using lc::protocol::Kind;
using namespace lc::runtime;

namespace {

auto vector(VectorArguments arguments) {
  return [=](Request& request, const Group& group) { prepare(request, group, arguments); };
}

auto shared(const void* in, const void** result, uint64_t count, lc_type type, lc_op op) {
  return [=](Request& request, const Group& group) {
    prepare_shared(request, group, {Kind::kAllreduce, in, nullptr, count, type, op}, result);
  };
}

auto uneven(const void* in, void* out, const uint64_t* counts, lc_type type) {
  return [=](Request& request, const Group& group) {
    prepare_allgatherv(request, group, {Kind::kAllgatherv, in, out, 0, type}, counts);
  };
}

auto sums_of_terms(lc_comm* comm, TermArguments arguments) {
  return
      [=](Request& request, const Group&) { prepare_sum_terms(request, unwrap(comm), arguments); };
}

template <typename Send, typename Receive>
auto halo(const Send* sends, size_t send_count, const Receive* receives, size_t receive_count) {
  return [=](Request& request, const Group& group) {
    prepare_halo(request, group, sends, send_count, receives, receive_count);
  };
}

Request* request_at(lc_request** handle) {
  require(handle != nullptr, "the pointer to the request is null");
  return reinterpret_cast<Request*>(*handle);
}

lc::Time limit_after(double timeout_s) {
  constexpr double kLongestTimeoutS = 1e9;  // Much more would overflow the clock.
  require(timeout_s >= 0, "the timeout is negative");
  const std::chrono::duration<double> timeout(std::min(timeout_s, kLongestTimeoutS));
  return lc::monotonic_now() + std::chrono::duration_cast<lc::Duration>(timeout);
}

// The idle hook may end a request while a call further out is still waiting for it.
struct LetGo {
  void operator()(Request* request) const noexcept {
    if (--request->holders == 0) RecycleRequest()(request);
  }
};
using HeldRequest = std::unique_ptr<Request, LetGo>;

HeldRequest hold(Request* request) {
  if (request) ++request->holders;
  return HeldRequest(request);
}

// In these three, `advance` waits for a pending request, or only tests it if `polling`.
template <typename Advance>
void advance_if_pending(Request* request, bool polling, Advance advance) {
  if (!request) return;
  const auto keeper = request->keeper.lock();
  if (!request->pending()) return;
  const Trace::InLibrary in_library(unless_inherited(*request->comm).process()->trace(), polling);
  advance(*request);
}

template <typename Advance>
lc_status complete(const char* function, lc_request** handle, int* done, bool polling,
                   Advance advance) {
  return guarded(function, nullptr, [&] {
    require(done != nullptr, "the pointer for the flag is null");
    const HeldRequest request = hold(request_at(handle));
    advance_if_pending(request.get(), polling, advance);
    *done = !request || !request->pending();
    if (!*done || !request) return;
    if (request_at(handle) == request.get()) *handle = nullptr;
    if (!std::exchange(request->is_collected, true)) --request->holders;
    check(*request);
  });
}

template <typename Advance>
lc_status complete_locally(const char* function, lc_request* handle, bool polling,
                           Advance advance) {
  auto* request = reinterpret_cast<Request*>(handle);
  if (!request) return LC_READY;
  bool ready = false;
  const lc_status status = guarded(function, nullptr, [&] {
    const HeldRequest held = hold(request);
    advance_if_pending(request, polling, advance);
    const bool ended = !request->pending();
    if (ended) check(*request);
    ready = ended || request->ready;
  });
  return status != LC_OK ? status : ready ? LC_READY : LC_PENDING;
}

}  // namespace

size_t lc_type_bytes(lc_type type) { return lc::sum::element_bytes(type); }

void lc_block_in_next_start(double timeout_s) {
  patience_of_next_start =
      std::chrono::duration_cast<lc::Duration>(std::chrono::duration<double>(timeout_s));
}

lc_status lc_wait(lc_request** request) {
  int done = 0;
  return complete(__func__, request, &done, /*polling=*/false,
                  [](Request& own) { own.comm->wait(own); });
}

lc_status lc_wait_all(size_t count, lc_request** requests) {
  const lc_status listed = guarded(__func__, nullptr, [&] {
    require(requests != nullptr || count == 0, "the list of requests is null");
  });
  if (listed != LC_OK) return listed;
  lc_status first = LC_OK;
  std::optional<ErrorText> first_text;
  // Backwards, since a wait that leaves later requests open hands the engine back to its thread.
  for (lc_request*& request : std::span(requests, count) | std::views::reverse) {
    const lc_status status = lc_wait(&request);
    if (status == LC_OK) continue;
    first = status;
    first_text = last_error();
  }
  if (first_text) last_error() = *first_text;
  return first;
}

lc_status lc_test(lc_request** request, int* done) {
  return complete(__func__, request, done, /*polling=*/true,
                  [](Request& own) { own.comm->test(own); });
}

lc_status lc_wait_for(lc_request** request, double timeout_s, int* done) {
  return complete(__func__, request, done, /*polling=*/false,
                  [&](Request& own) { own.comm->wait(own, limit_after(timeout_s)); });
}

lc_status lc_wait_local(lc_request* request) {
  return complete_locally(__func__, request, /*polling=*/false,
                          [](Request& own) { own.comm->wait_local(own); });
}

lc_status lc_test_local(lc_request* request) {
  return complete_locally(__func__, request, /*polling=*/true,
                          [](Request& own) { own.comm->test_local(own); });
}

lc_status lc_wait_local_for(lc_request* request, double timeout_s) {
  return complete_locally(__func__, request, /*polling=*/false,
                          [&](Request& own) { own.comm->wait_local(own, limit_after(timeout_s)); });
}

lc_status lc_comm_agree(lc_comm* comm) {
  return guarded(__func__, comm, [&] {
    const Trace::InLibrary in_library(unwrap(comm).process()->trace());
    unwrap(comm).agree();
    checkpoints::check_open_restore(unwrap(comm));
  });
}

lc_status lc_allreduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                       lc_op op) {
  return run(__func__, comm, vector({Kind::kAllreduce, in, out, count, type, op}));
}

lc_status lc_iallreduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                        lc_op op, lc_request** request) {
  return start(__func__, comm, vector({Kind::kAllreduce, in, out, count, type, op}), request);
}

lc_status lc_allreduce_shared(lc_comm* comm, const void* in, const void** result, uint64_t count,
                              lc_type type, lc_op op) {
  return run(__func__, comm, shared(in, result, count, type, op));
}

lc_status lc_iallreduce_shared(lc_comm* comm, const void* in, const void** result, uint64_t count,
                               lc_type type, lc_op op, lc_request** request) {
  return start(__func__, comm, shared(in, result, count, type, op), request);
}

lc_status lc_sum_terms(lc_comm* comm, const void* terms, uint64_t term_count, void* sums,
                       uint64_t sum_count, lc_type type) {
  return run(__func__, comm, sums_of_terms(comm, {terms, term_count, sums, sum_count, type}));
}

lc_status lc_isum_terms(lc_comm* comm, const void* terms, uint64_t term_count, void* sums,
                        uint64_t sum_count, lc_type type, lc_request** request) {
  return start(__func__, comm, sums_of_terms(comm, {terms, term_count, sums, sum_count, type}),
               request);
}

lc_status lc_reduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                    lc_op op, int root) {
  return run(__func__, comm, vector({Kind::kReduce, in, out, count, type, op, root}));
}

lc_status lc_ireduce(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                     lc_op op, int root, lc_request** request) {
  return start(__func__, comm, vector({Kind::kReduce, in, out, count, type, op, root}), request);
}

lc_status lc_reduce_scatter(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                            lc_op op) {
  return run(__func__, comm, vector({Kind::kReduceScatter, in, out, count, type, op}));
}

lc_status lc_ireduce_scatter(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                             lc_op op, lc_request** request) {
  return start(__func__, comm, vector({Kind::kReduceScatter, in, out, count, type, op}), request);
}

lc_status lc_broadcast(lc_comm* comm, void* data, uint64_t count, lc_type type, int root) {
  return run(__func__, comm, vector({Kind::kBroadcast, data, data, count, type, LC_BIT_OR, root}));
}

lc_status lc_ibroadcast(lc_comm* comm, void* data, uint64_t count, lc_type type, int root,
                        lc_request** request) {
  return start(__func__, comm, vector({Kind::kBroadcast, data, data, count, type, LC_BIT_OR, root}),
               request);
}

lc_status lc_allgather(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type) {
  return run(__func__, comm, vector({Kind::kAllgather, in, out, count, type}));
}

lc_status lc_iallgather(lc_comm* comm, const void* in, void* out, uint64_t count, lc_type type,
                        lc_request** request) {
  return start(__func__, comm, vector({Kind::kAllgather, in, out, count, type}), request);
}

lc_status lc_allgatherv(lc_comm* comm, const void* in, void* out, const uint64_t* counts,
                        lc_type type) {
  return run(__func__, comm, uneven(in, out, counts, type));
}

lc_status lc_iallgatherv(lc_comm* comm, const void* in, void* out, const uint64_t* counts,
                         lc_type type, lc_request** request) {
  return start(__func__, comm, uneven(in, out, counts, type), request);
}

lc_status lc_barrier(lc_comm* comm) { return run(__func__, comm, vector({Kind::kBarrier})); }

lc_status lc_ibarrier(lc_comm* comm, lc_request** request) {
  return start(__func__, comm, vector({Kind::kBarrier}), request);
}

lc_status lc_halo(lc_comm* comm, const lc_halo_send* sends, size_t send_count,
                  const lc_halo_receive* receives, size_t receive_count) {
  return run(__func__, comm, halo(sends, send_count, receives, receive_count));
}

lc_status lc_ihalo(lc_comm* comm, const lc_halo_send* sends, size_t send_count,
                   const lc_halo_receive* receives, size_t receive_count, lc_request** request) {
  return start(__func__, comm, halo(sends, send_count, receives, receive_count), request);
}

lc_status lc_halo_tagged(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                         const lc_tagged_receive* receives, size_t receive_count) {
  return run(__func__, comm, halo(sends, send_count, receives, receive_count));
}

lc_status lc_ihalo_tagged(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                          const lc_tagged_receive* receives, size_t receive_count,
                          lc_request** request) {
  return start(__func__, comm, halo(sends, send_count, receives, receive_count), request);
}

lc_status lc_halo_bounded(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                          const lc_bounded_receive* receives, size_t receive_count) {
  return run(__func__, comm, halo(sends, send_count, receives, receive_count));
}

lc_status lc_ihalo_bounded(lc_comm* comm, const lc_tagged_send* sends, size_t send_count,
                           const lc_bounded_receive* receives, size_t receive_count,
                           lc_request** request) {
  return start(__func__, comm, halo(sends, send_count, receives, receive_count), request);
}
