#pragma once

#include <functional>
#include <map>

#include "protocol/participant.hpp"
#include "protocol/test_data.hpp"

namespace lc::protocol {

// A Participant with a host that keeps everything in memory. Sums are real.
class TestNode : NodeIo {
 public:
  using Action = std::function<void()>;

  // The time and the network. It calls `settle` after each action that it runs for a node.
  class Dependencies {
   public:
    virtual ~Dependencies() = default;
    virtual Time now() const = 0;
    virtual Duration jitter() = 0;
    virtual void at(Time when, NodeId node, Action action) = 0;
    // Should end in `receive` on the node `to`, at `arrival` or later.
    virtual void carry(NodeId from, NodeId to, Urgency urgency, const Message& message,
                       Time arrival) = 0;
    // In how many further operations a node declines its share. Asked whenever anything happens.
    virtual uint32_t declines_share(NodeId node) = 0;
    virtual bool packs_payload() = 0;
    // Whether a payload that is arriving there, or a task, stays unfinished for ever.
    virtual bool withholds_work(NodeId node) = 0;
    virtual void on_complaint(NodeId node, Complaint complaint) = 0;
  };

  TestNode(Dependencies& dependencies, const Layout& layout, NodeId self, Ledger& ledger,
           Participant::Options options);

  // The node's first rank enters.
  void enter(Seq seq, const Operation& operation);
  // All its ranks but the last have entered, and their sum may go ahead.
  void await_last_rank(Seq seq, const std::vector<Bytes>& inputs);
  // All its ranks have entered. `inputs` has a whole vector for each rank of the communicator.
  void arrive(Seq seq, const std::vector<Bytes>& inputs);
  // One rank enters. They do so in order. The result has the first byte of each block received.
  void exchange_halo(Seq seq, Rank rank, HaloLists lists);
  // The message passes through its wire form.
  void receive(NodeId from, const Message& message);
  void settle();

  // The whole vector for a scheduled operation, and otherwise the small result once committed.
  const std::map<Seq, Bytes>& results() const { return results_.all(); }
  // Whether every piece of a scheduled operation's result has been stored.
  bool has_all_pieces(Seq seq) const { return results_.has_all_pieces(seq); }

 private:
  struct Waiting {
    const std::vector<Bytes>* inputs;
    uint32_t positions_ahead = 0;
  };

  void send(NodeId to, Urgency urgency, Message&& message) override;
  Payload input(Seq seq, uint32_t index, uint32_t piece) override;
  void store_result(Seq seq, uint32_t piece, const Payload& payload) override;
  Payload halo_payload(Seq seq, uint64_t place, uint64_t bytes) override;
  void store_halo(Seq seq, Rank rank, uint32_t index, const Payload& payload,
                  uint64_t offset) override;
  void committed(Seq seq) override;
  std::vector<Rank> absent_ranks(Seq seq) override;
  void complain(Complaint complaint) override;

  Time now() const { return dependencies_.now(); }
  TestSums sums(const Operation& operation, bool refetching = false) const;
  Bytes fold(const Operation& operation, uint32_t piece, const std::vector<Bytes>& inputs,
             std::span<const Rank> ranks) const;
  void send_sums_ahead();
  void finish(const ReduceTask& task);

  Dependencies& dependencies_;
  const Layout& layout_;
  NodeId self_;
  Ledger& ledger_;
  Algorithm algorithm_;
  Participant participant_;
  std::map<Seq, Operation> operations_;
  std::map<Seq, Waiting> waiting_;
  std::map<Seq, const std::vector<Bytes>*> inputs_;  // Read in place, as library buffers are.
  TestResults results_{ledger_};
  Seq declined_in_ = 0;
  Time alarm_ = kNever;
};

}  // namespace lc::protocol
