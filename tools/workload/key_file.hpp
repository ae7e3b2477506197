#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <span>
#include <string>

#include "base/types.hpp"

namespace lc::workload {

// A TOML file of settings. Every error is an lc::Error naming the file, the line and the key. A key
// in a table is called "table.key".
class KeyFile {
 public:
  // Refuses any key that is not `known`.
  KeyFile(const std::filesystem::path& path, std::span<const std::string_view> known);

  bool has(std::string_view key) const { return static_cast<bool>(table_.at_path(key)); }
  int64_t integer(std::string_view key, int64_t least, int64_t most) const;
  double number(std::string_view key, double least, double most) const;
  // A list of one or more.
  std::vector<double> numbers(std::string_view key, double least, double most) const;
  // In microseconds.
  Duration time(std::string_view key) const;
  std::string text(std::string_view key) const;

  [[noreturn]] void fail(std::string_view key, std::string_view expected) const;

 private:
  void refuse_unknown(const toml::table& table, const std::string& prefix,
                      std::span<const std::string_view> known) const;
  const toml::node& node(std::string_view key) const;
  [[noreturn]] void fail_at(const toml::source_region& where, std::string_view complaint) const;

  std::string path_;
  toml::table table_;
};

}  // namespace lc::workload
