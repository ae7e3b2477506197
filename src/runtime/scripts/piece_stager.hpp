#pragma once

// Takes the steps of script/staging.hpp for one rank, in the node's memory.

#include <functional>

#include "runtime/group.hpp"
#include "script/staging.hpp"
#include "shm/folds.hpp"

namespace lc::runtime {

class PieceStager {
 public:
  // Takes a turn of the process's players, and returns whether anything happened. It cannot throw.
  using Play = std::function<bool(Time)>;

  PieceStager(const Group& group, Play play);

  // Before the rank draws its ticket, since it may throw. Operations up to `over` have committed.
  void prepare(Seq seq, const protocol::Operation& operation, bool is_private, Seq over);
  // Before the entry is published.
  void describe_input(shm::Entry& entry, bool is_private, Time now) const;
  // `announce` wakes those who may have work after a step. If this throws, nobody can succeed.
  void stage(Seq seq, uint32_t ticket, const std::byte* input, CachePath cache_path,
             const std::function<void()>& announce);

 private:
  script::Neighbours neighbours_for(const protocol::Operation& operation) const;

  const Group& group_;
  shm::CommMemory& memory_;
  Play play_;
  shm::Address ring_{};  // Of the latest operation, if it has one.
  std::unique_ptr<shm::BlockPool> rings_;
  shm::RowSums sums_;
  shm::Rooms rooms_;
};

}  // namespace lc::runtime
