#include "cli/spelling.hpp"

#include <fmt/core.h>

#include <numeric>

#include "base/error.hpp"

namespace lc::cli {
namespace {

constexpr size_t kMostTypos = 2;  // Two letters that have changed places count as two.

// Levenshtein's distance, one row of its table at a time.
size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replaced, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

void require_command(const CLI::App& app, const std::string& word) {
  const auto typos = [&](const CLI::App* command) {
    return edit_distance(word, command->get_name());
  };
  const CLI::App* nearest = std::ranges::min(app.get_subcommands({}), {}, typos);
  if (typos(nearest) == 0) return;
  const std::string advice = typos(nearest) <= kMostTypos
                                 ? fmt::format("Did you mean '{}'?", nearest->get_name())
                                 : "`latecomer help` lists them.";
  throw Error(LC_ERR_ARGUMENT, fmt::format("'{}' is not a command. {}", word, advice));
}

}  // namespace lc::cli
