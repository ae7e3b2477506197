#pragma once

#include <CLI/CLI.hpp>

namespace lc::cli {

// Throws lc::Error unless `word` is a subcommand of `app`, and suggests the one that is spelt most
// like it.
void require_command(const CLI::App& app, const std::string& word);

}  // namespace lc::cli
