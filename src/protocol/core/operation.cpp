#include "protocol/core/operation.hpp"

#include <fmt/format.h>

#include "sum/term_sum.hpp"

namespace lc::protocol {

namespace {

// The nodes of the ranks whose blocks overlap `range`.
NodeRange block_nodes(const Call& call, ElementRange range, const Layout& layout) {
  const uint64_t block = call.block_elements();
  return layout.nodes_of(range.first / block, (range.end() - 1) / block);
}

std::string describe_purpose(const Call& call) {
  const std::string_view type = sum::name_of(static_cast<lc_type>(call.root >> 6 & 31));
  switch (purpose_of(call)) {
    case Purpose::kSumTerms:
      return fmt::format("sum_terms({} x {})", call.count / sum::TermSum::kWords, type);
    case Purpose::kAlltoall:
      return fmt::format("alltoall({})", type);
    case Purpose::kGather:
      return fmt::format("gather({}, root {})", type, call.root >> 12);
    case Purpose::kScatter:
      return fmt::format("scatter({}, root {})", type, call.root >> 12);
    case Purpose::kSave:
      return "save";
    case Purpose::kRestore:
      return "restore";
  }
  return "an unknown collective";
}

}  // namespace

uint64_t Call::block_elements() const {
  return gathers() ? count * sum::element_bytes(static_cast<lc_type>(type)) : count;
}

uint64_t Call::vector_elements(uint32_t rank_count) const {
  const bool block_each =
      kind == Kind::kReduceScatter || kind == Kind::kAllgather || kind == Kind::kSplit;
  return block_elements() * (block_each ? rank_count : 1);
}

ElementRange Call::input_of(Rank rank, uint32_t rank_count) const {
  if (!gathers()) return {0, vector_elements(rank_count)};
  if (kind == Kind::kBroadcast) return {0, rank == root ? block_elements() : 0};
  return {rank * block_elements(), block_elements()};
}

ElementRange Call::output_of(Rank rank, uint32_t rank_count) const {
  if (kind == Kind::kReduceScatter) return {rank * count, count};
  const bool none =
      (kind == Kind::kReduce && rank != root) || (kind == Kind::kBroadcast && rank == root);
  return {0, none ? 0 : vector_elements(rank_count)};
}

std::string describe(const Call& call) {
  const bool has_root = call.kind == Kind::kReduce || call.kind == Kind::kBroadcast;
  if (call.root != 0 && !has_root && call.kind != Kind::kAllgatherv) return describe_purpose(call);
  const std::string data =
      fmt::format("{} x {}", call.count, sum::name_of(static_cast<lc_type>(call.type)));
  const std::string_view op = sum::name_of(static_cast<lc_op>(call.op));
  switch (call.kind) {
    case Kind::kAllreduce:
      return fmt::format("allreduce{}({}, {})", call.shared_result ? "_shared" : "", data, op);
    case Kind::kReduce:
      return fmt::format("reduce({}, {}, root {})", data, op, call.root);
    case Kind::kReduceScatter:
      return fmt::format("reduce_scatter({}, {})", data, op);
    case Kind::kBroadcast:
      return fmt::format("broadcast({}, root {})", data, call.root);
    case Kind::kAllgather:
      return fmt::format("allgather({})", data);
    case Kind::kAllgatherv:
      return fmt::format("allgatherv({} in all, counts with hash {:08x})", data, call.root);
    case Kind::kBarrier:
      return "barrier";
    case Kind::kHalo:
      return "halo";
    case Kind::kRefused:
      return "a collective with bad arguments";
    case Kind::kSplit:
      return "comm_split";
    case Kind::kFree:
      return "comm_free";
  }
  return "an unknown collective";
}

std::string describe_mismatch(Rank a, const Call& a_call, Rank b, const Call& b_call) {
  if (a_call == b_call) return fmt::format("ranks {} and {} have different settings", a, b);
  return fmt::format("rank {} called {} but rank {} called {}", a, describe(a_call), b,
                     describe(b_call));
}

NodeRange Operation::sources(uint32_t index, const Layout& layout) const {
  if (!is_bulk() || !call.gathers() || call.kind == Kind::kAllgatherv) return layout.all_nodes();
  if (call.kind == Kind::kBroadcast) return layout.nodes_of(call.root, call.root);
  return block_nodes(call, piece(index), layout);
}

NodeRange Operation::sinks(uint32_t index, const Layout& layout) const {
  if (call.kind == Kind::kReduce) return layout.nodes_of(call.root, call.root);
  if (call.kind == Kind::kReduceScatter) return block_nodes(call, piece(index), layout);
  return layout.all_nodes();
}

bool Operation::well_formed() const {
  const bool known = call.kind <= Kind::kAllgatherv && call.type <= LC_UINT16 && call.op <= LC_AVG;
  return known && sum::is_defined(call.reduction().type, call.reduction().op) &&
         (is_bulk() ? bytes() > kSmallBytes : bytes() <= kLongestSmallBytes) &&
         !has_piece(kMaxPieces) && plan.row_nodes >= 2 && plan.upper_radix >= 2 &&
         plan.tree_radix >= 2;
}

Complaint call_mismatch(const Layout& layout, NodeId a, const Call& a_call, NodeId b,
                        const Call& b_call) {
  Complaint complaint{LC_CAUSE_MISMATCH};
  std::ranges::merge(layout.ranks_on(a), layout.ranks_on(b), std::back_inserter(complaint.blamed));
  complaint.detail =
      describe_mismatch(layout.ranks_on(a)[0], a_call, layout.ranks_on(b)[0], b_call);
  return complaint;
}

}  // namespace lc::protocol
