#include "faults/client/load.hpp"

namespace lc::faults {
namespace {

// In the order of Kind.
constexpr const char* kKindNames[] = {
    "sum",   "sum",       "sum",         "reduce",           "reduce_scatter",
    "halo",  "broadcast", "allgather",   "barrier",          "vote",
    "split", "average",   "sum_float16", "average_bfloat16", "allgatherv",
    "sum",   "halo",      "alltoall",    "gather",           "scatter",
    "sum"};

Kind sum_on(const std::string& buffers) {
  if (buffers == "shared") return Kind::kSumShared;
  if (buffers == "shared-in-place") return Kind::kSumInLibraryBuffer;
  return buffers == "in-place" ? Kind::kSumInPlace : Kind::kSum;
}

std::vector<Shape> md_step(const Options& options) {
  return {{Kind::kHalo, options.halo_bytes / 8},
          {Kind::kSum, 1},
          {sum_on(options.buffers), options.vector_bytes / 8}};
}

// Each collective both small and large, since the two may travel differently.
std::vector<Shape> other_collectives() {
  return {{Kind::kBarrier},         {Kind::kBroadcast, 1},     {Kind::kBroadcast, 40'000},
          {Kind::kAllgather, 1},    {Kind::kAllgather, 3'000}, {Kind::kReduce, 2},
          {Kind::kReduce, 50'000},  {Kind::kReduceScatter, 1}, {Kind::kReduceScatter, 5'000},
          {Kind::kSumInPlace, 700}, {Kind::kSumShared, 3},     {Kind::kHalo, 1}};
}

// Those that training uses, each on the commit, on a butterfly and in many pieces.
std::vector<Shape> training_collectives() {
  std::vector<Shape> shapes;
  for (const uint64_t words : {1, 3'001, 70'001}) {
    for (const Kind kind :
         {Kind::kAverage, Kind::kSumFloat16, Kind::kAverageBfloat16, Kind::kAllgatherv})
      shapes.push_back({kind, words});
  }
  return shapes;
}

// Blocks that are short parcels, long ones, and short ones that may add up to a long crate.
std::vector<Shape> further_collectives() {
  std::vector<Shape> shapes;
  for (const uint64_t words : {1, 301, 5'001}) {
    for (const Kind kind :
         {Kind::kBoundedHalo, Kind::kAlltoall, Kind::kGather, Kind::kScatter, Kind::kSumOfTerms})
      shapes.push_back({kind, words});
  }
  return shapes;
}

// Two windows of them, so that crates come for docks that are still in use. Halos come first, since
// a node can acknowledge those while another is late.
std::vector<Shape> many_short_blocks() {
  std::vector<Shape> shapes(24, {Kind::kHalo, 1});
  for (const uint64_t words : {1, 30}) {
    for (const Kind kind : {Kind::kBoundedHalo, Kind::kAlltoall, Kind::kGather, Kind::kScatter})
      shapes.push_back({kind, words});
  }
  return shapes;
}

// On both sides of each size at which a sum changes its way, and more than are ever in flight.
std::vector<Shape> sums_of_many_sizes() {
  std::vector<Shape> shapes;
  for (const Kind kind : {Kind::kSum, Kind::kSumShared, Kind::kSumInPlace}) {
    for (const uint64_t words : {32, 33, 128, 129, 256, 257, 512, 513, 20'001})
      shapes.push_back({kind, words});
  }
  return shapes;
}

Load repeat(const std::vector<Shape>& shapes, uint32_t rounds, const Options& options) {
  if (options.order == "overlapped") return {.batches = {shapes}, .rounds = rounds};
  Load load{.rounds = rounds};
  for (const Shape& shape : shapes) load.batches.push_back({shape});
  return load;
}

}  // namespace

Load make_load(const std::string& name, const Options& options) {
  if (name == "small") return repeat(std::vector<Shape>(6, {Kind::kSum, 1}), 8, options);
  if (name == "shared") return repeat(std::vector<Shape>(6, {Kind::kSumShared, 1}), 8, options);
  if (name == "others") return repeat(other_collectives(), 2, options);
  if (name == "training") return repeat(training_collectives(), 1, options);
  if (name == "further") return repeat(further_collectives(), 1, options);
  if (name == "blocks") return repeat(many_short_blocks(), 1, options);
  if (name == "sizes") return repeat(sums_of_many_sizes(), 1, options);
  if (name == "splits") return {.batches = {{{Kind::kSum, 1}}, {{Kind::kSplit}}}};
  if (name == "creates") return {.batches = {{{Kind::kSum, 1}}, {{Kind::kSplit}, {Kind::kSplit}}}};
  if (name == "part") return repeat({{Kind::kSum, 1}, {Kind::kSum, 20'000}}, 1, options);
  Load load = repeat(md_step(options), options.steps_per_vote, options);
  load.starts_threads = name == "threads";
  return load;
}

nlohmann::json describe(const Load& load, const Options& options) {
  nlohmann::json calls = nlohmann::json::array();
  for (const auto& batch : load.batches) {
    for (const Shape& shape : batch) {
      calls.push_back({kKindNames[static_cast<size_t>(shape.kind)], shape.words});
    }
  }
  return {{"prologue", load.starts_threads ? 2 : 0},
          {"calls", calls},
          {"rounds", load.rounds},
          {"binades", options.binades},
          {"weight_binades", options.weight_binades},
          {"owned", options.owned},
          {"hard_sums", options.hard_sums}};
}

}  // namespace lc::faults
