#pragma once

// What passes between processes while a job starts. rendezvous.hpp, rejoin_rendezvous.hpp and
// allgather_tree.hpp explain when.

#include <optional>
#include <string>
#include <tuple>
#include <variant>

#include "base/codec.hpp"
#include "bootstrap/job_name.hpp"
#include "bootstrap/rank_bits.hpp"
#include "bootstrap/stock.hpp"
#include "bootstrap/table.hpp"
#include "net/auth.hpp"
#include "net/endpoint.hpp"

namespace lc::bootstrap {

// Of everything in this file. It is sent as a character, of which '0' would be the first.
inline constexpr int kVersionNumber = 10;
inline constexpr char kVersion = '0' + kVersionNumber;

// Far beyond any job, and small enough that a table with an entry for each rank is harmless.
inline constexpr uint32_t kMaxRanks = 1U << 22;

// A member's first message to the rendezvous.
struct Join {
  uint32_t member = 0;
  uint32_t members = 0;
  uint32_t ranks = 0;  // That this member stands for,
  uint32_t nodes = 0;  // and the nodes that they make up.
  uint16_t port = 0;   // Where its children should attach, if it has any.
  JobName name;
  uint64_t caller = 0;  // Random, and the same if it calls again.
  // If a Vigil of another member with this `pid_space` is to report its stop. Otherwise zero.
  uint64_t pid_space = 0;
  int32_t pid = 0;
  uint64_t spelling = 0;  // Of the rendezvous's address, as a hash.

  auto fields() {
    return std::tie(member, members, ranks, nodes, port, name, caller, pid_space, pid, spelling);
  }
};

// From the rendezvous: a rank on the receiver's machine, which it is to watch.
struct Neighbour {
  JobRank rank = 0;
  int32_t pid = 0;

  auto fields() { return std::tie(rank, pid); }
};

// Consecutive nodes with the same number of ranks.
struct NodeRun {
  uint32_t nodes = 0;
  uint32_t ranks_each = 0;

  bool operator==(const NodeRun&) const = default;
};

inline uint32_t count_ranks(std::span<const NodeRun> nodes) {
  uint32_t ranks = 0;
  for (const NodeRun& run : nodes) ranks += run.nodes * run.ranks_each;
  return ranks;
}

// The rendezvous's answer, once every member has joined.
struct Welcome {
  JobRank first_rank = 0;
  uint32_t first_node = 0;
  uint32_t route_ip = 0;  // The address by which the other members can reach this one.
  net::Endpoint parent;
  net::JobKey tree_key{};
  std::vector<NodeRun> nodes;  // Of the whole job.
  uint32_t round_trip_ms = 0;  // The longest between the host and a member.
  uint64_t spelling = 0;       // That of the host's Join.

  auto fields() {
    return std::tie(first_rank, first_node, route_ip, parent.ip, parent.port, tree_key, nodes,
                    round_trip_ms, spelling);
  }
};

// A member's first message to its parent in the tree.
struct Attach {
  uint32_t member = 0;

  auto fields() { return std::tie(member); }
};

// Towards the root: one rank's part of the current round. The root ends that with a Table.
struct Record {
  JobRank rank = 0;
  Bytes bytes;
  uint8_t is_last = 0;  // The round ends a start-up. Only the ranks know how many one takes.
  // The rank's settings, for its launcher's Vigil. Zero in a round that is MPI's, and not watched.
  uint32_t timeout_ms = 0;
  uint8_t may_stop = 0;

  auto fields() { return std::tie(rank, bytes, is_last, timeout_ms, may_stop); }
};

// Towards the root: someone has timed out. The root alone knows who is missing.
struct GiveUp {
  auto fields() { return std::tie(); }
};

// To everyone: no round can end any more.
struct Failure {
  std::string reason;

  auto fields() { return std::tie(reason); }
};

// To every launcher: end all ranks. MPI programs expect this of a launcher.
struct Abort {
  int32_t exit_code = 0;
  uint32_t delay_ms = 0;
  std::string reason;

  auto fields() { return std::tie(exit_code, delay_ms, reason); }
};

// A launcher that stands for a member in place of the one that started the job.
struct Replacement {
  uint64_t launcher = 0;
  uint32_t member = 0;

  auto operator<=>(const Replacement&) const = default;
  auto fields() { return std::tie(launcher, member); }
};

// By member. See lineup.hpp.
using Lineup = std::vector<Replacement>;

// A place that has been promised to a newcomer, so that no earlier launcher gets it back.
struct Grant {
  uint64_t launcher = 0;
  uint32_t member = 0;
  uint32_t number = 0;  // Among that place's.

  bool operator==(const Grant&) const = default;
  auto fields() { return std::tie(launcher, member, number); }
};

using Grants = std::vector<Grant>;  // By member, the latest of each.

// The members from `first_member` up to the next run's have this Presence::command.
struct CommandRun {
  uint64_t command = 0;
  uint32_t first_member = 0;

  auto fields() { return std::tie(command, first_member); }
};

using Commands = std::vector<CommandRun>;

// What a member tells the host of a rejoin, again and again.
struct Presence {
  Join join;
  uint64_t launcher = 0;         // Zero for one that started the job.
  uint8_t replaceable = 0;       // Whether the job takes replacements.
  uint8_t only_replaces = 0;     // It has been told that the job exists, so it founds none.
  uint8_t lost_an_answer = 0;    // A call of its has broken, so it may have missed its Admission.
  uint64_t command = 0;          // A hash of what its ranks run.
  uint64_t job = 0;              // Zero until it has been given...
  JobRank first_rank = 0;        // ...these...
  uint32_t job_ranks = 0;        // ...numbers.
  Commands job_commands;         // Those of the founders.
  uint64_t generation = 0;       // Of its latest successful try.
  std::vector<Lineup> lineups;   // That try's, and those of the tries since.
  std::vector<JobRank> waiting;  // Its ranks that have asked to rejoin.
  std::vector<JobRank> blamed;   // By the verdicts that they have brought, ascending.
  uint8_t in_a_hurry = 0;        // One of them will soon give up.
  Grants grants;                 // Those that it has heard of.
  Stock stock;
  uint8_t has_spares = 0;  // The job has, under --hosts.
  std::string host;

  auto fields() {
    return std::tie(join, launcher, replaceable, only_replaces, lost_an_answer, command, job,
                    first_rank, job_ranks, job_commands, generation, lineups, waiting, blamed,
                    in_a_hurry, grants, stock, has_spares, host);
  }
};

// The only message each way on a tether: see tethers.hpp.
struct Tether {
  uint64_t job = 0;
  uint64_t launcher = 0;
  uint64_t generation = 0;
  uint32_t member = 0;
  uint64_t number = 0;  // Among the launcher's, since one can overtake another.

  auto fields() { return std::tie(job, launcher, generation, member, number); }
};

// Who is keeping a rejoin waiting. Launchers pass it on to their ranks.
struct Attendance {
  RankBits missing;
  std::string obstacle;       // What else is known, for an error's text.
  uint8_t from_host = 0;      // Otherwise it is a launcher's guess, and more may be missing.
  uint8_t holds_a_place = 0;  // For a machine that may come back, though a replacement is there.
  Grants grants{};
  RankBits blamed{};       // By the verdict of any rank that waits.
  uint8_t in_a_hurry = 0;  // One of those will soon give up.
  // No state is lost if those that are missing are killed.
  uint8_t can_do_without = 0;

  auto fields() {
    return std::tie(missing, obstacle, from_host, holds_a_place, grants, blamed, in_a_hurry,
                    can_do_without);
  }
};

// From a rank to its launcher, with a request to rejoin.
struct RankReport {
  std::vector<JobRank> blamed;  // By the verdict on its failed communicator.
  Stock stock{.ranks_without_state = 1};

  auto fields() { return std::tie(blamed, stock); }
};

// From the host of a rejoin, just before the Welcome.
struct Admission {
  uint64_t job = 0;
  uint64_t generation = 0;  // Zero for a replacement that is only being given its numbers.
  Lineup lineup;
  Commands job_commands;      // These two come...
  JobName name;               // ...with a launcher's numbers.
  uint64_t predecessors = 0;  // At least as many as have had its place.
  uint8_t keeps_tethers = 0;

  auto fields() {
    return std::tie(job, generation, lineup, job_commands, name, predecessors, keeps_tethers);
  }
};

// From a launcher to a rank that has asked to rejoin: all have, so start-up begins.
struct Proceed {
  uint32_t route_ip = 0;
  uint32_t time_limit_ms = 0;

  auto fields() { return std::tie(route_ip, time_limit_ms); }
};

// From a launcher to its neighbours: it has seen all its ranks end, and has said what there is to
// say.
struct Goodbye {
  auto fields() { return std::tie(); }
};

// Each end's first message on a link that takes the place of one that was reset.
struct Resume {
  uint64_t received = 0;  // Messages, on the old one.
  net::Mac proof{};       // That it is the other end of that one.

  auto fields() { return std::tie(received, proof); }
};

// To every launcher, while a rank stays stopped. One whose ranks run and wait then fails the round.
struct Stopped {
  std::string reason;

  auto fields() { return std::tie(reason); }
};

// To every launcher: a rank has failed or been lost, so ranks that stay stopped are left behind.
struct Loss {
  auto fields() { return std::tie(); }
};

using Message =
    std::variant<Join, Welcome, Attach, Record, Table, GiveUp, Failure, Abort, Presence, Attendance,
                 Admission, Proceed, Goodbye, Resume, Tether, RankReport, Neighbour, Stopped, Loss>;

}  // namespace lc::bootstrap
