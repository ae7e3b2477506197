#pragma once

// Takes the steps of script/staging.hpp for one rank, in the node's memory.

#include <functional>

#include "runtime/group.hpp"
#include "runtime/scripts/cache_probes.hpp"
#include "script/staging.hpp"
#include "shm/folds.hpp"

namespace lc::runtime {

class PieceStager {
 public:
  // Copies a piece of a result to the rank's output, and returns whether one was there.
  using CopyOut = std::function<bool()>;

  PieceStager(Process& process, const Group& group, CopyOut copy_out);

  // Before the rank draws its ticket, since it may throw. Operations up to `over` have committed.
  void prepare(Seq seq, const protocol::Operation& operation, bool is_private, Seq over);
  // Before the entry is published.
  void describe_input(Seq seq, shm::Entry& entry, bool is_private, Time now) const;
  // `announce` wakes those who may have work after a step. If this throws, nobody can succeed.
  void stage(Seq seq, uint32_t ticket, const std::byte* input, CachePath cache_path,
             const std::function<void()>& announce);

 private:
  bool suits_groups(const protocol::Operation& operation) const;
  script::Neighbours known_neighbours() const;
  void copy_piece(const shm::Entry& entry, uint32_t piece, const script::Staging::Step& step,
                  const std::byte* input, CachePath cache_path);
  bool copy_out_beside_ring(const protocol::Operation& operation);

  Process& process_;
  const Group& group_;
  shm::CommMemory& memory_;
  CopyOut copy_out_;
  CacheProbes probes_;
  // These two are of the latest operation.
  bool has_probed_ = false;
  shm::Address ring_{};  // If it has one.
  std::unique_ptr<shm::BlockPool> rings_;
  shm::RowSums sums_;
  shm::Rooms rooms_;
};

}  // namespace lc::runtime
