#pragma once

#include "engine/op_view.hpp"
#include "shm/entries.hpp"
#include "shm/operand_list.hpp"
#include "shm/payload_writer.hpp"

namespace lc::shm {

// The room that one side of one piece's partial needs, for a scheduled operation.
uint64_t partial_stride_bytes(const CommInfo& info, const protocol::Operation& operation);
// Hardly any partial needs that much, and every plan would have its partials in other pages. So
// those of a long operation lie side by side if they fit this. Zero if there is no such room, as
// under `ulimit -f`.
uint64_t compact_stride_bytes(const CommFile& file, const CommInfo& info,
                              const protocol::Operation& operation);

// For all that a DomainBoard can hold.
uint64_t domain_sums_bytes(const CommInfo& info, const protocol::Operation& operation);

// An open operation in shared memory: where each piece lies, and how to fold it.
class OpState final : public engine::OpView {
 public:
  OpState(CommMemory& memory, const CommInfo& info, Seq seq);

  uint32_t count_entries() override { return entries_.count(); }
  uint32_t ready_pieces(uint32_t ticket) const override {
    return memory_.entry(seq(), ticket).ready_pieces.load();
  }
  uint32_t passed_pieces(uint32_t ticket) const override {
    return memory_.entry(seq(), ticket).passed_pieces.load();
  }
  bool is_staged(uint32_t ticket) const override {
    return memory_.entry(seq(), ticket).input.area == Address::kBlocks;
  }
  uint32_t domain_of(uint32_t ticket) const override { return memory_.entry(seq(), ticket).domain; }
  uint32_t own_domain() const {
    return memory_.local_process(info_.layout->local_index(info_.rank))->domain();
  }
  // Why this operation can never complete, if any of the node's threads has found out.
  const std::optional<protocol::Complaint>& complaint();

  // What a direct fold reads in place of one ticket's input.
  struct OwnInput {
    uint32_t ticket;
    const std::byte* elements;  // From the operation's first.
  };
  // One thread's, from fold to fold.
  struct Workspace {
    OperandList operands;
    PayloadWriter writer;
  };
  // Returns the bytes written, or nothing if the communicator must fail. Seals what may be sent.
  std::optional<uint32_t> run(const protocol::Fold& fold, OwnInput own, Workspace& workspace);

  uint64_t piece_bytes(uint32_t piece) const {
    return operation().piece(piece).count * element_bytes_;
  }
  Address input(uint32_t ticket, uint32_t piece) const;
  Address partial(uint32_t position, uint32_t side, uint64_t bytes) const;
  Address result(uint32_t piece) const;

 private:
  uint64_t offset_of(uint32_t piece) const {
    return (operation().piece(piece).first - operation().first) * element_bytes_;
  }
  Address domain_sum(const protocol::Fold& fold, uint32_t domain) const;
  uint32_t put_domain_sum(const protocol::Fold& fold, ByteView made, const PayloadWriter& writer);
  bool makes_result(const protocol::Fold& fold) const;
  // Null unless the fold's output may be sent.
  Seal* seal_of(const protocol::Fold& fold);
  bool stays_unmapped(uint32_t ticket) const;
  void map_inputs(const protocol::Fold& fold);
  void map_pages(const protocol::Fold& fold);
  void list_operands(const protocol::Fold& fold, OwnInput own, OperandList& operands);
  std::span<std::byte> output_of(const protocol::Fold& fold, uint64_t bytes);
  uint32_t copy_last_input(const protocol::Fold& fold);
  std::optional<uint32_t> reduce(const protocol::Fold& fold, OwnInput own, Workspace& workspace);
  std::nullopt_t fail_fold();

  CommMemory& memory_;
  const CommInfo& info_;
  Entries entries_;
  size_t element_bytes_;
  Address partials_;
  uint64_t stride_bytes_;
  uint64_t compact_stride_bytes_;
  Address compact_partials_;
  uint32_t mapped_inputs_ = 0;

  std::optional<protocol::Complaint> complaint_;
};

}  // namespace lc::shm
