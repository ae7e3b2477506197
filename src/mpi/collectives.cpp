#include "mpi/collectives.hpp"

#include <climits>
#include <numeric>

#include "base/error.hpp"
#include "mpi/bystanders.hpp"

namespace lc::mpi {

namespace {

// A reduction's arguments as the library takes them.
struct Vector {
  uint64_t count;
  lc_type type;
  lc_op op;
  std::optional<PairLayout> pair;

  int64_t bytes() const { return count * lc_type_bytes(type); }
  int64_t programs_bytes() const { return pair ? bytes() / pair->copies() : bytes(); }
  const void* source(Staging& staging, const void* in, int blocks = 1) const {
    return staging.source(in, blocks * bytes(), pair);
  }
  void* target(Staging& staging, void* out) const {
    return staging.target_around(out, bytes(), 0, bytes(), pair);
  }
};

std::optional<Vector> check_reduction(InterceptedCall& intercepted, int64_t count,
                                      MPI_Datatype type, MPI_Op op) {
  intercepted.require(count >= 0, Disposition::kInvalid);
  intercepted.require(count > 0, Disposition::kEmpty);
  const std::optional<lc_op> our_op = operation_of(op);
  if (!intercepted.require(our_op.has_value(), Disposition::kOperation)) return std::nullopt;
  const std::optional<Reduction> reduction = reduction_of(type, *our_op);
  if (!intercepted.require(reduction.has_value(), Disposition::kDatatype)) return std::nullopt;
  if (reduction->adds_floats()) intercepted.note_exact_sum();
  const uint64_t lanes = reduction->pair ? reduction->pair->copies() : reduction->lanes;
  return Vector{count * lanes, reduction->type, reduction->op, reduction->pair};
}

bool check_root(InterceptedCall& intercepted, int root) {
  return intercepted.open() &&
         intercepted.require(0 <= root && root < intercepted.comm().size(), Disposition::kInvalid);
}

// Some rank may have to pack them, and MPI_Pack counts in an int.
bool check_copy(InterceptedCall& intercepted, int64_t bytes) {
  intercepted.require(bytes > 0, Disposition::kEmpty);
  return intercepted.require(bytes <= INT_MAX, Disposition::kHuge);
}

// How a reduce-scatter's vector is divided, in elements.
struct Division {
  int64_t total = 0;
  int64_t before_own = 0;
  bool equal = true;
};

Division check_division(InterceptedCall& intercepted, const Counts& counts) {
  Division division;
  intercepted.require(counts != nullptr, Disposition::kInvalid);
  for (int rank = 0; intercepted.open() && rank < intercepted.comm().size(); ++rank) {
    if (rank == intercepted.comm().rank()) division.before_own = division.total;
    division.total += counts(rank);
    division.equal &= counts(rank) == counts(0);
    intercepted.require(counts(rank) >= 0, Disposition::kInvalid);
  }
  return division;
}

// For the two reductions with a result on every rank.
template <typename Blocking, typename Nonblocking>
MaybeStatus reduce_for_all(InterceptedCall& intercepted, Blocking blocking, Nonblocking nonblocking,
                           const void* in, void* out, int64_t count, MPI_Datatype type, MPI_Op op) {
  const std::optional<Vector> vector = check_reduction(intercepted, count, type, op);
  if (!vector) return std::nullopt;
  const int blocks = intercepted.call() == Call::kAllreduce ? 1 : intercepted.comm().size();
  const int64_t bytes = vector->programs_bytes();
  return intercepted.take(bytes, [&](lc_comm* comm, Staging& staging, lc_request** request) {
    return call_either(blocking, nonblocking, request, comm,
                       vector->source(staging, in == MPI_IN_PLACE ? out : in, blocks),
                       vector->target(staging, out), vector->count, vector->type, vector->op);
  });
}

// The library's blocks are equal. Padding to the longest could multiply the vector by the number of
// ranks, so with unequal ones every rank gets the whole result and keeps its own block.
MaybeStatus take_reduce_scatter(InterceptedCall& intercepted, const void* in, void* out,
                                const Counts& counts, MPI_Datatype type, MPI_Op op) {
  const Division division = check_division(intercepted, counts);
  if (!intercepted.open()) return std::nullopt;
  const int64_t own = counts(intercepted.comm().rank());
  if (division.equal)
    return reduce_for_all(intercepted, lc_reduce_scatter, lc_ireduce_scatter, in, out, own, type,
                          op);

  const std::optional<Vector> vector = check_reduction(intercepted, division.total, type, op);
  if (!vector || !check_copy(intercepted, vector->programs_bytes())) return std::nullopt;
  const int64_t element_bytes = vector->bytes() / division.total;
  const int64_t mean_bytes = vector->programs_bytes() / intercepted.comm().size();
  return intercepted.take(mean_bytes, [&](lc_comm* ours, Staging& staging, lc_request** pending) {
    void* whole =
        staging.target_around(out, own * element_bytes, division.before_own * element_bytes,
                              vector->bytes(), vector->pair);
    return call_either(lc_allreduce, lc_iallreduce, pending, ours,
                       vector->source(staging, in == MPI_IN_PLACE ? out : in), whole, vector->count,
                       vector->type, vector->op);
  });
}

MaybeStatus take_reduce(InterceptedCall& intercepted, const void* in, void* out, int64_t count,
                        MPI_Datatype type, MPI_Op op, int root) {
  check_root(intercepted, root);
  const std::optional<Vector> vector = check_reduction(intercepted, count, type, op);
  if (!vector) return std::nullopt;
  void* result = intercepted.comm().rank() == root ? out : nullptr;
  const int64_t bytes = vector->programs_bytes();
  return intercepted.take(bytes, [&](lc_comm* ours, Staging& staging, lc_request** pending) {
    return call_either(lc_reduce, lc_ireduce, pending, ours,
                       vector->source(staging, in == MPI_IN_PLACE ? result : in),
                       result ? vector->target(staging, result) : nullptr, vector->count,
                       vector->type, vector->op, root);
  });
}

// `take(intercepted)` tries to have the library do the reduction.
template <typename Take>
MaybeStatus take_or_carry(const ReductionCall& call, MPI_Request* request, Take take) {
  InterceptedCall intercepted(call.call, call.comm, request, call.type_and_op);
  const MaybeStatus code = take(intercepted);
  if (!intercepted.may_be_carried()) return code;
  std::optional<FloatSum> sum;
  try {
    sum = FloatSum::of(call);
  } catch (const Error& error) {
    if (request) *request = MPI_REQUEST_NULL;
    return raise_on(call.comm, error.what());
  }
  return sum ? intercepted.carry(*sum) : std::nullopt;
}

}  // namespace

MaybeStatus allreduce(const void* in, void* out, int64_t count, MPI_Datatype type, MPI_Op op,
                      MPI_Comm comm, MPI_Request* request) {
  const ReductionCall call{Call::kAllreduce, in, out, counts_of(count), {type, op}, comm};
  return take_or_carry(call, request, [&](InterceptedCall& intercepted) {
    return reduce_for_all(intercepted, lc_allreduce, lc_iallreduce, in, out, count, type, op);
  });
}

MaybeStatus reduce_scatter_block(const void* in, void* out, int64_t count, MPI_Datatype type,
                                 MPI_Op op, MPI_Comm comm, MPI_Request* request) {
  const ReductionCall call{Call::kReduceScatterBlock, in, out, counts_of(count), {type, op}, comm};
  return take_or_carry(call, request, [&](InterceptedCall& intercepted) {
    return reduce_for_all(intercepted, lc_reduce_scatter, lc_ireduce_scatter, in, out, count, type,
                          op);
  });
}

MaybeStatus reduce_scatter(const void* in, void* out, const Counts& counts, MPI_Datatype type,
                           MPI_Op op, MPI_Comm comm, MPI_Request* request) {
  const ReductionCall call{Call::kReduceScatter, in, out, counts, {type, op}, comm};
  return take_or_carry(call, request, [&](InterceptedCall& intercepted) {
    return take_reduce_scatter(intercepted, in, out, counts, type, op);
  });
}

MaybeStatus reduce(const void* in, void* out, int64_t count, MPI_Datatype type, MPI_Op op, int root,
                   MPI_Comm comm, MPI_Request* request) {
  const ReductionCall call{Call::kReduce, in, out, counts_of(count), {type, op}, comm, root};
  const MaybeStatus code = take_or_carry(call, request, [&](InterceptedCall& intercepted) {
    return take_reduce(intercepted, in, out, count, type, op, root);
  });
  return code || !must_be_closed(call) ? code : reduce_and_close(call, request);
}

MaybeStatus bcast(void* data, int64_t count, MPI_Datatype type, int root, MPI_Comm comm,
                  MPI_Request* request) {
  InterceptedCall intercepted(Call::kBcast, comm, request, {type});
  const Elements elements{data, count, type};
  if (!check_root(intercepted, root) ||
      !intercepted.require(elements.valid(), Disposition::kInvalid))
    return std::nullopt;
  const int64_t bytes = elements.bytes();
  check_copy(intercepted, bytes);
  return intercepted.take(bytes, [&](lc_comm* ours, Staging& staging, lc_request** pending) {
    void* plain = intercepted.comm().rank() == root ? const_cast<void*>(staging.source(elements))
                                                    : staging.target(elements);
    return call_either(lc_broadcast, lc_ibroadcast, pending, ours, plain, bytes, LC_BYTE, root);
  });
}

MaybeStatus allgather(const void* in, int64_t in_count, MPI_Datatype in_type, void* out,
                      int64_t out_count, MPI_Datatype out_type, MPI_Comm comm,
                      MPI_Request* request) {
  InterceptedCall intercepted(Call::kAllgather, comm, request, {out_type});
  const Elements first{out, out_count, out_type};
  if (!intercepted.require(first.valid(), Disposition::kInvalid)) return std::nullopt;
  const Elements own = in == MPI_IN_PLACE
                           ? first.after_elements(intercepted.comm().rank() * out_count)
                           : Elements{in, in_count, in_type};
  const Elements all{out, out_count * intercepted.comm().size(), out_type};
  const int64_t bytes = first.bytes();
  intercepted.require(own.valid() && own.bytes() == bytes, Disposition::kInvalid);
  check_copy(intercepted, all.bytes());
  return intercepted.take(bytes, [&](lc_comm* ours, Staging& staging, lc_request** pending) {
    return call_either(lc_allgather, lc_iallgather, pending, ours, staging.source(own),
                       staging.target(all), bytes, LC_BYTE);
  });
}

MaybeStatus allgatherv(const Elements& sent, const Blocks& received, MPI_Datatype out_type,
                       MPI_Comm comm, MPI_Request* request) {
  InterceptedCall intercepted(Call::kAllgatherv, comm, request, {out_type});
  if (!intercepted.require(received != nullptr, Disposition::kInvalid)) return std::nullopt;
  std::vector<Elements> blocks;
  std::vector<uint64_t> bytes;
  for (int rank = 0; rank < intercepted.comm().size(); ++rank) {
    const Elements& block = blocks.emplace_back(received(rank));
    if (!intercepted.require(block.valid(), Disposition::kInvalid)) return std::nullopt;
    bytes.push_back(block.bytes());
  }
  const Elements& own_place = blocks[intercepted.comm().rank()];
  const Elements& own = sent.address == MPI_IN_PLACE ? own_place : sent;
  intercepted.require(own.valid() && own.bytes() == own_place.bytes(), Disposition::kInvalid);
  const int64_t total_bytes = std::reduce(bytes.begin(), bytes.end());
  check_copy(intercepted, total_bytes);
  const int64_t mean_bytes = total_bytes / std::ssize(blocks);
  return intercepted.take(mean_bytes, [&](lc_comm* ours, Staging& staging, lc_request** pending) {
    return call_either(lc_allgatherv, lc_iallgatherv, pending, ours, staging.source(own),
                       staging.target_of_all(blocks), bytes.data(), LC_BYTE);
  });
}

MaybeStatus barrier(MPI_Comm comm, MPI_Request* request) {
  return InterceptedCall(Call::kBarrier, comm, request)
      .take(0, [](lc_comm* ours, Staging&, lc_request** pending) {
        return call_either(lc_barrier, lc_ibarrier, pending, ours);
      });
}

// Sizes differ from rank to rank, so nothing about them can decline the call.
MaybeStatus exchange(const Blocks& sent, const Blocks& received, TypeAndOp type_and_op,
                     MPI_Comm comm, MPI_Request* request) {
  InterceptedCall intercepted(Call::kNeighborAlltoall, comm, request, type_and_op);
  if (intercepted.open())
    intercepted.require(intercepted.comm().neighbourhood().has_value(), Disposition::kInvalid);
  const auto checked = [](const Elements& elements) {
    if (!elements.valid())
      throw Error(LC_ERR_ARGUMENT, "a neighbour's count or datatype is invalid");
    return elements;
  };
  return intercepted.take(0, [&](lc_comm* ours, Staging& staging, lc_request** pending) {
    std::vector<lc_halo_send> sends;
    std::vector<lc_halo_receive> receives;
    for (const auto [rank, block] : intercepted.comm().neighbourhood()->targets) {
      const Elements elements = checked(sent(block));
      sends.push_back({rank, staging.source(elements), static_cast<uint64_t>(elements.bytes())});
    }
    for (const auto [rank, block] : intercepted.comm().neighbourhood()->sources) {
      const Elements elements = checked(received(block));
      receives.push_back({rank, staging.target(elements), static_cast<uint64_t>(elements.bytes())});
    }
    return call_either(lc_halo, lc_ihalo, pending, ours, sends.data(), sends.size(),
                       receives.data(), receives.size());
  });
}

}  // namespace lc::mpi
