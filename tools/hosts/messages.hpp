#pragma once

// What passes between the *head*, which is `latecomer run --hosts`, and the *daemon* that it starts
// on each host. head.hpp explains when.

#include "launch/options.hpp"
#include "launch/overseer.hpp"
#include "net/endpoint.hpp"

namespace lc::hosts {

// How often a daemon says something, so that the head can tell when it is cut off.
inline constexpr Duration kPulsePeriod = std::chrono::milliseconds(500);
// A host that is silent for so long gets no task.
inline constexpr Duration kUnheardAfter = 3 * kPulsePeriod;

// ---- From the daemon ----

// Its first message, which has this form in every version.
struct Hello {
  std::string version;

  auto fields() { return std::tie(version); }
};

// Its second. A remote shell such as srun encrypts nothing, so the job's secret is sealed for this.
struct HostKey {
  net::JobKey public_key{};

  auto fields() { return std::tie(public_key); }
};

// The answer to a Site.
struct Ready {
  net::Endpoint rendezvous;  // Where it would be, if this host were node 0.
  std::string saved_output;  // Names its files, in words: see held_output.hpp.
  std::string slurm_step;    // As JOB.STEP. It means something only if we have started that.

  auto fields() { return std::tie(rendezvous.ip, rendezvous.port, saved_output, slurm_step); }
};

// Its launcher and all of that's processes are gone, and their output has been sent.
struct Ended {
  int32_t status = 0;  // As from waitpid.

  auto fields() { return std::tie(status); }
};

// Another daemon lives, and misses the head: see hearsay.hpp.
struct HeardOf {
  uint64_t daemon = 0;

  auto fields() { return std::tie(daemon); }
};

// The head answers each with one of its own.
struct Pulse {
  bool launcher_is_stopped = false;
  bool listens_for_peers = false;       // See hearsay.hpp.
  bool is_just_after_a_finish = false;  // As in a Signal.

  auto fields() { return std::tie(launcher_is_stopped, listens_for_peers, is_just_after_a_finish); }
};

// ---- From the head ----

// What a child of the head would inherit.
struct Site {
  std::string host;  // As the user has named it.
  std::string folder;
  std::vector<std::string> variables;  // NAME=VALUE
  uint32_t umask = 0;
  uint64_t stack_bytes = 0;
  uint64_t core_bytes = 0;
  std::string secret;  // It travels sealed.

  auto fields() {
    return std::tie(host, folder, variables, umask, stack_bytes, core_bytes, secret);
  }
};

// Start a launcher. The latest Rendezvous gives its address.
struct Start {
  launch::Options options;

  auto fields() {
    auto& o = options;
    return std::tie(o.command, o.ranks, o.emulated_nodes, o.launcher, o.launchers, o.max_restarts,
                    o.replacement, o.ticket, o.has_spares, o.stands_in, o.earlier_starts,
                    o.founder_may_run, o.binding, o.labels, o.grace);
  }
};

struct Rendezvous {
  net::Endpoint address;

  auto fields() { return std::tie(address.ip, address.port); }
};

// End the launcher, unless it has been in a world: it is a replacement that is not needed.
struct Recall {
  auto fields() { return std::tie(); }
};

// Where more of the job's daemons listen for each other.
struct Peers {
  std::vector<Rendezvous> daemons;

  auto fields() { return std::tie(daemons); }
};

// A node has ended, and will not be replaced.
struct NodeLost {
  auto fields() { return std::tie(); }
};

// Kill the ranks, whose place another host has, but send what they have written.
struct Oust {
  auto fields() { return std::tie(); }
};

// Kill what there is, and end.
struct Goodbye {
  enum class Reason : uint8_t {
    kEnd,       // Of the command.
    kReplaced,  // The output is saved.
    kLost,      // Likewise, and ranks that have been told to end keep their grace.
  };
  Reason reason = Reason::kEnd;

  auto fields() { return std::tie(reason); }
};

// ---- Both ways ----

// For the launcher. From a daemon, it is one that somebody on that host has sent to end it.
struct Signal {
  int32_t number = 0;
  bool is_just_after_a_finish = false;  // By the daemon's clock: the head may hear both late.

  auto fields() { return std::tie(number, is_just_after_a_finish); }
};

// A part of a standard stream, or its end if empty. The next part must wait for a Taken, so that a
// reader that stalls holds up no other message.
struct Data {
  uint8_t stream = 0;
  std::string bytes;

  auto fields() { return std::tie(stream, bytes); }
};

struct Taken {
  uint8_t stream = 0;
  bool has_reader = true;

  auto fields() { return std::tie(stream, has_reader); }
};

using Message =
    std::variant<Hello, Ready, Ended, Pulse, launch::Report, Site, Start, Rendezvous, Signal,
                 Recall, Data, Taken, HeardOf, Peers, NodeLost, Oust, Goodbye, HostKey>;

}  // namespace lc::hosts
