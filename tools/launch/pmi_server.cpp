#include "launch/pmi_server.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"
#include "base/environment.hpp"

namespace lc::launch {
namespace {

using namespace bootstrap;

// Blocks of (first node, nodes, ranks on each).
std::string process_mapping(std::span<const NodeRun> nodes) {
  std::string text = "(vector";
  uint32_t first_node = 0;
  for (const NodeRun& run : nodes) {
    text += fmt::format(",({},{},{})", first_node, run.nodes, run.ranks_each);
    first_node += run.nodes;
  }
  return text + ")";
}

}  // namespace

PmiServer::PmiServer(AllgatherTree& allgather, uint64_t job, std::span<const NodeRun> nodes)
    : allgather_(allgather), job_(job), ranks_(count_ranks(nodes)) {
  // Without it MPICH goes by host names, which is slower but right for real machines.
  if (std::string mapping = process_mapping(nodes);
      mapping.size() < kPmiValueBytes - kPmiKeyBytes) {
    store_["PMI_process_mapping"] = std::move(mapping);
  }
}

void PmiServer::add_rank(JobRank rank, Fd socket) {
  const int fd = socket.get();
  watcher_.watch(fd);
  clients_.emplace(fd, Client{rank, PmiSocket(std::move(socket))});
}

void PmiServer::service() {
  for (const int fd : watcher_.take_changed()) {
    if (!clients_.contains(fd)) continue;  // A child of ours had a copy for a moment.
    Client& client = clients_.at(fd);
    while (const auto request = client.socket.receive()) {
      if (auto reply = answer(client, *request)) client.socket.send(std::move(*reply));
    }
    if (!client.socket.is_open()) clients_.erase(fd);
  }
  if (const auto table = allgather_.take_table()) end_barrier(*table);
  // PMI-1 cannot say that a barrier has failed.
  if (barrier_begun_ && allgather_.failure()) {
    allgather_.abort(
        {EXIT_FAILURE, 0, "MPI is waiting for all ranks, but " + allgather_.failure()->reason});
  }
}

std::optional<std::string> PmiServer::answer(Client& client, const PmiLine& request) {
  const std::string command = request["cmd"];
  if (command == "get") return look_up(request["key"]);
  if (command == "get_appnum") return "cmd=appnum appnum=0";
  if (command == "get_my_kvsname") return fmt::format("cmd=my_kvsname kvsname=lc{:016x}", job_);
  if (command == "get_universe_size") return fmt::format("cmd=universe_size size={}", ranks_);
  if (command == "get_maxes") {
    return fmt::format("cmd=maxes kvsname_max={} keylen_max={} vallen_max={}", kPmiNameBytes,
                       kPmiKeyBytes, kPmiValueBytes);
  }
  if (command == "init") {
    sessions_.insert(client.rank);
    return "cmd=response_to_init pmi_version=1 pmi_subversion=1 rc=0";
  }
  if (command == "put") {
    client.fresh.push_back({request["key"], request["value"]});
    store_[request["key"]] = request["value"];
    return "cmd=put_result rc=0 msg=success";
  }
  if (command == "finalize") {
    sessions_.erase(client.rank);
    return "cmd=finalize_ack";
  }
  if (command == "barrier_in") {
    client.in_barrier = barrier_begun_ = true;
    allgather_.contribute({client.rank, to_bytes(std::exchange(client.fresh, {}))});
  } else if (command == "abort") {
    allgather_.abort({parse_number<int>(request["exitcode"]).value_or(EXIT_FAILURE), 0,
                      fmt::format("rank {} called MPI_Abort", client.rank)});
  } else {
    allgather_.abort(
        {EXIT_FAILURE, 0,
         fmt::format("rank {} asked for a part of PMI that `latecomer run` lacks, such as "
                     "spawning or name publishing",
                     client.rank)});
  }
  return std::nullopt;
}

std::string PmiServer::look_up(const std::string& key) const {
  const auto found = store_.find(key);
  if (found == store_.end()) return "cmd=get_result rc=-1 msg=key_not_found";
  return "cmd=get_result rc=0 msg=success value=" + found->second;
}

void PmiServer::end_barrier(const Table& table) {
  bool is_whole = true;
  table.for_each([&](JobRank rank, ByteView record) {
    auto entries = from_bytes<std::vector<Entry>>(record);
    is_whole &= entries.has_value();
    if (!entries) return allgather_.fail(fmt::format("rank {} has called lc_init instead", rank));
    for (Entry& entry : *entries) store_[std::move(entry.key)] = std::move(entry.value);
  });
  if (!is_whole) return;
  barrier_begun_ = false;
  for (auto& [fd, client] : clients_) {
    if (std::exchange(client.in_barrier, false)) client.socket.send("cmd=barrier_out");
  }
}

}  // namespace lc::launch
