#pragma once

// The memory that an engine's peers write their payloads to: see net/fabric/link.hpp. It lies in
// the engine's own heap, which the ranks of every communicator that it serves can read, so a
// payload is summed where it has landed. For one thread at a time. It must outlive its payloads.

#include "base/spare_list.hpp"
#include "net/transport.hpp"
#include "runtime/arena.hpp"
#include "shm/heap.hpp"

namespace lc::runtime {

class SlotPool final : public net::SlotSource {
 public:
  explicit SlotPool(shm::Heap& heap) : heap_(heap) {}

  std::span<std::byte> add_slab() override;
  // The owner is a SharedBlock.
  net::Body lend(uint32_t slot, std::span<std::byte> body) override;
  bool has_lent(const SharedBlock& block) const { return block.home == &home_; }
  // If the payload is in a slot, that is never used again: a rank may read it at any time yet.
  void forfeit(const protocol::Payload& payload) const;

 private:
  struct Loan;

  shm::Heap& heap_;
  std::vector<uint64_t> slab_offsets_;
  std::shared_ptr<const void> mapped_ = std::make_shared<char>();
  net::Home home_{mapped_};
  SpareList loans_;
};

}  // namespace lc::runtime
