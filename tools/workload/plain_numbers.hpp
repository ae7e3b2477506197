#pragma once

#include <CLI/CLI.hpp>
#include <cmath>

namespace lc::workload {

inline std::string without_leading_zeros(std::string text) {
  const size_t first = text.find_first_not_of(" \t+-");
  while (first < text.size() && text[first] == '0' &&
         std::isdigit(static_cast<unsigned char>(text[first + 1])) != 0)
    text.erase(first, 1);
  return text;
}

// For a command that has all its options. CLI11 takes a leading zero for octal, and NaN is outside
// none of its ranges, since it fails every comparison.
inline void read_plain_numbers(CLI::App& app) {
  for (std::vector<CLI::App*> left{&app}; !left.empty();) {
    CLI::App* command = left.back();
    left.pop_back();
    std::ranges::copy(command->get_subcommands({}), std::back_inserter(left));
    for (CLI::Option* option : command->get_options()) {
      const std::string type = option->get_type_name();
      if (type.starts_with("INT") || type.starts_with("UINT"))
        option->transform(without_leading_zeros);
      if (!type.starts_with("FLOAT")) continue;
      option->check([](const std::string& text) {
        return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
      });
    }
  }
}

}  // namespace lc::workload
