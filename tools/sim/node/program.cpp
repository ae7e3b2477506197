#include "sim/node/program.hpp"

#include "engine/rules.hpp"

namespace lc::sim {

using protocol::Call;
using protocol::Kind;

Program::Program(const workload::Workload& workload, const protocol::Layout& layout,
                 const workload::PlayOptions& play)
    : vector_bytes_(workload.vector_bytes / play.parts) {
  Call call{.count = 1, .kind = Kind::kAllreduce, .type = LC_FLOAT64, .op = LC_SUM};
  const Call scalar = call;
  call.shared_result = play.buffers == workload::Buffers::kShared;
  uint32_t operations = 0;
  for (uint32_t part = 0; part < play.parts; ++part) {
    const size_t first_entry = entries_.size();
    const bool last = part + 1 == play.parts;
    if (last && workload.halo_bytes > 0) entries_.push_back({Role::kHalo, {.kind = Kind::kHalo}});
    if (last) entries_.push_back({Role::kScalar, scalar});

    const uint64_t start = workload::start_of_part(part, play.parts, workload.vector_count());
    call.count = workload::start_of_part(part + 1, play.parts, workload.vector_count()) - start;
    for (uint64_t first = 0; first < call.count;) {
      // Where a vector is cut into operations does not depend on the tuning.
      const protocol::Operation operation = plan_operation(call, first, layout, {});
      entries_.push_back({Role::kVector, call, first, operation.bytes(), operations++, start});
      first += operation.count;
    }
    entries_[first_entry].follows_work = part > 0;
    entries_.back().precedes_work = !last;
    if (last) arrival_ = first_entry;
  }
}

bool Program::has_room(Seq finished, Seq seq) const {
  uint64_t bytes = 0;
  for (Seq other = finished + 1; other < seq; ++other) bytes += (*this)[other].bytes;
  return engine::fits_window(bytes, (*this)[seq].bytes, vector_bytes_);
}

}  // namespace lc::sim
