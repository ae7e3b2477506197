#pragma once

#include <bitset>

#include "base/clock.hpp"
#include "runtime/direct_reads.hpp"
#include "runtime/group.hpp"
#include "runtime/process.hpp"
#include "runtime/request.hpp"
#include "shm/local_reducer.hpp"
#include "shm/small_exchange.hpp"

namespace lc::runtime {

// Posts one rank's operations: copies its input to shared memory, unless the others can read it
// where it is, and tells the node.
class InputStager {
 public:
  InputStager(Process& process, const Group& group, shm::SmallExchange& exchange,
              shm::LocalReducer& reducer);

  Seq last_posted() const { return last_posted_; }
  // Whether the next operation's slot is free. If not, the WaitQueue is woken when it may be.
  bool slot_free(size_t queued_requests);
  Posted post(Request& request, const protocol::Operation& operation, Time now);
  void note_success(const Posted& posted) { direct_reads_.note_success(posted); }

 private:
  // Up to which operation the engine, or it and every local rank, needs no memory any more.
  Seq over_for_engine() const;
  Seq over_for_all() const;
  std::optional<shm::Address> in_place(const Request& request, const protocol::Operation& operation,
                                       ByteView input);
  Posted exchange(Request& request, const protocol::Operation& operation, ByteView input, Time now);
  // See protocol/core/arrivals.hpp.
  struct Interval {
    Duration stride;
    Duration excused;
  };
  Interval since_last_entry(const protocol::Call& call, Time now);
  void open(Seq seq, const protocol::Operation& operation, shm::Address own_input);
  void map_shared_result(Seq seq, uint32_t ticket, const protocol::Operation& operation);
  void await_earlier_openers(Seq seq);
  void await_opener(Seq seq);
  shm::Address stage_halo(Seq seq, const Request& request);
  void stage_pieces(uint32_t ticket, const std::byte* source, protocol::ElementRange given);
  void seal_if_sent(shm::OpState* open, uint32_t position, uint32_t piece, ByteView bytes);
  void announce(const protocol::Operation& operation);

  Process& process_;
  const Group& group_;
  shm::CommMemory& memory_;
  shm::SmallExchange& exchange_;
  shm::LocalReducer& reducer_;
  uint32_t local_index_;
  DirectReads direct_reads_{group_, process_.core_budget().own_core};
  Seq last_posted_ = 0;
  Seq direct_folds_resume_ = 0;
  Time last_entered_ = monotonic_now();
  Duration waited_elsewhere_ = process_.waited_elsewhere();  // As of then.
  Seq completed_by_all_ = 0;                                 // As last seen.
  std::bitset<protocol::kWindow> exchanged_;                 // By slot.
  std::unique_ptr<shm::BlockPool> staging_;                  // All are made when first needed.
  std::unique_ptr<shm::BlockPool> halo_staging_;
  std::unique_ptr<shm::BlockPool> halo_parts_;
};

}  // namespace lc::runtime
