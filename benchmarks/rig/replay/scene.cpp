#include "rig/replay/scene.hpp"

#include <unistd.h>

#include <random>

#include "base/error.hpp"
#include "net/body_key.hpp"
#include "runtime/scripts/slot_carrier.hpp"
#include "script/agreement_script.hpp"
#include "script/timings.hpp"

namespace lc::replay {

namespace {

using runtime::SlotCarrier;
using script::Action;
using script::Row;
using script::Topic;
using sum::Form;

constexpr uint16_t kRadix = protocol::Plan::kRadixOfPoster;

Bytes random_doubles(std::mt19937_64& random, size_t count) {
  std::vector<double> values(count);
  std::ranges::generate(values, [&] { return std::normal_distribution<double>()(random); });
  const ByteView bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

Bytes sum_of(size_t count, std::span<const sum::Operand> operands, Form form) {
  Bytes out(sum::partial_capacity_bytes({}, count, UINT16_MAX));
  const std::optional<size_t> bytes = sum::combine({}, count, operands, form, out);
  if (!bytes) throw Error(LC_ERR_FAILED, "a partial sum is malformed");
  return {out.begin(), out.begin() + *bytes};
}

Bytes random_partial(std::mt19937_64& random, size_t count, uint32_t ranks) {
  const Bytes values = random_doubles(random, count * ranks);
  std::vector<sum::Operand> operands;
  for (size_t at = 0; at < values.size(); at += count * sizeof(double))
    operands.push_back({Form::kRaw, ByteView(values).subspan(at, count * sizeof(double))});
  return sum_of(count, operands, Form::kPartial);
}

void record_pieces(Part& part, std::span<const Bytes> inputs, std::mt19937_64& random) {
  for (const Row& row : part.script->rows()) {
    if (row.is_spare()) {
      part.outcomes.emplace_back();
      continue;
    }
    const protocol::ElementRange range = part.operation.piece(row.label.piece);
    std::vector<sum::Operand> operands;
    for (const script::RowId need : row.needs) {
      if (!part.outcomes[need].empty()) operands.push_back({Form::kPartial, part.outcomes[need]});
    }
    for (const ByteView input : row.reads_inputs() ? inputs : std::span<const Bytes>()) {
      operands.push_back(
          {Form::kRaw, input.subspan(range.first * sizeof(double), range.count * sizeof(double))});
    }
    part.outcomes.push_back(
        row.action == Action::kKeep   ? random_doubles(random, range.count)
        : row.action == Action::kTake ? random_partial(random, range.count, row.ranks)
        : row.reduces()
            ? sum_of(range.count, operands, row.yields_result() ? Form::kRaw : Form::kPartial)
            : Bytes());
  }
}

void record_agreement(Part& part, std::mt19937_64& random) {
  const auto append = [](Bytes& body, const auto& plain) {
    const ByteView bytes = std::as_bytes(std::span(&plain, 1));
    body.insert(body.end(), bytes.begin(), bytes.end());
  };
  for (const Row& row : part.script->rows()) {
    Bytes& body = part.outcomes.emplace_back();
    if (!row.is_message() || !script::has_timing(row)) continue;
    if (!part.operation.is_bulk() && row.votes == 0) body = random_partial(random, 1, row.ranks);
    if (!part.operation.is_bulk() && row.votes != 0) append(body, Scene::kScalarResult);
    append(body, protocol::Observation{});
  }
}

protocol::Operation sum_operation(uint32_t count, protocol::Plan plan) {
  return {.call = {count, 0, protocol::Kind::kAllreduce, LC_FLOAT64, LC_SUM},
          .count = count,
          .plan = plan};
}

}  // namespace

std::vector<NodeId> receivers_of(const Row& row) {
  std::vector<NodeId> nodes;
  if (row.is_spare() || row.action == Action::kDecide) return nodes;
  for (size_t index = 0; index < row.sends.size(); ++index) {
    const script::Guard guard = row.send_guards.empty() ? script::Guard() : row.send_guards[index];
    if (!guard.own.is_out && !guard.other.is_out) nodes.push_back(row.sends[index].to);
  }
  return nodes;
}

Bytes rounded(const protocol::Operation& operation, Form form, ByteView bytes) {
  const sum::Operand operand{form, bytes};
  return sum_of(operation.plan.piece_elements, {&operand, 1}, Form::kRaw);
}

Scene::Scene(const Options& its_options)
    : options(its_options), file_(std::make_shared<Fd>(shm::create_shared_file("replay"))) {
  std::vector<uint32_t> labels;
  for (NodeId each = 0; each < options.nodes; ++each)
    labels.insert(labels.end(), options.ranks, each);
  layout = std::make_shared<protocol::Layout>(labels);
  scalar.operation = sum_operation(1, {.tree_radix = kRadix, .has_poster = true});
  pieces.operation = agreement.operation = sum_operation(
      options.vector_bytes / options.piece_bytes * options.piece_bytes / sizeof(double),
      {.piece_elements = static_cast<uint32_t>(options.piece_bytes / sizeof(double)),
       .row_nodes = options.row_nodes,
       .upper_radix = 8,
       .tree_radix = kRadix,
       .has_poster = true});
  if (!options.is_fixed_grid)
    pieces.operation.plan.straggler = agreement.operation.plan.straggler =
        protocol::Plan::kAnyStraggler;
  choose_node();

  std::mt19937_64 random(1);
  for (uint32_t rank = 0; rank < options.ranks; ++rank) {
    inputs.push_back(random_doubles(random, pieces.operation.count));
    heaps_.push_back(shm::create_shared_file("replay-heap"));
  }
  record_pieces(pieces, inputs, random);
  record_agreement(scalar, random);
  record_agreement(agreement, random);
}

// The last that has every kind of work: it is a piece's root, and passes commits on.
void Scene::choose_node() {
  const auto build = [&](Part& part, Topic topic, Action wanted) {
    part.script = std::make_shared<const script::Script>(
        SlotCarrier::script_of(*layout, node, part.operation, topic));
    const auto is_wanted = [&](const Row& row) { return row.action == wanted && !row.is_spare(); };
    return std::ranges::any_of(part.script->rows(), is_wanted);
  };
  const auto passes_commit_on = [](const Row& row) { return row.votes != 0 && !row.sends.empty(); };
  for (node = options.nodes; node-- > 0;) {
    if (!layout->is_witness(node) && build(scalar, Topic::kAgreement, Action::kSum) &&
        build(agreement, Topic::kAgreement, Action::kSum) &&
        std::ranges::any_of(agreement.script->rows(), passes_commit_on) &&
        build(pieces, Topic::kPieces, Action::kRound))
      return;
  }
  throw Error(LC_ERR_ARGUMENT, "no node of this job has every kind of work");
}

runtime::Group Scene::group_of(uint32_t local_index) const {
  std::vector<std::shared_ptr<shm::LocalProcess>> processes;
  processes.reserve(heaps_.size());
  for (const Fd& heap : heaps_)
    processes.push_back(std::make_shared<shm::LocalProcess>(Fd(::dup(heap.get())), Fd()));
  const shm::CommInfo info{.id = kComm,
                           .layout = layout,
                           .rank = layout->ranks_on(node)[local_index],
                           .scripted = {true, true}};
  return {info,
          {},
          std::make_shared<shm::CommMemory>(shm::CommMemory::Place{file_}, std::move(processes), 0,
                                            net::body_key_of(kJobKey),
                                            script::most_agreement_rows(*layout, node))};
}

}  // namespace lc::replay
