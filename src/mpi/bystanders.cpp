#include "mpi/bystanders.hpp"

#include "mpi/blocking_call.hpp"
#include "mpi/carried_sum.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/process.hpp"

namespace lc::mpi {

namespace {

template <typename Narrow, typename Wide, typename... More>
int pass_on(const ReductionCall& call, Narrow narrow, Wide wide, More... more) {
  const auto with = [&](auto real, auto count) {
    return real(call.in, call.out, count, call.type_and_op.datatype, call.type_and_op.op,
                call.root.value(), call.comm, more...);
  };
  const MPI_Count count = call.counts(0);
  return std::in_range<int>(count) ? with(narrow, static_cast<int>(count)) : with(wide, count);
}

}  // namespace

bool must_be_closed(const ReductionCall& call) {
  const Process& process = Process::instance();
  return process.has_started() && call.has_bystanders() &&
         process.choice().disposition(call.call, Case::kExactSum, Choice::kNever - 1) ==
             Disposition::kTaken;
}

int reduce_and_close(const ReductionCall& call, MPI_Request* request) {
  if (!request) {
    return block_in_mpi([&] {
      const int code = pass_on(call, LC_REAL(Reduce), LC_REAL_NEWER(Reduce_c));
      return code != MPI_SUCCESS ? code : LC_REAL(Barrier)(call.comm);
    });
  }
  Backlog::flush_for(call.comm);
  const int code = pass_on(call, LC_REAL(Ireduce), LC_REAL_NEWER(Ireduce_c), request);
  if (code != MPI_SUCCESS) return code;
  const auto reduce = std::make_shared<CarriedSum>(call.comm, *request);
  *request = Process::instance().requests().start(reduce, known_as(call.comm));
  return code;
}

int init_reduce_and_close(const ReductionCall& call, std::shared_ptr<CarriedSum>& made) {
  MPI_Request request = MPI_REQUEST_NULL;
  const int code = pass_on(call, LC_REAL_NEWER(Reduce_init), LC_REAL_NEWER(Reduce_init_c),
                           MPI_INFO_NULL, &request);
  if (code != MPI_SUCCESS) return code;
  made = std::make_shared<CarriedSum>(call.comm, request);
  return made->make_persistent();
}

}  // namespace lc::mpi
