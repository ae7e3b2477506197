#pragma once

#include <bitset>

#include "base/clock.hpp"
#include "runtime/group.hpp"
#include "runtime/process.hpp"
#include "runtime/request.hpp"
#include "runtime/scripts/piece_stager.hpp"
#include "shm/local_reducer.hpp"
#include "shm/small_exchange.hpp"

namespace lc::runtime {

// Posts one rank's operations: copies its input to shared memory, unless the others can read it
// where it is, and tells the node.
class InputStager {
 public:
  InputStager(Process& process, const Group& group, shm::SmallExchange& exchange,
              shm::LocalReducer& reducer, PieceStager::CopyOut copy_out);

  Seq last_posted() const { return last_posted_; }
  // Whether the next operation's slot is free. If not, the WaitQueue is woken when it may be.
  bool slot_free();
  // The rank has made these calls, so it is not late for them, whatever keeps them in its queue.
  void note_held_back(size_t queued_requests);
  // Of the node's memory, by the operation that is posted next.
  void note_use(uint64_t bytes, Time now) noexcept;
  // `board_rows` are those of its script of pieces, if it has one.
  Posted post(Request& request, const protocol::Operation& operation, size_t board_rows, Time now);

 private:
  // Up to which operation the engine, or it and every local rank, needs no memory any more.
  Seq over_for_engine() const;
  Seq over_for_all() const;
  // Where the others will find an input that does not fit its entry. It is yet to be staged if that
  // is a block.
  shm::Address place_input(Seq seq, Request& request, const protocol::Operation& operation,
                           ByteView input);
  Posted exchange(Request& request, const protocol::Operation& operation, ByteView input, Time now);
  // See protocol/core/arrivals.hpp.
  struct Interval {
    Duration stride;
    Duration excused;
  };
  Interval since_last_entry(const protocol::Call& call, Time now);
  void open(Seq seq, const protocol::Operation& operation, size_t board_rows);
  void open_for_engine(Seq seq, const protocol::Operation& operation);
  void lend_result(Seq seq, const protocol::Operation& operation);
  shm::Address lend_domain_sums(Seq seq, const protocol::Operation& operation);
  void map_shared_result(Seq seq, uint32_t ticket, const protocol::Operation& operation);
  void await_earlier_openers(Seq seq);
  void await_opener(Seq seq);
  void stage_for_script(uint32_t ticket, const std::byte* source);
  void stage_pieces(uint32_t ticket, const std::byte* source, protocol::ElementRange given);
  void seal_if_sent(shm::OpState* open, uint32_t position, uint32_t piece, ByteView bytes);
  void announce(const protocol::Operation& operation);

  Process& process_;
  const Group& group_;
  shm::CommMemory& memory_;
  shm::SmallExchange& exchange_;
  shm::LocalReducer& reducer_;
  PieceStager piece_stager_;
  Trimmer::Client trimming_;
  uint32_t local_index_;
  Seq last_posted_ = 0;
  Seq direct_folds_resume_ = 0;
  Time last_entered_ = monotonic_now();
  Duration waited_elsewhere_ = process_.waited_elsewhere();  // As of then.
  Seq completed_by_all_ = 0;                                 // As last seen.
  std::bitset<protocol::kWindow> exchanged_;                 // By slot.
  shm::BlockPool* staging_ = nullptr;                        // Made when first needed.
};

}  // namespace lc::runtime
