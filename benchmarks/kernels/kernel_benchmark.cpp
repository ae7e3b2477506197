// What reductions cost on one core, and how large partial sums are. results.txt is its output.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <map>

#include "kernel_costs/cost_model.hpp"

namespace lc::kernel_costs {
namespace {

using sum::Form;
using workload::DataKind;
using Kinds = std::vector<DataKind>;

constexpr sum::Reduction kPlain{.exact = false};
constexpr sum::Reduction kFloat32{LC_FLOAT32};

const std::vector<CallShape> kShapes{
    {2, 0, 0, Form::kRaw, kPlain},
    {8, 0, 0, Form::kRaw, kPlain},
    {16, 0, 0, Form::kRaw, kPlain},
    {2, 0, 0, Form::kRaw},
    {8, 0, 0, Form::kRaw},
    {16, 0, 0, Form::kRaw},
    {2, 0, 0, Form::kPartial},
    {8, 0, 0, Form::kPartial},
    {1, 1, 7, Form::kPartial},
    {1, 1, 255, Form::kRaw},
    {0, 1, 8, Form::kRaw},
    {0, 4, 8, Form::kPartial},
    {0, 32, 8, Form::kPartial},
    {0, 32, 256, Form::kRaw},
    {4, 4, 8, Form::kPartial},
    {8, 0, 0, Form::kPartial, kFloat32},
    {0, 8, 8, Form::kRaw, kFloat32},
    {8, 0, 0, Form::kRaw, {LC_FLOAT64, LC_MAX}},
    kPacking,
    {.raws = 1, .zeros = true, .task = Task::kPack},
    kUnpacking,
    kStreaming,
    {1, 1, 255, Form::kRaw, {}, true},
    {.raws = 8, .out_form = Form::kPartial, .zeros = true},
    {.partials = 8, .out_form = Form::kPartial, .zeros = true},
};

std::string describe(const CallShape& shape) {
  if (shape.task == Task::kStream) return "copy past the cache";
  if (shape.task != Task::kCombine)
    return shape.task == Task::kUnpack ? "unpack" : shape.zeros ? "pack, zeros" : "pack";
  std::vector<std::string> operands;
  if (shape.raws > 0)
    operands.push_back(fmt::format("{} {}", shape.raws, shape.packed_raws ? "packed" : "raw"));
  if (shape.partials > 0)
    operands.push_back(fmt::format("{} partial of {}", shape.partials, shape.ranks_per_partial));
  return fmt::format("{}{} {}: {} -> {}{}", shape.reduction.exact ? "" : "plain ",
                     sum::name_of(shape.reduction.type), sum::name_of(shape.reduction.op),
                     fmt::join(operands, " + "), shape.out_form == Form::kRaw ? "raw" : "partial",
                     shape.zeros ? ", zeros" : "");
}

void print_widths(const Kinds& kinds) {
  constexpr std::array<uint64_t, 6> kRanks{1, 2, 8, 32, 256, 8192};
  fmt::print("\nBytes an element of a partial, by ranks\n{:20}{:>7}\n", "", fmt::join(kRanks, ""));
  for (const lc_type type : {LC_FLOAT64, LC_FLOAT32}) {
    for (const DataKind kind : kinds) {
      fmt::print("{} {:12}", sum::name_of(type), name_of(kind));
      for (const uint64_t ranks : kRanks)
        fmt::print("{:7.2f}", partial_bytes_per_element(kind, ranks, type));
      fmt::print("\n");
    }
  }
}

void print_shapes(const Kinds& kinds) {
  for (const DataKind kind : kinds) {
    fmt::print("\n{:50}{:>24}{:>24}\n", name_of(kind), "out of cache", "in cache");
    fmt::print("{:50}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}\n", "(us for 4 MiB an operand)", "us", "memcpy",
               "copies", "us", "memcpy", "copies");
    KernelTimer timer(kind);
    for (const CallShape& shape : kShapes) {
      fmt::print("{:50}", describe(shape));
      for (const Regime regime : {kOutOfCache, kInCache}) {
        const Timing timing = timer.time(shape, regime);
        const double pieces =
            4.0 * kMiB / (regime.piece_count * sum::element_bytes(shape.reduction.type));
        fmt::print("{:8.0f}{:8.0f}{:8.2f}", timing.call_ns * pieces / 1e3,
                   timing.memcpy_ns * pieces / 1e3, timing.copies());
      }
      fmt::print("\n");
    }
  }
}

void print_latencies(const Kinds& kinds) {
  constexpr std::array<size_t, 7> kCounts{1, 3, 7, 8, 9, 32, 512};
  for (const DataKind kind : kinds) {
    fmt::print("\n{:50}{:>7}\n", fmt::format("{}: ns a call in cache, by elements", name_of(kind)),
               fmt::join(kCounts, ""));
    KernelTimer timer(kind);
    for (const CallShape& shape : {CallShape{16}, CallShape{16, 0, 0, Form::kPartial},
                                   CallShape{0, 2, 8, Form::kPartial}, CallShape{0, 16, 8}}) {
      fmt::print("{:50}", describe(shape));
      for (const size_t count : kCounts)
        fmt::print("{:7.0f}", timer.time(shape, {count, 32 * kKiB}).call_ns);
      fmt::print("\n");
    }
  }
}

void print_models(const Kinds& kinds) {
  fmt::print("\nFitted costs in copies, in the order of CostModel's fields\n");
  for (const DataKind kind : kinds) {
    const auto [c, worst_error] = measure_costs(kind);
    const std::array fields{c.raw_operand,   c.partial_operand, c.partial_operand_byte,
                            c.raw_output,    c.partial_output,  c.partial_output_byte,
                            c.plain_operand, c.plain_output};
    fmt::print("{:11}{{{:.3f}, {:.1f}, {:.1f}}}, worst error {:.0f}%\n", name_of(kind),
               fmt::join(fields, ", "), c.call_ns, c.operand_ns, 100 * worst_error);
  }
}

}  // namespace
}  // namespace lc::kernel_costs

int main(int argc, char** argv) {
  using namespace lc::kernel_costs;
  const std::map<std::string, void (*)(const Kinds&)> printers{{"widths", print_widths},
                                                               {"shapes", print_shapes},
                                                               {"latencies", print_latencies},
                                                               {"models", print_models}};
  const std::map<std::string, int64_t> targets{
      {"best", 0}, {"avx2", HWY_AVX2}, {"portable", HWY_STATIC_TARGET}};
  std::vector<std::string> tables{"widths", "shapes", "latencies", "models"};
  std::vector<std::string> data(lc::workload::kDataKindNames.begin(),
                                lc::workload::kDataKindNames.end());
  std::string target = "best";

  CLI::App app("Times the reduction kernels against memcpy");
  app.add_option("tables", tables, "Which tables to print")->check(CLI::IsMember(printers));
  app.add_option("--data", data, "Kinds of data")->check(CLI::IsMember(data));
  app.add_option("--kernels", target, "The newest instructions to use")
      ->check(CLI::IsMember(targets));
  CLI11_PARSE(app, argc, argv);

  // Highway gives newer instruction sets lower bits.
  if (target != "best") hwy::DisableTargets(targets.at(target) - 1);
  Kinds kinds;
  for (const std::string& name : data) kinds.push_back(*lc::workload::data_kind_named(name));
  fmt::print("Kernels: {}\n", lc::sum::kernel_set());
  for (const std::string& table : tables) printers.at(table)(kinds);
}
