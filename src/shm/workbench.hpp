#pragma once

#include "shm/path_log.hpp"
#include "shm/site.hpp"

namespace lc::node {

// The work that any thread of the node may do for all: a rank while it waits, or the engine when it
// is idle. Each method does one short piece of work, and returns whether there was any.
//
// `last` is the newest operation that the caller may touch. A rank passes the last that it has
// posted: it has then not completed the ones that it works on, so their slots cannot be reused.
class Workbench {
 public:
  Workbench(CommMemory& memory, const Membership& membership, PathLog& paths)
      : memory_(memory), membership_(membership), paths_(paths) {}

  // Nothing if the operation is not open yet.
  Site* site(Seq seq);

  bool run_job();
  bool fold_final(Seq last);
  bool fold_early(Seq last, Time now, Duration patience);
  // For a communicator on a single node.
  bool commit(Seq last);

  // A reason to fail the oldest uncommitted operation. Later ones wait, so that earlier ones
  // succeed.
  const protocol::Complaint* complaint(Seq last);

 private:
  void run(Site& site, protocol::Fold fold);

  CommMemory& memory_;
  const Membership& membership_;
  PathLog& paths_;
  std::array<std::optional<Site>, protocol::kWindow> sites_;
  std::vector<sum::Operand> operands_;
};

}  // namespace lc::node
