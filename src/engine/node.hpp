#pragma once

// What a NodeEngine needs of the node that it runs on. The runtime answers with shared memory,
// threads and sockets, and the simulator with samples and costs. Nothing here may call back into
// the engine.

#include "base/check.hpp"
#include "engine/op_view.hpp"
#include "engine/task_queue.hpp"
#include "protocol/core/ledger.hpp"
#include "protocol/schedule/halo_exchange.hpp"

namespace lc::engine {

// What the node's ranks share. The engine asks only about operations that are not over.
class NodeMemory {
 public:
  virtual ~NodeMemory() = default;

  // Whether the ranks play it from a script. Once true for a number, it stays so.
  virtual bool is_scripted(Seq /*seq*/) { return false; }
  struct ScriptedEntry {
    protocol::Operation operation;
    bool all_agree;
  };
  // Players may end such an operation at any moment. Nothing unless it was open, and not over.
  virtual std::optional<ScriptedEntry> look_at_scripted(Seq /*seq*/) { return std::nullopt; }
  // Nothing if no rank has entered `seq` yet, or it is scripted. A view lasts until it is over.
  virtual OpView* find(Seq seq) = 0;
  // Once all have entered.
  virtual protocol::Arrivals arrivals(Seq seq) = 0;
  virtual std::vector<Rank> absent_ranks(Seq seq) = 0;

  // These two refer to the data where it lies.
  virtual protocol::Payload input(Seq seq, uint32_t ticket, uint32_t piece) = 0;
  virtual protocol::Payload partial(Seq seq, uint32_t position, protocol::FoldedPiece folded) = 0;
  // Of an operation that is not scheduled. It lasts until the next call.
  virtual ByteView small_partial(Seq seq, protocol::FoldedPiece folded) = 0;

  // As in protocol::NodeIo.
  virtual void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) = 0;
  virtual void committed(Seq seq) = 0;

  // Only the simulators still give a halo to the engine: see journal/halo-script.md. The first
  // fills the lists, which are empty, and returns whose they are.
  virtual Rank halo(Seq /*seq*/, uint32_t /*ticket*/, protocol::HaloLists& /*lists*/) {
    invariant_broken("a halo has no script", __FILE__, __LINE__);
  }
  virtual protocol::Payload halo_payload(Seq /*seq*/, uint64_t /*place*/, uint64_t /*bytes*/) {
    return nullptr;
  }
  virtual void store_halo(Seq /*seq*/, Rank /*rank*/, uint32_t /*index*/,
                          const protocol::Payload& /*payload*/, uint64_t /*offset*/) {}
};

// The ranks that work while they wait, and the engine's own core.
class NodeCores {
 public:
  virtual ~NodeCores() = default;

  // Writes down a task for whoever claims `place` from the TaskQueue. The task outlives that work.
  virtual void prepare_task(uint32_t place, const protocol::ReduceTask& task) = 0;
  // Nothing if an addend was malformed.
  virtual protocol::Payload take_output(uint32_t place, const protocol::ReduceTask& task) = 0;

  // Those that wait and have not gone to sleep.
  virtual uint32_t awake_ranks() = 0;
  virtual bool any_rank_sleeps() { return true; }  // May say so in doubt.
  virtual void wake_ranks(uint32_t count) = 0;
  virtual void wake_engine(uint32_t number) = 0;
  // As in protocol::NodeIo.
  virtual Time running_time(Time now) { return now; }

  // The rest is done on the engine's core. These two return whether there was any such work.
  virtual bool run_task() = 0;
  virtual bool fold_final(Seq last) = 0;
  // In the form of sum/packing.hpp. Nothing if that would save too little.
  virtual protocol::Payload pack(const protocol::Payload& doubles) = 0;
  virtual bool seem_mostly_zeros(const protocol::Payload& doubles) = 0;
};

// The other nodes. Messages for them go to the pacer, from which the link takes them.
class NodeLink {
 public:
  virtual ~NodeLink() = default;

  // The process that runs a node's engine of this one's number.
  virtual JobRank address_of(NodeId node) const = 0;
  // As in protocol::NodeIo.
  virtual void expect_payload(NodeId to) = 0;
  // For LATECOMER_PATHS.
  virtual void note_sent(NodeId /*to*/, const protocol::Message& /*message*/) {}
  // Fails the communicator, here and everywhere.
  virtual void complain(protocol::Complaint complaint) = 0;
};

}  // namespace lc::engine
