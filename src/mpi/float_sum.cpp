#include "mpi/float_sum.hpp"

#include "base/host_memory.hpp"

namespace lc::mpi {

namespace {

struct Groups {
  int inter = 0;
  int rank = 0;
  int own_size = 0;
  int other_size = 0;  // The same as `own_size` unless it is an intercommunicator.
};

std::optional<Groups> groups_of(MPI_Comm comm) {
  Groups groups;
  if (comm == MPI_COMM_NULL || PMPI_Comm_test_inter(comm, &groups.inter) != MPI_SUCCESS)
    return std::nullopt;
  PMPI_Comm_rank(comm, &groups.rank);
  PMPI_Comm_size(comm, &groups.own_size);
  groups.other_size = groups.own_size;
  if (groups.inter) PMPI_Comm_remote_size(comm, &groups.other_size);
  return groups;
}

// What this rank gives and gets, in MPI's elements.
struct Share {
  int64_t total = 0;
  bool adds = true;
  int64_t before_kept = 0;
  int64_t kept = 0;
};

bool is_scatter(Call call) {
  return call == Call::kReduceScatter || call == Call::kReduceScatterBlock;
}

bool is_in_roots_group(int root) { return root == MPI_ROOT || root == MPI_PROC_NULL; }

// The total is not positive if an argument is invalid.
Share share_of(const ReductionCall& call, const Groups& groups) {
  Share share;
  if (!call.counts) return share;
  if (is_scatter(call.call)) {
    for (int rank = 0; rank < groups.own_size; ++rank) {
      if (call.counts(rank) < 0) return {};
      if (rank == groups.rank) share.before_kept = share.total;
      share.total += call.counts(rank);
    }
    share.kept = call.counts(groups.rank);
    return share;
  }
  share.kept = share.total = call.counts(0);
  if (!call.root) return share;
  share.adds = !groups.inter || !is_in_roots_group(*call.root);
  if (share.adds && (*call.root < 0 || *call.root >= groups.other_size)) return {};
  if (*call.root != (groups.inter ? MPI_ROOT : groups.rank)) share.kept = 0;
  return share;
}

// The others are MPI's to refuse.
bool has_valid_buffers(const ReductionCall& call, const Groups& groups, const Share& share) {
  const bool in_place = share.adds && call.in == MPI_IN_PLACE;
  if (in_place && (groups.inter || (call.root && share.kept == 0))) return false;
  if ((in_place || share.kept > 0) && (!call.out || call.out == MPI_IN_PLACE)) return false;
  return !share.adds || call.in != nullptr;
}

}  // namespace

bool ReductionCall::has_bystanders() const {
  const std::optional<Groups> groups = root ? groups_of(comm) : std::nullopt;
  return groups && groups->inter != 0 &&
         (is_in_roots_group(*root) ? groups->own_size : groups->other_size) > 1;
}

std::optional<FloatSum> FloatSum::of(const ReductionCall& call) {
  if (call.type_and_op.op != MPI_SUM) return std::nullopt;
  const std::optional<Reduction> reduction = reduction_of(call.type_and_op.datatype, LC_SUM);
  const auto format = reduction ? std::nullopt : other_format_of(call.type_and_op.datatype);
  if (reduction ? !reduction->adds_floats() : !format) return std::nullopt;
  const std::optional<Groups> groups = groups_of(call.comm);
  if (!groups || (!groups->inter && groups->own_size == 1)) return std::nullopt;
  const Share share = share_of(call, *groups);
  if (share.total <= 0 || !has_valid_buffers(call, *groups, share)) return std::nullopt;

  FloatSum sum{call.comm, groups->inter != 0, std::max(groups->own_size, groups->other_size),
               call.root};
  sum.has_bystanders = call.has_bystanders();
  int element_bytes = 0;
  PMPI_Type_size(call.type_and_op.datatype, &element_bytes);
  if (reduction) sum.type = reduction->type;
  sum.format = format;
  sum.count = share.total * (reduction ? reduction->lanes : element_bytes / format->bytes);
  if (sum.count == 0) return std::nullopt;  // MPI names the type, but lacks it.
  if (format) require_one_format(call.type_and_op.datatype);
  sum.chosen_bytes = sum.bytes() / (is_scatter(call.call) ? sum.ranks : 1);
  const void* in = call.in == MPI_IN_PLACE ? call.out : call.in;
  if (share.adds) sum.in = {static_cast<const std::byte*>(in), sum.bytes()};
  sum.out = {static_cast<std::byte*>(call.out), static_cast<size_t>(share.kept * element_bytes)};
  sum.out_offset = share.before_kept * element_bytes;
  return sum;
}

void FloatSum::require_host_buffers() const {
  if (!in.empty()) require_host_memory(in.data(), "the input buffer");
  if (!out.empty()) require_host_memory(out.data(), "the output buffer");
}

}  // namespace lc::mpi
