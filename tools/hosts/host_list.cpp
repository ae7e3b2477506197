#include "hosts/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/messages.hpp"

namespace lc::hosts {
namespace {

constexpr size_t kMostHosts = 100'000;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";  // Of some editors on Windows.

[[noreturn]] void refuse(std::string_view text, std::string_view flaw) {
  throw Error(LC_ERR_ARGUMENT, fmt::format("'{}' {}", text, flaw));
}

// At the commas that are outside square brackets.
std::vector<std::string> split(std::string_view text) {
  std::vector<std::string> items(1);
  bool in_brackets = false;
  for (const char letter : text) {
    in_brackets = letter == '[' || (in_brackets && letter != ']');
    if (letter == ',' && !in_brackets) {
      items.emplace_back();
    } else {
      items.back() += letter;
    }
  }
  return items;
}

uint32_t parse_count(std::string_view text) {
  const uint32_t count = parse_number<uint32_t>(text).value_or(0);
  if (count == 0 || count > bootstrap::kMaxRanks) refuse(text, "is not a number of ranks");
  return count;
}

// A name goes into a shell's command, and must not pass for an option there.
void require_plain(const std::string& name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '_' || letter == '@' ||
           letter == '-';
  };
  if (name.find('/') != std::string::npos) refuse(name, "is not a host; a file needs --hostfile");
  if (name.empty() || name.starts_with('-') || !std::ranges::all_of(name, is_plain))
    refuse(name, "is not a host's name");
}

void expand(const std::string& pattern, std::vector<std::string>& names) {
  const size_t open = pattern.find('[');
  const size_t close = pattern.find(']', open);
  if (close == std::string::npos) {
    require_plain(pattern);
    if (names.size() == kMostHosts) refuse(pattern, "is one host too many");
    return names.push_back(pattern);
  }
  for (const std::string& range : split(pattern.substr(open + 1, close - open - 1))) {
    const std::string from = range.substr(0, range.find('-'));
    const auto first = parse_number<uint32_t>(from);
    const auto last = parse_number<uint32_t>(range.substr(range.find('-') + 1));
    if (!first || !last || *first > *last) refuse(pattern, "has no range such as [01-16,20]");
    for (uint64_t number = *first; number <= *last; ++number) {
      expand(fmt::format("{}{:0{}}{}", pattern.substr(0, open), number, from.size(),
                         pattern.substr(close + 1)),
             names);
    }
  }
}

void append(std::string_view list, uint32_t ranks_each, std::vector<Host>& hosts) {
  for (const std::string& item : split(list)) {
    const size_t colon = item.find(':');
    const uint32_t ranks =
        colon == std::string::npos ? ranks_each : parse_count(item.substr(colon + 1));
    std::vector<std::string> names;
    expand(item.substr(0, colon), names);
    for (std::string& name : names) hosts.push_back({std::move(name), ranks});
  }
}

std::vector<Host> merged(const std::vector<Host>& mentions) {
  std::vector<Host> hosts;
  std::map<std::string, size_t> positions;
  uint64_t ranks = 0;
  for (const Host& mention : mentions) {
    ranks += mention.ranks;
    if (ranks > bootstrap::kMaxRanks)
      refuse(mention.name, "brings the job to more ranks than it can have");
    const auto [position, is_new] = positions.emplace(mention.name, hosts.size());
    if (is_new) hosts.push_back({mention.name});
    hosts[position->second].ranks += mention.ranks;
  }
  return hosts;
}

void append_line(const std::string& line, uint32_t ranks_each, std::vector<Host>& hosts) {
  constexpr std::string_view kSlots = "slots=";
  std::istringstream words(line.substr(0, line.find('#')));
  std::string list;
  if (!(words >> list)) return;
  for (std::string word; words >> word;) {
    if (word.starts_with(kSlots)) {
      ranks_each = parse_count(word.substr(kSlots.size()));
    } else if (!word.starts_with("max_slots=") && !word.starts_with("max-slots=")) {
      refuse(word, "cannot follow a host; write HOST, HOST:RANKS or HOST slots=RANKS");
    }
  }
  append(list, ranks_each, hosts);
}

// "8(x3),4" stands for 8, 8, 8, 4.
void give_tasks(const std::string& counts, std::vector<Host>& hosts) {
  auto host = hosts.begin();
  for (const std::string& item : split(counts)) {
    const size_t open = item.find("(x");
    uint32_t repeats = 1;
    if (open != std::string::npos)
      repeats = parse_count(item.substr(open + 2, item.size() - open - 3));
    for (; repeats > 0 && host != hosts.end(); --repeats)
      (host++)->ranks = parse_count(item.substr(0, open));
  }
  if (host != hosts.end()) refuse(counts, "in SLURM_TASKS_PER_NODE leaves hosts out; give -n");
}

// With --ntasks-per-node, SLURM_TASKS_PER_NODE is only the most that a host may get.
void cut_to_tasks(const std::string& tasks, std::vector<Host>& hosts) {
  int64_t excess = -int64_t{parse_count(tasks)};
  for (const Host& host : hosts) excess += host.ranks;
  for (size_t host = hosts.size(); host-- > 0;) {
    for (; excess > 0 && hosts[host].ranks > 1; --excess) --hosts[host].ranks;
  }
  if (excess != 0) refuse(tasks, "in SLURM_NTASKS does not fit SLURM_TASKS_PER_NODE; give -n");
}

}  // namespace

std::vector<Host> parse_host_list(std::string_view text, uint32_t ranks_each) {
  std::vector<Host> mentions;
  append(text, ranks_each, mentions);
  return merged(mentions);
}

std::vector<Host> read_host_file(const std::string& path, uint32_t ranks_each) {
  std::ifstream file(path);
  if (!file) throw_errno(LC_ERR_ARGUMENT, "read the host file " + path);
  std::vector<Host> mentions;
  size_t number = 1;
  for (std::string line; std::getline(file, line); ++number) {
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    try {
      if (line.find('\0') != std::string::npos)
        throw Error(LC_ERR_ARGUMENT, "this is not plain text; save it as UTF-8");
      append_line(line, ranks_each, mentions);
    } catch (const Error& error) {
      throw Error(LC_ERR_ARGUMENT, fmt::format("{}:{}: {}", path, number, error.what()));
    }
  }
  if (mentions.empty()) refuse(path, "names no host");
  return merged(mentions);
}

std::vector<Host> slurm_hosts(std::optional<uint32_t> ranks_each) {
  const auto list = environment_value("SLURM_JOB_NODELIST");
  if (!list) throw Error(LC_ERR_ARGUMENT, "--hosts slurm works only under sbatch or salloc");
  std::vector<Host> hosts = parse_host_list(*list, ranks_each.value_or(1));
  const auto tasks = environment_value("SLURM_TASKS_PER_NODE");
  if (!ranks_each && tasks) give_tasks(*tasks, hosts);
  if (const auto all = environment_value("SLURM_NTASKS"); all && !ranks_each)
    cut_to_tasks(*all, hosts);
  return hosts;
}

}  // namespace lc::hosts
