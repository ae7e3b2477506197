#include "mpi/call_bytes.hpp"

#include <numeric>

#include "mpi/session.hpp"

namespace lc::mpi {

int64_t bytes_of(int64_t count, MPI_Datatype type) {
  return Elements{nullptr, count, type}.bytes();
}

bool is_inter(MPI_Comm comm) {
  int inter = 0;
  PMPI_Comm_test_inter(comm, &inter);
  return inter != 0;
}

std::vector<int> blocks_of_all(MPI_Comm comm) {
  int size = 0;
  PMPI_Comm_size(comm, &size);
  std::vector<int> blocks(size);
  std::iota(blocks.begin(), blocks.end(), 0);
  return blocks;
}

std::vector<int> blocks_of_neighbours(MPI_Comm comm) {
  std::vector<int> blocks;
  if (!Session::current()) return blocks;
  if (const auto& neighbourhood = Session::current()->directory().find(comm)->neighbourhood()) {
    for (const Neighbour& source : neighbourhood->sources) blocks.push_back(source.block);
  }
  return blocks;
}

}  // namespace lc::mpi
