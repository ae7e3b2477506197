#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/checksum.hpp"
#include "base/fifo.hpp"
#include "protocol/core/operation.hpp"
#include "runtime/stages.hpp"
#include "shm/exchange.hpp"

namespace lc::runtime {

class Communicator;

// Owns a communicator once the program has freed it. Every call holds this, so a communicator
// outlasts the threads that are still on their way out of it.
using Keeper = std::unique_ptr<Communicator>;

struct GuardedPart {
  ByteView bytes;
  Checksum checksum;
};

// One call of a collective, from its issue until the user has seen how it ended.
struct Request {
  enum class State : uint8_t { kPending, kSucceeded, kFailed };

  protocol::Call call;
  uint64_t counts_hash = 0;       // As in protocol::Operation.
  const std::byte* in = nullptr;  // This rank's part of the vector...
  protocol::ElementRange given;   // ...and where in the vector that lies.
  bool input_may_go = false;      // Even in a library buffer, it lasts only as long as the start.
  std::byte* out = nullptr;
  uint64_t out_bytes = 0;
  bool output_may_move = false;  // Nothing is copied out ahead: see `move_output`.
  const void** shared_result = nullptr;
  std::vector<lc_tagged_send> sends;
  std::vector<lc_tagged_receive> receives;
  std::vector<uint64_t*> received_bytes;  // As BlockLists::lengths, in shm/outbox.hpp.
  std::vector<uint64_t*> skipped_bytes;   // The lengths of blocks from no rank, which become 0.
  // A part of the previous call, or of making the communicator: it has no number of its own.
  bool internal = false;
  std::unique_ptr<Stages> stages;  // Null unless the call is made of others.

  // The rest is filled in by the communicator, which is not touched once the request has ended.
  Communicator* comm = nullptr;
  std::weak_ptr<Keeper> keeper;  // Unless it blocks.
  bool blocks = false;           // Its caller waits for it at once.
  bool may_be_left = false;      // But not for ever: see Communicator::run_for.
  bool held = false;             // It has its place in the order, but may not be posted yet.
  uint64_t number = 0;
  uint64_t next_element = 0;  // The first that no posted operation covers.
  Seq last_seq = 0;           // Set once the last operation is posted.
  size_t listed_inputs = 0;   // So many of its buffers are in the table of buffer_table.hpp.
  size_t listed_outputs = 0;
  bool read_in_place = false;         // The node reads its input from a library buffer.
  bool reads_earlier_output = false;  // For these two, see communicator_buffers.cpp.
  bool overwrites_earlier = false;
  std::vector<std::byte> kept_input;  // For these two, see queued_input.hpp.
  Fifo<GuardedPart> guarded_parts;
  std::atomic<uint32_t> holders = 1;  // The program's handle, and the calls that were given it.
  bool is_collected = false;          // The handle is gone.
  std::atomic<State> state = State::kPending;
  std::atomic<bool> ready = false;  // The rank has its whole output, which is not yet success.
  std::string error;
  // If it has failed: its communicator's flag, which it may outlast, that the program knows.
  std::shared_ptr<std::atomic<bool>> failure_told;

  bool pending() const { return state.load(std::memory_order_acquire) == State::kPending; }
  shm::BlockLists lists() const { return {sends, receives, received_bytes}; }
  ByteView input() const { return {in, given.count * sum::element_bytes(call.reduction().type)}; }
};

// Requests that have ended are used again, with the room of their lists. Thread-safe.
struct RecycleRequest {
  void operator()(Request* request) const noexcept;
};
using OwnedRequest = std::unique_ptr<Request, RecycleRequest>;
OwnedRequest new_request();

// An operation that this rank has posted and not completed.
struct Posted {
  Seq seq;
  protocol::Operation operation;
  Request* request;
  uint32_t ticket;
  bool exchanged = false;  // Through the SmallExchange, without a ticket.
  uint32_t copied_pieces = 0;
  uint32_t parts_found = 0;          // Pieces known to be there, or not needed.
  shm::Exchange* parcels = nullptr;  // Of a halo.
};

}  // namespace lc::runtime
