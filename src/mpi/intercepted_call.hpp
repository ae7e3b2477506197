#pragma once

#include "mpi/float_sum.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

// MPI's code for a call that was taken. Nothing for one that must go to the real MPI.
using MaybeStatus = std::optional<int>;

// One collective call on its way through the shim: first the checks, any of which may decline it,
// then `take`, and for a sum that was not taken `carry`. A check may look only at what MPI requires
// to be equal on all ranks. interpose_collectives.cpp defines MPI_Allreduce and the rest, and
// collectives.cpp their checks.
class InterceptedCall {
 public:
  // `request` is null for a blocking call.
  InterceptedCall(Call call, MPI_Comm comm, MPI_Request* request, TypeAndOp type_and_op = {});
  // The start of a persistent sum, which is taken on `comm` if its `disposition` says so.
  InterceptedCall(Call call, const std::shared_ptr<Communicator>& comm, Disposition disposition,
                  MPI_Request* request, TypeAndOp type_and_op);
  InterceptedCall(const InterceptedCall&) = delete;
  ~InterceptedCall() {
    if (disposition_ && Meter::is_on())
      Meter::Scope::reroute_innermost(route_of(carried_ ? Disposition::kCarried : *disposition_));
    if (disposition_ && process_.call_counts()) count();
  }

  // Whether no check has declined the call yet. Once one has, the arguments must be left alone: on
  // an intercommunicator some mean nothing.
  bool open() const { return comm_ != nullptr; }
  Call call() const { return call_; }
  // Valid only while the call is open.
  Communicator& comm() const { return **comm_; }

  // Declines the call unless `condition` holds. Returns whether it is still open.
  bool require(bool condition, Disposition otherwise);

  void note_exact_sum() { exact_sum_ = true; }

  // Calls `issue(comm, staging, request)`, which passes the call to the library. The request is
  // null if the call is to block. `bytes` is what the choice by size looks at.
  template <typename Issue>
  MaybeStatus take(int64_t bytes, Issue issue) {
    if (!accept(bytes)) return std::nullopt;
    if (const auto& error = comm().set_up_error()) {
      if (request_) *request_ = MPI_REQUEST_NULL;
      return comm().raise(*error);
    }
    std::shared_ptr<Pending> pending;
    try {
      if (!request_) {
        Staging staging;
        const lc_status status = issue(comm().library(), staging, nullptr);
        if (const auto error = staging.finish(status == LC_OK)) return comm().raise(*error);
        return code_for(status);
      }
      pending = std::make_shared<Pending>();
      pending->comm = *comm_;
      const lc_status status = issue(comm().library(), pending->staging, &pending->request);
      *request_ = status == LC_OK ? process_.requests().add(pending) : MPI_REQUEST_NULL;
      return code_for(status);
    } catch (const std::exception& error) {
      // The other ranks would wait for this one for ever.
      lc_comm_abort(comm().library());
      if (pending) lc_wait(&pending->request);  // It has the buffers.
      return comm().raise(error.what());
    }
  }

  // Whether it was declined for a reason for which a floating-point sum is carried.
  bool may_be_carried() const {
    return disposition_ == Disposition::kDatatype || disposition_ >= Disposition::kHuge;
  }
  // Unless the choice leaves it out.
  MaybeStatus carry(const FloatSum& sum);
  // The start of a persistent sum, which the choice includes.
  void note_carried() { carried_ = true; }

 private:
  bool accept(int64_t bytes);
  int carry_blocking(const FloatSum& sum) const;
  void count() const;
  int code_for(lc_status status) const {
    return status == LC_OK ? MPI_SUCCESS : comm().raise_failure(lc_last_error());
  }

  Process& process_ = Process::instance();
  Session* session_ = Session::current();
  Call call_;
  MPI_Request* request_;
  TypeAndOp type_and_op_;
  bool exact_sum_ = false;
  bool persistent_ = false;
  bool carried_ = false;
  std::optional<Disposition> disposition_;  // Once it is taken or declined.
  const std::shared_ptr<Communicator>* comm_ = nullptr;
};

// Calls the blocking or the request form of one of the library's collectives.
template <typename Blocking, typename Nonblocking, typename... Arguments>
lc_status call_either(Blocking blocking, Nonblocking nonblocking, lc_request** request,
                      Arguments... arguments) {
  return request ? nonblocking(arguments..., request) : blocking(arguments...);
}

}  // namespace lc::mpi
