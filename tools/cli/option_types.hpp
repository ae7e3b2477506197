#pragma once

#include <CLI/CLI.hpp>

#include "workload/workload.hpp"

namespace lc::cli {

// A time, given in microseconds.
template <typename Target>
CLI::Option* add_time(CLI::App& command, const char* flag, Target& time, const char* help) {
  return command
      .add_option_function<double>(
          flag, [&time](double us) { time = workload::from_us(us); }, help)
      ->check(CLI::Range(0.0, workload::kMaxTimeUs).description(""));
}

// A number of bytes, which may end in K, M or G.
template <typename Target>
CLI::Option* add_size(CLI::App& command, const char* flag, Target& bytes, const char* help) {
  return command.add_option(flag, bytes, help)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->check(CLI::Range(uint64_t{0}, workload::kMaxBytes).description(""));
}

}  // namespace lc::cli
