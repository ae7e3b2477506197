// Has more thread-local data than a usual stack holds, as OpenMP's threadprivate arrays may.

#include <array>

#include "latecomer/extension.h"

namespace {
#ifdef ALIGNMENT_BYTES
alignas(ALIGNMENT_BYTES)
#endif
    thread_local std::array<double, 2 << 20> work;
}  // namespace

int main() {
  lc_comm* comm = nullptr;
  if (lc_init(nullptr, &comm) != LC_OK) return 1;
  for (size_t count = 1; count <= work.size(); count *= 8) {
    work.fill(1);
    if (lc_allreduce(comm, work.data(), work.data(), count, LC_FLOAT64, LC_SUM) != LC_OK) return 2;
    if (work[count - 1] != lc_comm_size(comm)) return 3;
  }
  return lc_comms_free_at_exit(&comm, 1);
}
