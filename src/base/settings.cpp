#include "base/settings.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <variant>

#include "base/edit_distance.hpp"
#include "base/environment.hpp"
#include "base/error.hpp"

namespace lc {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kPrefix = "LATECOMER_";
// How the launcher and the tests talk to their own children. These are not settings.
constexpr std::string_view kInternalPrefix = "LATECOMER_INTERNAL_";
// Long enough to mean "never", and short enough to add to a clock without overflow.
constexpr Duration kLongestDuration = 24h * 365 * 10;

// The field's type decides how the variable is parsed and printed.
using Field = std::variant<std::string Settings::*, Duration Settings::*, bool Settings::*,
                           uint64_t Settings::*>;

struct Row {
  const char* name;
  Field field;
};

constexpr Row kRows[] = {
    {"LATECOMER_INTERFACE", &Settings::interface},
    {"LATECOMER_PORTS", &Settings::ports},
    {"LATECOMER_NODE", &Settings::node},
    {"LATECOMER_SWITCH", &Settings::switches},
    {"LATECOMER_JOB", &Settings::job},
    {"LATECOMER_STAGE", &Settings::stage},
    {"LATECOMER_SECRET", &Settings::secret},
    {"LATECOMER_TRANSPORT", &Settings::transport},
    {"LATECOMER_RAILS", &Settings::rails},
    {"LATECOMER_PACING", &Settings::pacing},
    {"LATECOMER_TIMEOUT", &Settings::timeout},
    {"LATECOMER_WAIT_FOR_STOPPED", &Settings::wait_for_stopped},
    {"LATECOMER_DEADLINE", &Settings::deadline},
    {"LATECOMER_STARTUP_TIMEOUT", &Settings::startup_timeout},
    {"LATECOMER_PATH_SETUP", &Settings::path_setup},
    {"LATECOMER_PIECE_BYTES", &Settings::piece_bytes},
    {"LATECOMER_ROW_NODES", &Settings::row_nodes},
    {"LATECOMER_ENGINES", &Settings::engines},
    {"LATECOMER_TREE_RADIX", &Settings::tree_radix},
    {"LATECOMER_DISABLE", &Settings::disable},
    {"LATECOMER_SCRIPTS", &Settings::scripts},
    {"LATECOMER_PATHS", &Settings::paths_dir},
    {"LATECOMER_TRACE", &Settings::trace_dir},
    {"LATECOMER_DUMP", &Settings::dump_on_error},
    {"LATECOMER_SUMMARY", &Settings::summary},
    {"LATECOMER_MPI_CALLS", &Settings::mpi_calls},
    {"LATECOMER_MPI_SUMMARY", &Settings::mpi_summary},
    {"LATECOMER_MPI_PLUG_INS", &Settings::mpi_plug_ins},
};

[[noreturn]] void reject(std::string_view name, std::string_view text, std::string_view expected) {
  throw Error(LC_ERR_ARGUMENT, fmt::format("{} is \"{}\", but must be {}", name, text, expected));
}

void parse(std::string_view /*name*/, std::string_view text, std::string& field) { field = text; }

void parse(std::string_view name, std::string_view text, Duration& field) {
  constexpr std::pair<std::string_view, double> kUnits[] = {{"us", 1e-6}, {"ms", 1e-3}, {"s", 1},
                                                            {"m", 60},    {"h", 3600},  {"", 1}};
  for (const auto& [unit, seconds] : kUnits) {
    if (!text.ends_with(unit)) continue;
    if (const auto count = parse_number<double>(text.substr(0, text.size() - unit.size()))) {
      field = from_seconds(name, *count * seconds);
      return;
    }
  }
  reject(name, text, "a time such as 2, 0.5s, 500ms or 10m");
}

void parse(std::string_view name, std::string_view text, bool& field) {
  field = text == "1" || text == "on" || text == "yes" || text == "true";
  if (!field && text != "0" && text != "off" && text != "no" && text != "false") {
    reject(name, text, "1 or 0");
  }
}

void parse(std::string_view name, std::string_view text, uint64_t& field) {
  const auto number = parse_number<uint64_t>(text);
  if (!number) reject(name, text, "a whole number");
  field = *number;
}

std::string show(const std::string& text) { return text; }
std::string show(bool flag) { return flag ? "1" : "0"; }
std::string show(uint64_t number) { return fmt::to_string(number); }
std::string show(Duration time) {
  return fmt::format("{}s", std::chrono::duration<double>(time).count());
}

void warn_if_unknown(std::string_view name) {
  constexpr size_t kMostTypos = 3;
  const auto distance = [name](const Row& row) { return edit_distance(name, row.name); };
  const Row& nearest = *std::ranges::min_element(kRows, {}, distance);
  if (distance(nearest) == 0) return;
  const std::string hint =
      distance(nearest) <= kMostTypos ? fmt::format("; did you mean {}?", nearest.name) : "";
  fmt::print(stderr, "latecomer: warning: {} is not a setting{}\n", name, hint);
}

void warn_of_unknown_names() {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with(kPrefix) && !text.starts_with(kInternalPrefix)) {
      warn_if_unknown(text.substr(0, text.find('=')));
    }
  }
}

void apply(const lc_config& config, Settings& settings) {
  if (config.interface != nullptr) settings.interface = config.interface;
  if (config.ports != nullptr) settings.ports = config.ports;
  if (config.timeout_s != 0) settings.timeout = from_seconds("timeout_s", config.timeout_s);
  if (config.deadline_s != 0) settings.deadline = from_seconds("deadline_s", config.deadline_s);
  if (config.wait_for_stopped != 0) settings.wait_for_stopped = true;
}

}  // namespace

Duration from_seconds(std::string_view name, double seconds) {
  if (!(seconds >= 0)) reject(name, fmt::to_string(seconds), "a time that is not negative");
  const std::chrono::duration<double> time(seconds);
  return time < kLongestDuration ? std::chrono::round<Duration>(time) : kLongestDuration;
}

Settings read_settings() {
  Settings settings;
  for (const Row& row : kRows) {
    if (const auto text = environment_value(row.name)) {
      std::visit([&](auto field) { parse(row.name, *text, settings.*field); }, row.field);
    }
  }
  return settings;
}

Settings load_settings(const lc_config& config) {
  // `latecomer run` has warned already, once for all its ranks.
  if (!environment_value("LATECOMER_INTERNAL_LAUNCHER_FD")) warn_of_unknown_names();
  Settings settings = read_settings();
  apply(config, settings);
  if (settings.timeout == 0s) reject("LATECOMER_TIMEOUT", "0", "more than that");
  if (settings.startup_timeout == 0s) reject("LATECOMER_STARTUP_TIMEOUT", "0", "more than that");
  return settings;
}

std::vector<SettingValue> describe(const Settings& settings) {
  Settings shown = settings;
  if (!shown.secret.empty()) shown.secret = "(hidden)";
  std::vector<SettingValue> values;
  for (const Row& row : kRows) {
    values.push_back(
        {row.name, std::visit([&](auto field) { return show(shown.*field); }, row.field)});
  }
  return values;
}

}  // namespace lc
