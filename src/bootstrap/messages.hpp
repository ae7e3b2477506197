#pragma once

// What passes between processes while a job starts. rendezvous.hpp and allgather_tree.hpp explain
// when.

#include <optional>
#include <string>
#include <tuple>
#include <variant>

#include "net/endpoint.hpp"

namespace lc::bootstrap {

// Far beyond any job, and small enough that a table with an entry for each rank is harmless.
inline constexpr uint32_t kMaxRanks = 1U << 22;

// A member's first message to the rendezvous.
struct Join {
  uint32_t member = 0;
  uint32_t members = 0;
  uint32_t ranks = 0;  // That this member stands for,
  uint32_t nodes = 0;  // and the nodes that they make up.
  uint16_t port = 0;   // Where its children should attach, if it has any.

  auto fields() { return std::tie(member, members, ranks, nodes, port); }
};

// Consecutive nodes with the same number of ranks.
struct NodeRun {
  uint32_t nodes = 0;
  uint32_t ranks_each = 0;

  bool operator==(const NodeRun&) const = default;
};

// The rendezvous's answer, once every member has joined.
struct Welcome {
  JobRank first_rank = 0;
  uint32_t first_node = 0;
  uint32_t route_ip = 0;  // The address by which the other members can reach this one.
  net::Endpoint parent;
  net::JobKey tree_key{};
  std::vector<NodeRun> nodes;  // Of the whole job.

  auto fields() {
    return std::tie(first_rank, first_node, route_ip, parent.ip, parent.port, tree_key, nodes);
  }
};

// A member's first message to its parent in the tree.
struct Attach {
  uint32_t member = 0;

  auto fields() { return std::tie(member); }
};

// Towards the root: one rank's part of the current round.
struct Record {
  JobRank rank = 0;
  Bytes bytes;

  auto fields() { return std::tie(rank, bytes); }
};

// From the root: the end of a round.
struct Table {
  std::vector<Bytes> records;  // By rank.

  auto fields() { return std::tie(records); }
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

using Message = std::variant<Join, Welcome, Attach, Record, Table, GiveUp, Failure, Abort>;

Bytes encode(Message message);
std::optional<Message> decode_message(ByteView bytes);

}  // namespace lc::bootstrap
