#include "sim/program.hpp"

#include "engine/rules.hpp"

namespace lc::sim {

using protocol::Call;
using protocol::Kind;

Program::Program(const workload::Workload& workload, const protocol::Layout& layout,
                 bool shared_result)
    : vector_bytes_(workload.vector_bytes) {
  if (workload.halo_bytes > 0) entries_.push_back({Role::kHalo, {.kind = Kind::kHalo}});
  Call call{.count = 1, .kind = Kind::kAllreduce, .type = LC_FLOAT64, .op = LC_SUM};
  entries_.push_back({Role::kScalar, call});

  call.count = workload.vector_count();
  call.shared_result = shared_result;
  uint32_t part = 0;
  for (uint64_t first = 0; first < call.count;) {
    // Where a vector is cut into operations does not depend on the tuning.
    const protocol::Operation operation = plan_operation(call, first, layout, {});
    entries_.push_back({Role::kVector, call, first, operation.bytes(), part++});
    first += operation.count;
  }
}

bool Program::has_room(Seq finished, Seq seq) const {
  uint64_t bytes = 0;
  for (Seq other = finished + 1; other < seq; ++other) bytes += (*this)[other].bytes;
  return engine::fits_window(bytes, (*this)[seq].bytes, vector_bytes_);
}

}  // namespace lc::sim
