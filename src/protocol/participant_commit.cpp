// How a participant's operations end: each is acknowledged, then committed, and then learned from.

#include <utility>

#include "base/check.hpp"
#include "protocol/participant.hpp"
#include "protocol/schedule/candidacy.hpp"

namespace lc::protocol {

void Participant::handle_ledger_moved(Time now) {
  agreement_.vote_if_due(now);
  advance(now);
}

bool Participant::needs_agreement(const Active& active) const {
  const Kind kind = active.context.operation().call.kind;
  return is_agreed(options_.algorithm) ||
         !(active.halo || (active.schedule && kind == Kind::kAllreduce));
}

bool Participant::acknowledge_next(Time now) {
  const Seq seq = ledger_.promises().acked + 1;
  Active* next = find(seq);
  if (!next || !next->holds_result()) return false;
  const size_t result_bytes = next->context.operation().small_result_bytes();
  if (!ledger_.may_acknowledge(seq, result_bytes)) return false;

  if (!needs_agreement(*next)) return commit_alone(*next);
  if (!ledger_.acknowledge(seq, result_bytes)) return false;
  // A straggler may hold the result before its rank has begun to wait for it.
  const Seq awaited = next->schedule ? ledger_.last_awaited_locally() : 0;
  if (awaited > 0 && awaited + kWindow > seq) next->arrivals.local_wait = now - next->arrival;
  Observation seen{.since_arrival = now - next->arrival,
                   .arrivals = next->arrivals.shifted(-now),
                   .queue = {std::exchange(longest_queue_, {}), self_},
                   .damaged = std::exchange(damaged_, {}),
                   .sends_in_hop = io_.link().sends_in_hop()};
  if (next->schedule)
    relief_.handle_report(next->context, next->relief, next->schedule->pace(), seen);
  agreement_.report(now, seen, seq, next->context.operation(), next->partial);
  return true;
}

// A baseline's operation ends when this node has its result. What it still has to send goes out in
// the background, for a window at most, and the ledger keeps that memory from being reused.
bool Participant::commit_alone(Active& active) {
  const Seq seq = active.context.seq();
  if (seq != ledger_.committed() + 1 || ledger_.reusable(seq - 1) + kWindow < seq) return false;
  retire_script();  // Another process may just have committed it.
  if (!ledger_.acknowledge(seq)) return false;
  ledger_.record_result(seq, {});
  if (agreement_.is_witness() && !ledger_.vote(seq)) return false;
  if (!active.context.drained()) {
    unsent_after_commit_[seq] = active.context.unsent();
    ledger_.set_oldest_sending(unsent_after_commit_.begin()->first);
  }
  commit(seq);
  retire(seq);
  io_.committed(seq);
  return true;
}

void Participant::retire_script() {
  if (active_.empty() || !active_.front()->is_scripted) return;
  if (const Seq seq = active_.front()->context.seq(); seq <= ledger_.committed()) retire(seq);
}

bool Participant::commit_next() {
  const Seq seq = ledger_.committed() + 1;
  retire_script();
  const Ref<const Annex> decision = agreement_.decision(seq);
  if (!decision || seq > ledger_.promises().acked) return false;
  if (agreement_.is_witness() && seq > ledger_.promises().voted) return false;  // A faulty peer.
  // A witness recorded it when it voted, and recovery may be reading that record.
  if (!agreement_.is_witness()) ledger_.record_result(seq, decision->value);
  // The ranks need not wait for the learning, so what it yields is recorded with the next commit.
  if (options_.beside_scripts) {
    ledger_.record_observation(seq, decision->seen);
  } else {
    learner_.record_choices(seq);
  }
  commit(seq);
  // Before the learning, which may fail to allocate: a committed operation must not stay active.
  Active& committed = retire(seq);
  learn(committed, decision->seen);
  io_.committed(seq);
  if (options_.stats && !options_.beside_scripts)
    learner_.keep_stats(committed.context.operation(), decision->seen, *options_.stats);
  return true;
}

void Participant::learn(Active& active, const Observation& seen) {
  if (!is_agreed(options_.algorithm)) return;
  const Operation& operation = active.context.operation();
  learner_.learn(operation, seen);
  if (seen.plausible() && follows_arrivals(options_.algorithm)) {
    if (options_.tuning.over_sockets && Candidacy::is_possible(active.context))
      patience_.observe(operation, seen);
    if (operation.plan.straggler != Plan::kNoStraggler)
      ledger_.mechanisms().count(Mechanism::kStragglerAsRoot);
  }
  if (active.relief.number > 0)
    relief_.handle_commit(active.context, active.relief, seen, late_threshold());
}

void Participant::commit(Seq seq) {
  if (const auto& refetcher = at(seq).refetcher) truncation_pauses_.note(seq, *refetcher, ledger_);
  ledger_.commit(seq);
}

Participant::Active& Participant::retire(Seq seq) {
  agreement_.forget(seq);
  absence_query_.forget(seq);
  LC_CHECK(seq == active_.front()->context.seq());
  Active& retired = *retired_.emplace_back(std::move(active_.front()));
  active_.erase(active_.begin());
  retired.refetcher.reset();
  return retired;
}

// A mismatch waits until the operations before it have committed, so that those succeed.
void Participant::complain_about_oldest() {
  if (complained_ || active_.empty()) return;
  const Active& oldest = *active_.front();
  if (oldest.context.seq() > ledger_.committed() + 1) return;
  if (oldest.halo && oldest.halo->complaint()) {
    io_.complain(*oldest.halo->complaint());
  } else if (oldest.arrived && oldest.mismatch) {
    const auto& [node, call] = *oldest.mismatch;
    io_.complain(call_mismatch(layout_, node, call, self_, oldest.context.operation().call));
  } else {
    return;
  }
  complained_ = true;
}

}  // namespace lc::protocol
