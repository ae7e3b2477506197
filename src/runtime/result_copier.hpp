#pragma once

#include <map>
#include <mutex>

#include "runtime/fork.hpp"
#include "runtime/group.hpp"
#include "runtime/request.hpp"
#include "shm/small_exchange.hpp"

namespace lc::runtime {

// Copies results from the node's shared memory to one rank's output buffers.
class ResultCopier final : shm::CopiedAtFork {
 public:
  explicit ResultCopier(const Group& group, const shm::SmallExchange& exchange);

  // Copies one more piece ahead of the commit, whichever is there, since a congested link
  // holds up only some. Returns whether it did.
  bool copy_ahead(Posted& posted);
  // Whether only its commit can make an operation ready on this rank.
  bool needs_commit(const Posted& posted) const;
  // Whether the rank's whole output is on the node, though the operation has not been committed.
  bool has_output(Posted& posted);
  // Of a vector, about what has not been copied ahead.
  uint64_t bytes_to_copy(const Posted& posted) const;
  // Gives the user the rest of an output, once it is on the node or the operation has succeeded.
  void deliver(const Posted& posted, ByteView small_result);
  // Lets go of the slot of an operation that has been delivered and has succeeded.
  void complete(const Posted& posted);
  // Returns false if this rank does not hold that shared result.
  bool release(const void* result);

 private:
  // A shared result that the user has: a block of the node's pool, or a small one of our own.
  struct Held {
    std::optional<shm::BlockPool::Loan> loan;
    Bytes copy;
    Seq last_seq = 0;  // The engine may send from the block until this has been completed.
    ByteView shared;   // Where the user reads it, unless it is our own.
    shm::Mapping copy_for_child;
  };

  void copy_for_child() noexcept override;
  void before_fork() noexcept override;
  void after_fork(bool in_child) noexcept override;
  protocol::ElementRange wanted(const protocol::Operation& operation) const;
  bool has_pieces(Posted& posted);
  bool opened_alike(const Posted& posted);
  std::optional<protocol::Arrivals> own_lateness(const Posted& posted);
  void return_released_blocks();
  bool comes_in_pieces(const Posted& posted) const {
    return !posted.exchanged && group_.info.is_scheduled(posted.operation);
  }
  void copy_out(const Posted& posted, protocol::ElementRange range, const std::byte* result) const;
  const std::byte* pieces_of(const Posted& posted);
  void copy_the_rest(const Posted& posted);
  void read_unmapped(const Posted& posted);
  void share(const Posted& posted, ByteView small_result);

  const Group& group_;
  shm::CommMemory& memory_;
  const shm::SmallExchange& exchange_;
  shm::RankState& rank_state_;
  std::array<shm::PieceFlags::Taken, protocol::kWindow> copied_{};  // Ahead, by slot.
  std::mutex held_mutex_;  // Against a fork by another thread.
  std::map<const void*, Held> held_;
  std::vector<Held> released_;  // By the user, but still needed by the node.
  ForkFollower fork_follower_{*this};
};

}  // namespace lc::runtime
