#pragma once

// A node's open operations, and the summing that any of its threads may do for all.

#include <memory>

#include "protocol/schedule.hpp"
#include "sim/site.hpp"

namespace lc::sim {

class Engine;

// A fold or a job. Its output is known from the start, and kept secret until it ends.
struct Work {
  Seq seq;
  uint32_t piece;
  std::variant<protocol::Fold, protocol::Job> what;
  protocol::Payload output;
  Effort effort;
  Time start;

  Stage stage() const { return what.index() == 0 ? Stage::kFold : Stage::kSum; }
};

class Workbench {
 public:
  // There is no engine if the job has a single node.
  Workbench(World& world, NodeId node, protocol::Ledger& ledger, Engine* engine)
      : world_(world), node_(node), ledger_(ledger), engine_(engine) {}

  Site& site(Seq seq) { return *sites_[seq - sites_.front()->seq]; }
  bool is_open(Seq seq) const { return seq <= opened_; }
  Seq opened() const { return opened_; }
  Seq committed() const { return committed_; }

  // These three are a rank's part in an operation. The first returns its ticket.
  uint32_t enter(Seq seq, Rank rank);
  void set_ready(Seq seq, uint32_t ticket, uint32_t first_position, uint32_t end_position);
  void finish(Seq seq, Rank rank);

  // A job, or else a final fold.
  std::optional<Work> claim_due();
  std::optional<Work> claim_early();
  // When an early fold may turn up without anything else happening.
  Time early_due() const;
  // The caller must also do the work that this may return.
  std::optional<Work> publish(Work work);

  // Work that has just ended. `rank` is -1 for the engine.
  void record(const Work& work, int64_t rank);

  void commit(Seq seq, ByteView small_result);
  // Whether an operation has committed, or a piece of a result has come, since the last call.
  bool take_news() { return std::exchange(news_, false); }
  void note_news() { news_ = true; }
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload);

 private:
  Work prepare(Site& site, const protocol::Fold& fold);
  Work prepare(protocol::Job job);
  void combine(Work& work, std::span<const protocol::Addend> addends, std::span<const Rank> ranks,
               sum::Form form);
  void pass_on(Site& site, const protocol::Fold& fold);
  void commit_alone();

  World& world_;
  NodeId node_;
  protocol::Ledger& ledger_;
  Engine* engine_;
  std::vector<std::unique_ptr<Site>> sites_;  // Until every rank has finished with them.
  protocol::Shapes call_shapes_{};            // Of the call that was opened last.
  Seq opened_ = 0;
  Seq committed_ = 0;
  bool news_ = false;
};

}  // namespace lc::sim
