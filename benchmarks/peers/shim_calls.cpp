// Times each collective through the preloaded shim and through the MPI behind it, in one process
// and in alternate batches, so that both meet the same disturbances. The shim's default choice of
// calls (src/mpi/calls.cpp) is set from this table.
//
//   latecomer run -n 16 --emulate-nodes 4 -- env LD_PRELOAD=build/lib/liblatecomer-openmpi.so
//       LATECOMER_MPI_CALLS=all build/bin/shim-calls-openmpi
//
// Each cell is MPI's us a call, then the shim's: the median batch of calls back to back, until the
// last rank has ended it. Roots take turns. The size is that of the whole vector.

#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <mpi.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::array kSizes{128, 1 << 10, 4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20};
constexpr int kBatches = 5;

// The MPI library's own definition of a function that the shim has replaced.
template <typename Function>
Function* real(Function*, const char* name) {
  Dl_info library{};
  dladdr(dlsym(RTLD_DEFAULT, "PMPI_Comm_rank"), &library);
  return reinterpret_cast<Function*>(dlsym(dlopen(library.dli_fname, RTLD_LAZY), name));
}

using Call = std::function<void(int bytes, int root)>;

struct Row {
  const char* name;
  std::array<Call, 2> calls;  // MPI's, and the shim's.
};

#define ROW(title, Name, ...)                                                           \
  [&] {                                                                                 \
    const auto through = [&](auto* function) -> Call {                                  \
      return [&, function]([[maybe_unused]] int bytes, [[maybe_unused]] int root) {     \
        function(__VA_ARGS__);                                                          \
      };                                                                                \
    };                                                                                  \
    return Row{title, {through(real(MPI_##Name, "PMPI_" #Name)), through(MPI_##Name)}}; \
  }()

double batch_us(const Call& call, int bytes, int ranks) {
  static auto* const allreduce = real(MPI_Allreduce, "PMPI_Allreduce");
  const int calls = std::clamp((4 << 20) / bytes, 4, 64);
  double seconds = 0;
  call(bytes, 0);
  allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  const double start_s = MPI_Wtime();
  for (int i = 0; i < calls; ++i) call(bytes, i % ranks);
  seconds = MPI_Wtime() - start_s;
  allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return seconds * 1e6 / calls;
}

std::string measure(const Row& row, int ranks) {
  std::string line = fmt::format("{:<9}", row.name);
  for (const int bytes : kSizes) {
    std::array<std::vector<double>, 2> us;
    for (int batch = 0; batch < 2 * kBatches; ++batch)
      us[batch % 2].push_back(batch_us(row.calls[batch % 2], bytes, ranks));
    for (std::vector<double>& batches : us) std::ranges::sort(batches);
    const auto shown = [](double value) {
      return fmt::format("{:.{}f}", value, value < 10 ? 1 : 0);
    };
    line += fmt::format(" {:>9}", shown(us[0][kBatches / 2]) + "/" + shown(us[1][kBatches / 2]));
  }
  return line;
}

// The last rank gives nearly three times as much as the first.
struct UnequalBlocks {
  UnequalBlocks(int bytes, int ranks) {
    for (int64_t rank = 0; rank <= ranks; ++rank)
      offsets.push_back(bytes * rank * (ranks + rank) / (2 * ranks * ranks));
    for (int rank = 0; rank < ranks; ++rank) counts.push_back(offsets[rank + 1] - offsets[rank]);
  }

  std::vector<int> counts;
  std::vector<int> offsets;
};

void print_table(MPI_Comm world, MPI_Comm ring, int rank, int ranks) {
  std::vector<double> input(kSizes.back() / sizeof(double), rank);
  std::vector<double> output(input.size());
  const double* in = input.data();
  double* out = output.data();
  std::map<int, UnequalBlocks> unequal;
  for (const int bytes : kSizes) unequal.try_emplace(bytes, bytes, ranks);
  const std::array rows{
      ROW("sum", Allreduce, in, out, bytes / 8, MPI_DOUBLE, MPI_SUM, world),
      ROW("max", Allreduce, in, out, bytes / 4, MPI_INT, MPI_MAX, world),
      ROW("reduce", Reduce, in, out, bytes / 4, MPI_INT, MPI_MAX, root, world),
      ROW("scatter", Reduce_scatter_block, in, out, bytes / 4 / ranks, MPI_INT, MPI_MAX, world),
      ROW("bcast", Bcast, out, bytes, MPI_BYTE, root, world),
      ROW("gather", Allgather, in, bytes / ranks, MPI_BYTE, out, bytes / ranks, MPI_BYTE, world),
      ROW("gatherv", Allgatherv, in, unequal.at(bytes).counts[rank], MPI_BYTE, out,
          unequal.at(bytes).counts.data(), unequal.at(bytes).offsets.data(), MPI_BYTE, world),
      ROW("halo", Neighbor_alltoall, in, bytes / 2, MPI_BYTE, out, bytes / 2, MPI_BYTE, ring),
      ROW("barrier", Barrier, world)};
  if (rank == 0) fmt::print("{:<9} {:>9}\n", "bytes", fmt::join(kSizes, " "));
  for (const Row& row : rows) {
    const std::string line = measure(row, ranks);
    if (rank == 0) fmt::print("{}\n", line);
  }
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int periodic = 1;
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 1, &ranks, &periodic, 0, &ring);
  print_table(MPI_COMM_WORLD, ring, rank, ranks);
  MPI_Comm_free(&ring);
  // Over TCP, MPICH's MPI_Finalize hangs if one rank begins it while another still needs the
  // network.
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  MPI_Finalize();
}
