#include "workload/key_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "workload/text_file.hpp"
#include "workload/workload.hpp"

namespace lc::workload {

KeyFile::KeyFile(const std::filesystem::path& path, std::span<const std::string_view> known)
    : path_(path.string()) {
  std::ifstream file = open_text_file(path);
  try {
    table_ = toml::parse(file);
  } catch (const toml::parse_error& error) {
    fail_at(error.source(), error.description());
  }
  refuse_unknown(table_, "", known);
}

void KeyFile::refuse_unknown(const toml::table& table, const std::string& prefix,
                             std::span<const std::string_view> known) const {
  for (const auto& [key, value] : table) {
    const std::string name = prefix + std::string(key.str());
    if (std::ranges::count(known, name) != 0) continue;
    if (!value.is_table()) {
      fail_at(key.source(),
              fmt::format("unknown key '{}'; the keys are {}", name, fmt::join(known, ", ")));
    }
    refuse_unknown(*value.as_table(), name + '.', known);
  }
}

int64_t KeyFile::integer(std::string_view key, int64_t least, int64_t most) const {
  const auto value = node(key).value_exact<int64_t>();
  if (value && *value >= least && *value <= most) return *value;
  fail(key, fmt::format("a whole number from {} to {}", least, most));
}

double KeyFile::number(std::string_view key, double least, double most) const {
  const auto value = node(key).value<double>();
  if (value && *value >= least && *value <= most) return *value;
  fail(key, fmt::format("a number from {:g} to {:g}", least, most));
}

std::vector<double> KeyFile::numbers(std::string_view key, double least, double most) const {
  const toml::array* list = node(key).as_array();
  if (!list || list->empty()) fail(key, "a list of numbers");
  std::vector<double> values(list->size());
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = number(fmt::format("{}[{}]", key, index), least, most);
  }
  return values;
}

Duration KeyFile::time(std::string_view key) const { return from_us(number(key, 0, kMaxTimeUs)); }

std::string KeyFile::text(std::string_view key) const {
  if (auto value = node(key).value_exact<std::string>()) return *value;
  fail(key, "a string");
}

void KeyFile::fail(std::string_view key, std::string_view expected) const {
  fail_at(node(key).source(), fmt::format("{} must be {}", key, expected));
}

const toml::node& KeyFile::node(std::string_view key) const {
  if (const toml::node* found = table_.at_path(key).node()) return *found;
  throw Error(LC_ERR_ARGUMENT, fmt::format("{}: the key '{}' is missing", path_, key));
}

void KeyFile::fail_at(const toml::source_region& where, std::string_view complaint) const {
  throw Error(LC_ERR_ARGUMENT, fmt::format("{}:{}: {}", path_, where.begin.line, complaint));
}

}  // namespace lc::workload
