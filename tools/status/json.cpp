#include "status/json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace lc::status {

namespace {

using Json = nlohmann::ordered_json;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

template <typename Range, typename Convert>
Json array_of(const Range& items, Convert convert) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(convert(item));
  return array;
}

Json with_score(Json json, const protocol::Score& score) {
  json.update({{"times", score.times},
               {"total_s", seconds(score.total)},
               {"worst_s", seconds(score.worst)}});
  return json;
}

Json of_who(const Who& who) {
  return {{"rank", who.rank},
          {"job_rank", who.job_rank},
          {"host", who.host},
          {"pid", who.pid != 0 ? Json(who.pid) : Json()}};
}

Json of_rank(const RankScore& row) { return with_score(of_who(row.who), row.score); }

Json of_link(const DamagedLink& link) {
  return {{"from", {{"node", link.from_node}, {"host", link.from_host}}},
          {"to", {{"node", link.to_node}, {"host", link.to_host}}},
          {"operations", link.operations}};
}

Json of_host(const HostScore& row) {
  return with_score({{"node", row.node}, {"host", row.host}}, row.score);
}

Json of_relieved(const RelievedHost& row) {
  return {{"node", row.node},
          {"host", row.host},
          {"reason", row.reason()},
          {"operations", row.operations},
          {"slowdown", row.slowdown > 0 ? Json(row.slowdown) : Json()}};
}

Json of_absent(const Who& who) {
  Json json = of_who(who);
  json["waits_in_mpi"] = who.waits_in_mpi;
  return json;
}

Json of_wait(const Wait& wait) {
  return {{"call", wait.call},
          {"so_far_s", seconds(wait.so_far)},
          {"absent", array_of(wait.absent, of_absent)},
          {"complete", wait.complete}};
}

Json of_choice(const protocol::CommStats::Choice& choice) {
  const Json straggler = {{"node", choice.straggler},
                          {"in_use", choice.straggler_in_use},
                          {"operations", choice.with_straggler}};
  return {{"bytes", choice.bytes},
          {"operations", choice.operations},
          {"piece_bytes", choice.piece_bytes},
          {"row_nodes", choice.row_nodes},
          {"exposed_s", seconds(choice.conditions.exposed)},
          {"one_node_late", choice.conditions.one_node_late},
          {"straggler", choice.with_straggler > 0 ? straggler : Json()}};
}

Json of_uses(const protocol::MechanismUses& uses) {
  Json by_name = Json::object();
  for (size_t i = 0; i < uses.size(); ++i) by_name[protocol::kMechanismNames[i]] = uses[i];
  return by_name;
}

Json of_report(const CommReport& report) {
  return {{"id", fmt::format("{:016x}", report.comm)},
          {"ranks", report.ranks},
          {"nodes", report.nodes},
          {"age_s", seconds(report.age)},
          {"operations", report.operations},
          {"failed", report.failed},
          {"waiting", report.wait ? of_wait(*report.wait) : Json()},
          {"since_last_entry_s", seconds(report.since_last_entry)},
          {"waited_s", seconds(report.waited)},
          {"late_ranks", array_of(report.late_ranks, of_rank)},
          {"late_hosts", array_of(report.late_hosts, of_host)},
          {"queues", array_of(report.queues, of_host)},
          {"damaged_links", array_of(report.damaged_links, of_link)},
          {"relieved", array_of(report.relieved, of_relieved)},
          {"late_threshold_s", seconds(report.late_threshold)},
          {"plans", array_of(report.choices, of_choice)},
          {"mechanisms", of_uses(report.mechanism_uses)}};
}

Json of_job(const Job& job) {
  return {{"pid", job.front().pid},
          {"ranks", job.front().job_ranks},
          {"communicators", array_of(job, of_report)}};
}

}  // namespace

std::string to_json_text(const std::vector<Job>& jobs) {
  return Json{{"jobs", array_of(jobs, of_job)}}.dump();
}

}  // namespace lc::status
