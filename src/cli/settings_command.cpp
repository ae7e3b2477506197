#include <fmt/core.h>

#include "base/settings.hpp"
#include "cli/commands.hpp"

namespace lc::cli {

void add_settings_command(CLI::App& app) {
  app.add_subcommand("settings", "Print the value in effect of every LATECOMER_* setting")
      ->callback([] {
        for (const auto& [name, value] : describe(load_settings(LC_CONFIG_INIT))) {
          fmt::print("{}={}\n", name, value);
        }
      });
}

}  // namespace lc::cli
