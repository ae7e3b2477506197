#include "shm/workbench.hpp"

#include "sum/packing.hpp"

namespace lc::node {

using protocol::Fold;
using Task = protocol::Job::Task;

Site* Workbench::site(Seq seq) {
  std::optional<Site>& cached = sites_[seq % sites_.size()];
  if (cached && cached->seq() == seq) return &*cached;
  return memory_.is_open(seq) ? &cached.emplace(memory_, membership_, seq) : nullptr;
}

bool Workbench::run_job() {
  JobBoard& board = memory_.commons().jobs;
  const std::optional<uint32_t> place = board.claim();
  if (!place) return false;
  JobBoard::Job& job = board.at(*place);
  operands_.clear();
  for (const JobBoard::Buffer& input : std::span(job.inputs).first(job.input_count)) {
    operands_.push_back({input.form, memory_.at(input.address, input.bytes)});
  }
  const std::span<std::byte> out = memory_.at(job.output.address, job.output.bytes);
  if (job.task == Task::kUnpack) {
    if (!sum::unpack(operands_[0].bytes, out)) job.output.bytes = JobBoard::kFailed;
  } else {
    job.output.bytes = sum::combine(job.reduction, job.count, operands_, job.output.form, out)
                           .value_or(JobBoard::kFailed);
  }
  if (job.task == Task::kSumAndPack && job.output.bytes == out.size()) {
    job.packed.bytes = sum::pack(out, memory_.at(job.packed.address, job.packed.bytes))
                           .value_or(JobBoard::kFailed);
  } else {
    job.packed.bytes = JobBoard::kFailed;
  }
  board.finish(*place);
  memory_.engine_host().wake_engine();
  return true;
}

bool Workbench::fold_final(Seq last) {
  for (Seq seq = memory_.ledger().committed() + 1; seq <= last; ++seq) {
    Site* open = site(seq);
    if (const auto fold = open ? open->claim_final() : std::nullopt) {
      run(*open, *fold);
      return true;
    }
  }
  return false;
}

bool Workbench::fold_early(Seq last, Time now, Duration patience) {
  for (Seq seq = memory_.ledger().committed() + 1; seq <= last; ++seq) {
    Site* open = site(seq);
    if (const auto fold = open ? open->claim_early(now, patience) : std::nullopt) {
      run(*open, *fold);
      return true;
    }
  }
  return false;
}

void Workbench::run(Site& site, Fold fold) {
  const std::optional<uint32_t> bytes = site.run(fold, operands_);
  if (!bytes) return;
  paths_.record({membership_.id, site.seq(), fold.final ? "fold_final" : "fold_early",
                 site.order().piece_at(fold.position), -1, fold.inputs - fold.before.inputs,
                 *bytes});
  if (const std::optional<Fold> next = site.board().publish(fold, *bytes)) return run(site, *next);
  if (site.concerns_engine(fold) && !membership_.single_node()) memory_.engine_host().wake_engine();
}

bool Workbench::commit(Seq last) {
  protocol::Ledger& ledger = memory_.ledger();
  const Seq seq = ledger.committed() + 1;
  Site* open = seq <= last ? site(seq) : nullptr;
  if (!open || !open->board().all_finished()) return false;
  std::atomic<Seq>& committer = memory_.slot(seq).committer;
  if (committer.load() == seq || committer.exchange(seq) == seq) return false;

  ByteView result;
  if (!open->scheduled()) {
    result =
        memory_.at(open->partial(0, open->board().finished(0)->side), open->operation().bytes());
  }
  ledger.record_result(seq, result);
  if (!ledger.acknowledge(seq) || !ledger.vote(seq)) return false;
  ledger.commit(seq);
  memory_.commons().bell.ring();
  return true;
}

const protocol::Complaint* Workbench::complaint(Seq last) {
  const Seq seq = memory_.ledger().committed() + 1;
  Site* oldest = seq <= last ? site(seq) : nullptr;
  return oldest && oldest->complaint() ? &*oldest->complaint() : nullptr;
}

}  // namespace lc::node
