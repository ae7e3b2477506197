// Runs the real protocol through seeded faults, and checks every history.
//
//   fault_sim --seeds 20000              seeds 0 to 19,999
//   fault_sim --first 123 --trace        replays one, event by event
//   fault_sim --like 123 --seeds 200     the job and faults of that seed, in other interleavings
//   fault_sim --stalls --seeds 20000     the same jobs, with one path stalled and no other fault
//   fault_sim --starved --seeds 20000    the same jobs, with control threads kept waiting
//   fault_sim --paused-again             three long pauses in a row, and alarms that are lost
//   fault_sim --local --seeds 20000      the same jobs, with local completion
//   fault_sim --straggler --seeds 20000  those, with a node that is sent the others' sums ahead
//   fault_sim --shares --seeds 20000     any of those, with nodes that decline their shares
//   fault_sim --claims --seeds 20000     a single row, whose late nodes make themselves stragglers
//   fault_sim --long --seeds 20000       the same jobs, with long results that ride on the commit
//   fault_sim --doubles --seeds 20000    any of those, with doubles in place of integers
//   fault_sim --scripts --seeds 20000    any of those, with sums from scripts beside halos
//   fault_sim --scripts --parcels ...    the halos from scripts too
//   fault_sim --queued 80 --seeds 2000   one loss, where datagrams take up to 80 ms; or --nodes
//   fault_sim --nodes 1000 --seeds 20    large jobs, eight ranks to a one-core node
//   fault_sim --stalling --seeds 2000    machines that stall for up to 1.3 s; takes --nodes too

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "recovery/sim/history.hpp"

namespace lc::faultsim {
namespace {

struct Options {
  uint64_t first = 0;
  uint64_t seeds = 1;
  std::optional<uint64_t> like;
  uint32_t threads = std::min(8U, std::thread::hardware_concurrency());
  uint32_t nodes = 0;
  uint32_t ranks_per_node = 8;
  uint32_t most_failures = 10;
  uint32_t queued_ms = 0;
  bool cut = false;
  bool pair = false;
  bool uneven = false;
  bool stalls = false;
  bool stalling = false;
  bool starved = false;
  bool paused_again = false;
  bool local = false;
  bool straggler = false;
  bool shares = false;
  bool claims = false;
  bool butterfly = false;
  bool slices = false;
  bool long_results = false;
  bool doubles = false;
  bool scripts = false;
  bool steps_out = false;
  bool parcels = false;
  bool path_setup = false;
  bool scarce_memory = false;
  bool shrink = false;
  bool trace = false;
};

// What the runs came to, so that a change that makes them trivial is noticed.
class CommStats {
 public:
  void add(const Scenario& scenario, const History& history) {
    Counts seen{.runs = 1,
                .stopped_inside = history.stopped_inside_a_step,
                .overflows = history.overflowed_datagrams > 0,
                .declines = history.declined,
                .claims = history.claimed,
                .paced = history.paced,
                .packed = history.packed,
                .refetched = history.refetched,
                .played = history.played,
                .sent_again = history.sent_again,
                .stepped_out = history.stepped_out};
    Seq last_success = 0;
    Seq first_doubt = ~Seq{0};
    Time last_error_at{0};
    for (Rank rank = 0; rank < history.programs.size(); ++rank) {
      const auto& calls = history.programs[rank].calls;
      for (Seq seq = 1; seq <= calls.size(); ++seq) {
        const auto& error = calls[seq - 1].error;
        if (calls[seq - 1].result) last_success = std::max(last_success, seq);
        if (!error) continue;
        seen.errors = 1;
        seen.ready_in_vain |= calls[seq - 1].ready_at != kNever ? 1 : 0;
        seen.verdicts |= error->agreed ? 1 : 0;
        if (error->in_doubt) first_doubt = std::min(first_doubt, seq);
        if (is_timed(scenario, history, rank))
          last_error_at = std::max(last_error_at, error->known_at);
      }
    }
    seen.doubts = first_doubt != ~Seq{0} ? 1 : 0;
    seen.mixed = first_doubt <= last_success ? 1 : 0;
    const std::scoped_lock lock(mutex_);
    total_ += seen;
    largest_datagram_bytes_ = std::max(largest_datagram_bytes_, history.largest_datagram_bytes);
    most_datagrams_ = std::max(most_datagrams_, history.most_datagrams_to_a_node);
    if (last_error_at > Time(0)) times_to_error_.push_back(last_error_at - history.strikes[0].at);
  }

  void print() {
    fmt::print(
        "{} runs: {} stopped a rank inside a step, {} overflowed a socket, {} had errors, {} a "
        "verdict, "
        "{} a rank in doubt, {} doubt beside success, {} an error for a ready value, {} a share "
        "declined, {} a claim, {} a payload held back, {} one packed, {} a piece refetched\n",
        total_.runs, total_.stopped_inside, total_.overflows, total_.errors, total_.verdicts,
        total_.doubts, total_.mixed, total_.ready_in_vain, total_.declines, total_.claims,
        total_.paced, total_.packed, total_.refetched);
    if (total_.played > 0) {
      fmt::print(
          "{} committed a script, {} sent one's messages again, and in {} a node stepped out\n",
          total_.played, total_.sent_again, total_.stepped_out);
    }
    fmt::print("largest datagram {} bytes; at most {} datagrams to one node in a run\n",
               largest_datagram_bytes_, most_datagrams_);
    if (times_to_error_.empty()) return;
    std::ranges::sort(times_to_error_);
    const auto ms = [&](double share) {
      return times_to_error_[(times_to_error_.size() - 1) * share] / 1ms;
    };
    fmt::print(
        "from a single kill or pause to the last survivor's error, in {} runs: median {} ms, "
        "99% {} ms, worst {} ms\n",
        times_to_error_.size(), ms(0.5), ms(0.99), ms(1));
  }

 private:
  struct Counts {
    uint64_t runs, stopped_inside, overflows, declines, claims, paced, packed, refetched, played,
        sent_again, stepped_out, errors, verdicts, doubts, mixed, ready_in_vain;

    void operator+=(const Counts& other) {
      for (const auto count :
           {&Counts::runs, &Counts::stopped_inside, &Counts::overflows, &Counts::declines,
            &Counts::claims, &Counts::paced, &Counts::packed, &Counts::refetched, &Counts::played,
            &Counts::sent_again, &Counts::stepped_out, &Counts::errors, &Counts::verdicts,
            &Counts::doubts, &Counts::mixed, &Counts::ready_in_vain}) {
        this->*count += other.*count;
      }
    }
  };

  static bool is_timed(const Scenario& scenario, const History& history, Rank rank) {
    if (history.strikes.size() != 1 || scenario.hostile_network()) return false;
    const Fault& fault = *history.strikes[0].fault;
    return !fault.ranks.empty() && fault.anchor != Fault::Anchor::kStart &&
           fault.kind != Fault::Kind::kAbort &&
           std::ranges::find(fault.ranks, rank) == fault.ranks.end();
  }

  std::mutex mutex_;
  Counts total_{};
  uint64_t largest_datagram_bytes_ = 0;
  uint64_t most_datagrams_ = 0;
  std::vector<Duration> times_to_error_;
};

// A broken LC_CHECK aborts, and its seed should not be lost.
thread_local char seed_note[48];
void print_seed_note(int /*signal*/) { (void)!write(STDERR_FILENO, seed_note, strlen(seed_note)); }

Scenario scenario_of(const Options& options, uint64_t seed) {
  if (options.stalling) return stalling_scenario(seed, options.nodes, options.ranks_per_node);
  if (options.nodes != 0 && options.queued_ms != 0) {
    return queued_scenario(seed, options.queued_ms * 1ms, options.nodes);
  }
  if (options.nodes != 0) return large_scenario(seed, options.nodes, options.ranks_per_node);
  if (options.cut) return queued_cut_scenario(seed, options.queued_ms * 1ms);
  if (options.pair) return queued_pair_scenario(seed, options.queued_ms * 1ms);
  if (options.queued_ms != 0) return queued_scenario(seed, options.queued_ms * 1ms);
  if (options.long_results) return long_results_scenario(seed, options.straggler);
  if (options.starved) return starved_scenario(seed);
  if (options.paused_again) return paused_again_scenario(seed);
  if (options.claims) return claims_scenario(seed);
  if (options.shares) return shares_scenario(seed);
  if (options.straggler) return straggler_scenario(seed);
  if (options.local) return local_scenario(seed);
  return options.stalls ? stall_scenario(seed) : small_scenario(seed);
}

bool run_seed(const Options& options, uint64_t seed, CommStats& stats) {
  *fmt::format_to(seed_note, "FAILED seed {}: aborted\n", seed) = '\0';
  Scenario scenario = scenario_of(options, options.like.value_or(seed));
  if (options.like) scenario.seed = seed;
  scenario.tuning.butterfly = options.butterfly;
  if (options.slices) scenario.tuning.hop_bytes = 0;
  if (options.path_setup) scenario.path_setup = 15s;
  scenario.scarce_memory = options.scarce_memory;
  scenario.doubles = options.doubles;
  scenario.shrinks |= options.shrink;
  scenario.uneven_queues = options.uneven;
  if (options.scripts) add_scripts(scenario);
  scenario.steps_out = options.steps_out;
  if (options.parcels) scenario.tuning.scripted.halos = scenario.ranks_by_node.size() > 1;
  if (options.trace) fmt::print("{}\n", describe(scenario));
  const History history = simulate(scenario, options.trace);
  stats.add(scenario, history);
  const auto judge = options.stalling ? check_stalling : options.shrink ? check_shrinks : check;
  const std::optional<std::string> violation = judge(scenario, history);
  if (violation) fmt::print("FAILED seed {}: {}\n", seed, *violation);
  return !violation;
}

int run(const Options& options) {
  std::signal(SIGABRT, print_seed_note);
  CommStats stats;
  std::atomic<uint64_t> next = 0;
  std::atomic<uint32_t> failures = 0;
  {
    std::vector<std::jthread> threads(std::max(1U, options.threads));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (uint64_t i = next++; i < options.seeds && failures < options.most_failures;
             i = next++) {
          failures += run_seed(options, options.first + i, stats) ? 0 : 1;
        }
      });
    }
  }
  stats.print();
  fmt::print("{} failures\n", failures.load());
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace lc::faultsim

int main(int argc, char** argv) {
  lc::faultsim::Options options;
  CLI::App app("Seeded simulation of crashes, pauses and cuts");
  app.option_defaults()->take_last();
  app.add_option("--first", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds");
  app.add_option("--like", options.like, "Take every run's job and faults from this seed");
  app.add_option("--threads", options.threads);
  app.add_option("--nodes", options.nodes, "Run large jobs of this many nodes");
  app.add_option("--ranks-per-node", options.ranks_per_node, "In large jobs");
  app.add_option("--most-failures", options.most_failures, "Stop after this many");
  CLI::Option* queued =
      app.add_option("--queued", options.queued_ms, "Lose one node, behind queues of this many ms");
  app.add_flag("--cut", options.cut, "Cut that node off instead")->needs(queued);
  app.add_flag("--pair", options.pair, "Lose the next node too")->needs(queued);
  app.add_flag("--uneven", options.uneven, "Let only some nodes have so long a queue")
      ->needs(queued);
  app.add_flag("--shrink", options.shrink, "Shrink after the error, and check only that");
  app.add_flag("--stalls", options.stalls, "Stall one path, in place of the seed's faults");
  app.add_flag("--stalling", options.stalling, "Stall machines, and perhaps lose one");
  app.add_flag("--paused-again", options.paused_again, "Pause the job, and soon a quorum again");
  app.add_flag("--starved", options.starved, "Starve control threads, in place of those faults");
  app.add_flag("--local", options.local, "Use results as soon as they are ready");
  app.add_flag("--straggler", options.straggler, "The same, and plan with a straggler");
  app.add_flag("--shares", options.shares, "Let nodes decline their shares at random");
  app.add_flag("--claims", options.claims, "Let late nodes claim to be the straggler");
  app.add_flag("--butterfly", options.butterfly, "Sum vectors over a butterfly");
  app.add_flag("--slices", options.slices, "Let that scatter even the shortest");
  app.add_flag("--long", options.long_results, "Let results of up to 4 KiB ride on the commit");
  app.add_flag("--doubles", options.doubles, "Add up hostile doubles, in place of integers");
  app.add_flag("--scripts", options.scripts, "Play sums from scripts, and exchange halos too");
  app.add_flag("--step-out", options.steps_out, "Let nodes that lack a rank step out of those");
  app.add_flag("--parcels", options.parcels, "Play those halos from scripts");
  app.add_flag("--path-setup", options.path_setup, "Give unheard partners time, as in a large job");
  app.add_flag("--scarce-memory", options.scarce_memory, "Fail allocations in control threads");
  app.add_flag("--trace", options.trace, "Print every event");
  CLI11_PARSE(app, argc, argv);
  return lc::faultsim::run(options);
}
