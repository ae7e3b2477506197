// The invariants of docs/guarantees.md, from its words alone. Of the protocol they use only the
// time at which each rank heard the alarm.

#include <fmt/ranges.h>

#include <numeric>
#include <set>

#include "protocol/test_data.hpp"
#include "recovery/sim/history.hpp"

namespace lc::faultsim {

namespace {

using Kind = Fault::Kind;
using Strike = History::Strike;

constexpr Duration kTimeout = 2s;
constexpr Duration kHarmless = 400ms;
constexpr Duration kHarmlessStall = 1300ms;
constexpr Duration kNearlyTimeout = 1600ms;
constexpr Duration kTimeForAVerdict = 600ms;
// No rank gives up on a quorum sooner.
constexpr Duration kShortestWait = 900ms;

struct Violation {
  std::string text;
};

bool stops_ranks(const Strike& strike) {
  const Kind kind = strike.fault->kind;
  return kind == Kind::kKill || kind == Kind::kPowerLoss || kind == Kind::kPause;
}

bool names(const std::vector<Rank>& ranks, Rank rank) {
  return std::ranges::find(ranks, rank) != ranks.end();
}

class Checker {
 public:
  Checker(const Scenario& scenario, const History& history)
      : scenario_(scenario),
        history_(history),
        layout_(protocol::layout_of(scenario.ranks_by_node)) {
    for (const History::Program& program : history.programs) {
      if (program.joined_at != kNever) all_joined_at_ = std::max(all_joined_at_, program.joined_at);
      for (const History::Call& call : program.calls) {
        if (!call.error) continue;
        Time& first = call.error->agreed ? first_verdict_at_ : gave_up_at_;
        first = std::min(first, call.error->known_at);
      }
    }
  }

  void run() {
    for (const Strike& strike : history_.strikes) {
      if (strike.fault->kind == Kind::kCut && splits_job(strike)) splits_.insert(&strike);
    }
    for (seq_ = 1; seq_ <= scenario_.calls.size(); ++seq_) {
      summarise_call();
      for (rank_ = 0; rank_ < layout_.rank_count(); ++rank_) {
        const History::Call* call = call_of(rank_, seq_);
        if (call == nullptr) continue;
        check_deadline(*call);
        if (call->ready_at != kNever) check_ready(*call);
        if (call->result) check_success(*call);
        if (call->error) check_error(*call->error);
      }
    }
    if (lacking_verdict_) throw *lacking_verdict_;
  }

 private:
  void require(bool holds, const char* invariant) const {
    if (!holds) throw Violation{fmt::format("{} (rank {}, call {})", invariant, rank_, seq_)};
  }

  const History::Call* call_of(Rank rank, Seq seq) const {
    const auto& calls = history_.programs[rank].calls;
    return seq <= calls.size() ? &calls[seq - 1] : nullptr;
  }

  void summarise_call() {
    last_start_ = Time(0);
    succeeded_ = false;
    doubted_at_ = kNever;
    for (Rank rank = 0; rank < layout_.rank_count(); ++rank) {
      const History::Call* call = call_of(rank, seq_);
      last_start_ = std::max(last_start_, call != nullptr ? call->started_at : kNever);
      succeeded_ |= call != nullptr && call->result;
      if (call != nullptr && call->error && call->error->in_doubt)
        doubted_at_ = std::min(doubted_at_, call->error->known_at);
    }
    reference_ = history_.right_results[seq_ - 1];
  }

  void check_ready(const History::Call& call) const {
    require(call.ready_value == reference_, "ready: a wrong value");
    const History::Call* previous = seq_ > 1 ? call_of(rank_, seq_ - 1) : nullptr;
    require(!previous || previous->ready_at <= call.ready_at ||
                (previous->result && previous->returned_at <= call.ready_at),
            "ready: before the previous call");
    require(call.ready_at >= last_start_, "ready: before every rank had started");
  }

  void check_success(const History::Call& call) const {
    require(*call.result == reference_, "value: a wrong result");
    const History::Call* previous = seq_ > 1 ? call_of(rank_, seq_ - 1) : nullptr;
    require(!previous || (previous->result && previous->returned_at <= call.returned_at),
            "order: success before the previous call's");
    require(call.returned_at >= last_start_, "entry: success before every rank had started");
    const size_t judged = scenario_.judged_pause.value_or(0);
    if (history_.strikes.size() <= judged || scenario_.hostile_network()) return;
    if (history_.strikes.size() != 1 && !scenario_.judged_pause) return;
    const Time resumed_at = history_.strikes[judged].ends_at();
    require(!(doubted_at_ < resumed_at && resumed_at <= call.returned_at &&
              stopped_during(rank_, doubted_at_, doubted_at_)),
            "pause: success after others had given up");
  }

  void check_error(const History::Error& error) {
    require(!succeeded_ || error.in_doubt, "agreement: a certain error beside a success");
    require(!faults_are_harmless(), "false alarm");
    if (error.agreed) return check_verdict(error);
    if (scenario_.hostile_network()) return;
    // A rank that was only paused, or late, finds the verdict however long afterwards. One that is
    // about to give up gets it no slower than across a harmless cut.
    const bool one_stop = history_.strikes.size() == 1 && history_.strikes[0].fault->links.empty();
    require(!one_stop || first_verdict_at_ > error.known_at - kHarmless,
            "identity: a rank has missed the verdict");
    if (!had_quorum(error.known_at) || struck_again_at_the_deadline(error.known_at)) return;
    // If the survivors had a verdict before it resumed, that is the error it must get.
    const bool shares_doubt = gave_up_at_ < error.known_at &&
                              stopped_during(rank_, error.known_at - kTimeout, error.known_at) &&
                              !stopped_during(rank_, first_verdict_at_, error.known_at);
    try {
      require(!error.in_doubt || shares_doubt, "doubt: in doubt with a quorum in reach");
      require(gave_up_at_ < error.known_at, "doubt: no verdict with a quorum in reach");
    } catch (const Violation& violation) {
      if (!lacking_verdict_) lacking_verdict_ = violation;
    }
  }

  void check_verdict(const History::Error& error) {
    require(!error.in_doubt, "identity: agreed, yet in doubt");
    const auto& blamed = error.complaint.blamed;
    if (verdict_ != nullptr) {
      return require(verdict_->first_failed == error.first_failed &&
                         verdict_->complaint.blamed == blamed &&
                         verdict_->complaint.cause == error.complaint.cause,
                     "identity: two verdicts");
    }
    verdict_ = &error;
    require(!blamed.empty(), "identity: nobody is blamed");
    if (scenario_.hostile_network()) return;
    const std::set<Rank> touched = touched_ranks();
    for (const Rank rank : blamed)
      require(touched.contains(rank), "identity: a healthy rank is blamed");

    // Ranks that were gone before anything else happened, and stayed away, cannot have answered.
    const Strike& first = history_.strikes.front();
    if (error.complaint.cause != LC_CAUSE_LOST || !stops_ranks(first)) return;
    if (first.ends_at() <= first_verdict_at_) return;
    require(std::ranges::includes(blamed,
                                  std::set(first.fault->ranks.begin(), first.fault->ranks.end())),
            "identity: a lost rank is not blamed");
  }

  std::set<Rank> touched_ranks() const {
    std::set<Rank> ranks;
    std::set<NodeId> nodes;
    for (const Strike& strike : history_.strikes) {
      ranks.insert(strike.fault->ranks.begin(), strike.fault->ranks.end());
      for (const auto& [from, to] : strike.fault->links) nodes.insert({from, to});
    }
    for (const NodeId node : nodes)
      ranks.insert(layout_.ranks_on(node).begin(), layout_.ranks_on(node).end());
    return ranks;
  }

  // A job that is paused as a whole has lost nobody.
  bool suspends_job(const Strike& strike) const {
    return strike.fault->kind == Kind::kPause && strike.fault->ranks.size() == layout_.rank_count();
  }

  // Whether some rank ran for the whole timeout while this pause or cut lasted.
  bool is_seen(const Strike& fault) const {
    for (Rank rank = 0; rank < layout_.rank_count(); ++rank) {
      std::vector<Time> starts{fault.at};
      for (const Strike& other : history_.strikes) {
        if (other.ends_at() > fault.at && other.ends_at() < fault.ends_at())
          starts.push_back(other.ends_at() + 1ns);
      }
      for (const Time from : starts) {
        if (from + kTimeout <= fault.ends_at() && !stopped_during(rank, from, from + kTimeout))
          return true;
      }
    }
    return false;
  }

  // Of the path between two nodes, with a third at hand, that held up no data or was short.
  bool is_harmless_stall(const Strike& strike) const {
    if (strike.fault->kind != Kind::kCut || layout_.node_count() < 3) return false;
    std::set<NodeId> ends;
    for (const auto& [from, to] : strike.fault->links) ends.insert({from, to});
    return ends.size() == 2 && (strike.felt_at == kNever || strike.fault->lasts < kHarmlessStall);
  }

  // Whether the cut leaves some nodes with no chain of two-way links between them.
  bool splits_job(const Strike& cut) const {
    std::set<std::pair<NodeId, NodeId>> down;
    for (const auto& [from, to] : cut.fault->links) down.insert(std::minmax(from, to));
    std::vector<NodeId> reached{0};
    std::vector<NodeId> rest(layout_.node_count() - 1);
    std::iota(rest.begin(), rest.end(), 1);
    for (size_t i = 0; i < reached.size(); ++i) {
      const NodeId from = reached[i];
      std::erase_if(rest, [&](NodeId to) {
        if (down.contains(std::minmax(from, to))) return false;
        reached.push_back(to);
        return true;
      });
    }
    return !rest.empty();
  }

  // Pauses and cuts that follow each other closely count as one.
  bool faults_are_harmless() const {
    if (scenario_.hostile_network()) return false;
    if (history_.strikes.size() == 1 && is_harmless_stall(history_.strikes[0])) return true;
    Time begin = Time::min();
    Time end = Time::min();
    for (const Strike& strike : history_.strikes) {
      if (strike.fault->lasts == kNever) return false;
      const bool apart = strike.at - kHarmless > end;
      if (apart) begin = strike.at;
      end = std::max(end, strike.ends_at());
      if (end - begin >= kHarmless && !(apart && suspends_job(strike))) return false;
    }
    return true;
  }

  bool stopped_during(Rank rank, Time from, Time to) const {
    return std::ranges::any_of(history_.strikes, [&](const Strike& strike) {
      return stops_ranks(strike) && strike.at <= to && strike.ends_at() >= from &&
             names(strike.fault->ranks, rank);
    });
  }

  // The first fault's deadline stands, even if a second leaves no time for the verdict.
  bool struck_again_at_the_deadline(Time gave_up_at) const {
    const auto began_the_trouble = [&](const Strike& strike) {
      return strike.at <= gave_up_at - kNearlyTimeout && strike.fault->lasts >= kHarmless &&
             strike.ends_at() > gave_up_at - kTimeout;
    };
    const auto came_late = [&](const Strike& strike) {
      return strike.at < gave_up_at && strike.at > gave_up_at - kTimeForAVerdict &&
             strike.ends_at() > gave_up_at - kTimeForAVerdict / 2;
    };
    return std::ranges::any_of(history_.strikes, began_the_trouble) &&
           std::ranges::any_of(history_.strikes, came_late);
  }

  // Whether this rank ran, in two-way contact with a running quorum, throughout its wait.
  bool had_quorum(Time to) const {
    const Time from = to - kShortestWait;
    if (stopped_during(rank_, from, to)) return false;
    const NodeId self = layout_.node_of(rank_);
    const auto in_reach = [&](NodeId node) {
      for (const Strike& strike : history_.strikes) {
        if (strike.fault->kind != Kind::kCut || strike.at > to || strike.ends_at() < from) continue;
        for (const auto& [a, b] : strike.fault->links) {
          if ((a == self && b == node) || (a == node && b == self)) return false;
        }
      }
      return std::ranges::any_of(layout_.ranks_on(node), [&](Rank rank) {
        const History::Program& program = history_.programs[rank];
        return program.joined_at < from && program.left_at > to && !stopped_during(rank, from, to);
      });
    };
    const uint32_t nodes = layout_.node_count();
    const uint32_t seats = std::min(nodes, scenario_.max_seats);
    uint32_t half_votes = in_reach(0) ? 1 : 0;
    for (uint32_t seat = 0; seat < seats; ++seat) {
      const NodeId node = nodes > 27 ? seat / 3 * nodes / 9 + seat % 3 : seat * nodes / seats;
      half_votes += in_reach(node) ? 2 : 0;
    }
    return half_votes > seats && std::ranges::any_of(layout_.witnesses(), in_reach);
  }

  // Freeing a process's last communicator returns only when the process may exit.
  Time return_time(const History::Call& call) const {
    const Scenario::Habits& habits = scenario_.habits[rank_];
    const bool exits =
        seq_ == scenario_.calls.size() && habits.leaves_after + habits.exits_after == 0s;
    return exits ? history_.programs[rank_].exited_at : call.returned_at;
  }

  bool pauses_rank(const Strike& strike) const {
    return strike.fault->kind == Kind::kPause && names(strike.fault->ranks, rank_);
  }

  // Strikes are in order of time, and pauses may overlap.
  Duration ran_for(Time from, Time to) const {
    Duration ran = to - from;
    for (const Strike& strike : history_.strikes) {
      if (!pauses_rank(strike)) continue;
      const Time end = std::min(strike.ends_at(), to);
      ran -= std::max(end - std::max(strike.at, from), Duration(0));
      from = std::max(from, end);
    }
    return ran;
  }

  void check_deadline(const History::Call& call) const {
    if (stopped_during(rank_, kNever, kNever)) return;  // Killed.
    const Time returned_at = return_time(call);
    require(returned_at != kNever, "deadline: the call never returned");
    if (scenario_.hostile_network()) return;
    // Whatever caused an error, it must come on time.
    bool timed = call.error.has_value();
    bool unseen_cut = false;
    const Time alarmed_at =
        call.error ? std::min(history_.programs[rank_].alarmed_at, returned_at) : returned_at;
    Time clock_starts = std::max(call.started_at, all_joined_at_);
    for (const Strike& strike : history_.strikes) {
      const Kind kind = strike.fault->kind;
      const Time felt_at =
          kind == Kind::kCut && !splits_.contains(&strike) ? strike.felt_at : strike.at;
      if (strike.at > returned_at) continue;
      // A later fault may silence the only witnesses of the first, but only until this rank knows.
      if (strike.at <= alarmed_at) {
        clock_starts = std::max(clock_starts, felt_at < alarmed_at ? felt_at : strike.at);
        if (pauses_rank(strike)) clock_starts = std::max(clock_starts, strike.ends_at());
      }
      const bool lasts = felt_at < returned_at && strike.ends_at() - felt_at >= kTimeout;
      if (!lasts || (kind != Kind::kCut && !stops_ranks(strike))) continue;
      const bool seen = (kind != Kind::kCut && kind != Kind::kPause) || is_seen(strike);
      timed |= seen;
      unseen_cut |= !seen && kind == Kind::kCut;
    }
    require(!timed || ran_for(clock_starts, returned_at) <= kTimeout, "deadline: too late");
    // A cut that nobody ran to see need cause no error. The call may then wait for late ranks.
    require(!unseen_cut || ran_for(std::max(clock_starts, last_start_), returned_at) <= kTimeout,
            "deadline: too slow after a cut");
  }

  const Scenario& scenario_;
  const History& history_;
  const protocol::Layout layout_;
  Time all_joined_at_{0};
  Time gave_up_at_ = kNever;
  Time first_verdict_at_ = kNever;
  std::set<const Strike*> splits_;  // Cuts that count from their start, in use or not.
  const History::Error* verdict_ = nullptr;
  // Reported last: nearly all runs on a slow network have it, and it must hide nothing else.
  std::optional<Violation> lacking_verdict_;

  // Of the call being checked.
  Seq seq_ = 0;
  Rank rank_ = 0;
  Bytes reference_;
  Time last_start_{};
  bool succeeded_ = false;
  Time doubted_at_ = kNever;
};

}  // namespace

std::optional<std::string> check(const Scenario& scenario, const History& history) {
  try {
    Checker(scenario, history).run();
  } catch (const Violation& violation) {
    return violation.text;
  }
  return std::nullopt;
}

}  // namespace lc::faultsim
