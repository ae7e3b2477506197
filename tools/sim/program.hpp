#pragma once

#include "protocol/plan/planner.hpp"
#include "workload/workload.hpp"

namespace lc::sim {

enum class Role : uint8_t { kHalo, kScalar, kVector };

inline std::string_view name_of(Role role) {
  return std::array{"halo", "scalar", "vector"}[static_cast<size_t>(role)];
}

// The operations that every rank posts, step after step.
class Program {
 public:
  struct Entry {
    Role role;
    protocol::Call call;
    uint64_t first;  // For plan_operation.
    uint64_t bytes;
    uint32_t part;  // Counts the call's operations.
  };

  Program(const workload::Workload& workload, const protocol::Layout& layout, bool shared_result);

  uint32_t step_of(Seq seq) const { return (seq - 1) / entries_.size(); }
  const Entry& operator[](Seq seq) const { return entries_[(seq - 1) % entries_.size()]; }
  bool starts_step(Seq seq) const { return (seq - 1) % entries_.size() == 0; }

  // Whether a rank that has finished the operations up to `finished` may post `seq`.
  bool has_room(Seq finished, Seq seq) const;

 private:
  std::vector<Entry> entries_;
  uint64_t vector_bytes_;
};

}  // namespace lc::sim
