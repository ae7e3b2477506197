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
    uint32_t part;        // Counts the vector's operations.
    uint64_t call_start;  // Where in the workload's vector the call's own begins.
    // With a vector in parts: the rank works before it posts this, and once it has waited for this.
    bool follows_work = false;
    bool precedes_work = false;
  };

  Program(const workload::Workload& workload, const protocol::Layout& layout,
          const workload::PlayOptions& play);

  uint32_t step_of(Seq seq) const { return (seq - 1) / entries_.size(); }
  const Entry& operator[](Seq seq) const { return entries_[(seq - 1) % entries_.size()]; }
  bool starts_step(Seq seq) const { return (seq - 1) % entries_.size() == 0; }
  // Whether `seq` is the first that a rank posts once its step's compute is over.
  bool follows_arrival(Seq seq) const { return (seq - 1) % entries_.size() == arrival_; }

  // Whether a rank that has finished the operations up to `finished` may post `seq`.
  bool has_room(Seq finished, Seq seq) const;

 private:
  std::vector<Entry> entries_;
  uint64_t vector_bytes_;  // Of one call.
  size_t arrival_ = 0;
};

}  // namespace lc::sim
