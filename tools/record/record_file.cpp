// A record is one JSON object. A table is an object with an array for each column, which is small
// and is what plotting libraries take.

#include <fmt/format.h>

#include <fstream>

#include "base/error.hpp"
#include "record/record.hpp"
#include "workload/output_file.hpp"
#include "workload/text_file.hpp"

namespace lc::record {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kFormat = "latecomer-record-1";

// Each lists a table's columns to a reader or a writer.
void columns(const StepRow* /*table*/, auto&& column) {
  column("median_arrival_us", &StepRow::median_arrival_us);
  column("last_arrival_us", &StepRow::last_arrival_us);
  column("last_rank", &StepRow::last_rank);
  column("end_us", &StepRow::end_us);
}

void columns(const RankRow* /*table*/, auto&& column) {
  column("node", &RankRow::node);
  column("times_last", &RankRow::times_last);
  column("total_late_us", &RankRow::total_late_us);
  column("worst_late_us", &RankRow::worst_late_us);
}

void columns(const RelievedRow* /*table*/, auto&& column) {
  column("node", &RelievedRow::node);
  column("reason", &RelievedRow::reason);
  column("operations", &RelievedRow::operations);
  column("slowdown", &RelievedRow::slowdown);
}

void columns(const ArrivalRow* /*table*/, auto&& column) {
  column("arrival_us", &ArrivalRow::arrival_us);
  column("end_us", &ArrivalRow::end_us);
}

void columns(const MessageRow* /*table*/, auto&& column) {
  column("call", &MessageRow::call);
  column("part", &MessageRow::part);
  column("topic", &MessageRow::topic);
  column("from", &MessageRow::from);
  column("to", &MessageRow::to);
  column("piece", &MessageRow::piece);
  column("ranks", &MessageRow::ranks);
  column("bytes", &MessageRow::bytes);
  column("sent_us", &MessageRow::sent_us);
  column("received_us", &MessageRow::received_us);
  column("queued_us", &MessageRow::queued_us);
}

void columns(const WorkRow* /*table*/, auto&& column) {
  column("call", &WorkRow::call);
  column("part", &WorkRow::part);
  column("what", &WorkRow::what);
  column("node", &WorkRow::node);
  column("rank", &WorkRow::rank);
  column("piece", &WorkRow::piece);
  column("start_us", &WorkRow::start_us);
  column("end_us", &WorkRow::end_us);
}

void columns(const PathRow* /*table*/, auto&& column) {
  column("stage", &PathRow::stage);
  column("node", &PathRow::node);
  column("end_us", &PathRow::end_us);
}

void columns(const LinkRow* /*table*/, auto&& column) {
  column("node", &LinkRow::node);
  column("at_us", &LinkRow::at_us);
  column("queue_us", &LinkRow::queue_us);
  column("burst_share", &LinkRow::burst_share);
  column("backlog_bytes", &LinkRow::backlog_bytes);
  column("window_bytes", &LinkRow::window_bytes);
}

void tables(auto& record, auto&& table) {
  table("steps", record.steps);
  table("ranks", record.ranks);
  table("relieved", record.relieved);
  table("arrivals", record.arrivals);
  table("messages", record.messages);
  table("work", record.work);
  table("path", record.path);
  table("links", record.links);
}

Record parse(const Json& json, const std::string& file) {
  if (json.at("format").get<std::string>() != kFormat) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("{}: format must be {}", file, kFormat));
  }
  Record record{.summary = json.at("summary"), .chosen_step = json.at("chosen_step")};
  tables(record, [&](const char* table, auto& rows) {
    if (!json.contains(table) && std::string_view(table) == "relieved") return;  // An older record.
    rows.resize(json.at(table).empty() ? 0 : json.at(table).front().size());
    columns(rows.data(), [&](const char* name, auto member) {
      const Json& values = json.at(table).at(name);
      if (values.size() != rows.size()) {
        throw Error(LC_ERR_ARGUMENT,
                    fmt::format("{}: {}.{} must have {} rows", file, table, name, rows.size()));
      }
      for (size_t row = 0; row < rows.size(); ++row) values.at(row).get_to(rows[row].*member);
    });
  });
  for (const RankRow& rank : record.ranks) {
    if (rank.node < record.ranks.size()) continue;
    throw Error(LC_ERR_ARGUMENT, fmt::format("{}: ranks.node has {}, but there are only {} ranks",
                                             file, rank.node, record.ranks.size()));
  }
  return record;
}

// Column by column, since a whole record as a Json value would take many times its size.
void write_json(std::ostream& file, const Record& record) {
  file << fmt::format(R"({{"format":"{}","summary":{},"chosen_step":{})", kFormat,
                      record.summary.dump(), record.chosen_step);
  tables(record, [&](const char* table, const auto& rows) {
    file << ",\n" << Json(table) << ':';
    char separator = '{';
    columns(rows.data(), [&](const char* name, auto member) {
      Json values = Json::array();
      for (const auto& row : rows) values.push_back(row.*member);
      file << std::exchange(separator, ',') << '\n' << Json(name) << ':' << values;
    });
    file << '}';
  });
  file << "}\n";
}

}  // namespace

void write_record(const Record& record, const std::filesystem::path& path) {
  workload::write_file(path, [&](std::ostream& out) { write_json(out, record); });
}

Record read_record(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) {
    throw Error(
        LC_ERR_ARGUMENT,
        path.string() +
            " is a folder, not a run record. If it is a workload or a recording, "
            "play it with `latecomer sim` or `latecomer bench`, and give that `--record FILE`");
  }
  std::ifstream file = workload::open_text_file(path);
  try {
    return parse(Json::parse(file), path.string());
  } catch (const Json::exception& error) {
    throw Error(LC_ERR_ARGUMENT,
                fmt::format("{} is not a run record: {}", path.string(), error.what()));
  }
}

}  // namespace lc::record
