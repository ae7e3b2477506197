#include <fmt/core.h>

#include "bootstrap/messages.hpp"
#include "cli/commands.hpp"
#include "launch/child_process.hpp"
#include "launch/launcher.hpp"
#include "net/socket.hpp"

namespace lc::cli {
namespace {

using launch::Binding;
using launch::Labels;

// Options that stand for a setting go into the environment, where the ranks find them.
void add_setting(CLI::App& command, const char* option, const char* variable, const char* help) {
  command.add_option_function<std::string>(
      option, [variable](const std::string& value) { ::setenv(variable, value.c_str(), 1); },
      fmt::format("{} ({})", help, variable));
}

template <typename Choice>
void add_choice(CLI::App& command, const char* option, Choice& choice,
                const std::map<std::string, Choice>& names, const char* help) {
  const auto choose = [&choice, names](const std::string& name) { choice = names.at(name); };
  command.add_option(option)
      ->description(help)
      ->type_name("ONE OF")
      ->check(CLI::IsMember(names))
      ->each(choose);
}

void add_job_options(CLI::App& command, launch::Options& options) {
  const CLI::Validator count = CLI::Range(1U, bootstrap::kMaxRanks).description("");
  command.add_option("-n,--ranks", options.ranks, "Ranks to start on this machine; also -np")
      ->required()
      ->check(count);
  command
      .add_option("--emulate-nodes", options.emulated_nodes,
                  "Split them into this many nodes, which talk over the network")
      ->check(count);
  auto* nodes = command.add_option("--nodes", options.launchers, "Machines in the job");
  auto* node = command.add_option("--node", options.launcher, "Which of them this is, from 0");
  auto* rendezvous = command.add_option("--rendezvous", options.rendezvous, "Where node 0 listens");
  nodes->check(count)->needs(node);
  node->needs(nodes);
  rendezvous->type_name("HOST:PORT")->needs(nodes);
  add_setting(command, "--interface", "LATECOMER_INTERFACE", "Interface names or CIDR blocks");
  add_setting(command, "--ports", "LATECOMER_PORTS", "FIRST-LAST: the ports to listen on");
}

void add_process_options(CLI::App& command, launch::Options& options) {
  add_choice(command, "--bind", options.binding,
             {{"share", Binding::kShare}, {"core", Binding::kCore}, {"none", Binding::kNone}},
             "Give each rank an even share of the cores (default), one core, or leave it free");
  add_choice(command, "--label", options.labels,
             {{"others", Labels::kOthers}, {"all", Labels::kAll}, {"none", Labels::kNone}},
             "Whose lines begin with [RANK]; by default, all but rank 0's");
  command.add_option("--max-restarts", options.max_restarts,
                     "Start each rank that fails again, this many times at most; also lets a "
                     "--replacement take a lost one's --node");
  command.add_flag("--replacement", options.replacement,
                   "This machine takes a lost one's --node, and must never start a new job");
  const auto set_grace = [&options](double seconds) {
    options.grace = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  };
  command
      .add_option_function<double>(
          "--grace", set_grace,
          "Before killing what outlasts a signal or the last rank, or ranks "
          "left stopped when the rest have ended (default 10)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9).description(""));
}

void run(const launch::Options& options) {
  if (options.emulated_nodes > options.ranks) {
    throw CLI::ValidationError("--emulate-nodes", "there must be a rank for every node");
  }
  if (options.launcher >= options.launchers) {
    throw CLI::ValidationError("--node", "must be less than --nodes");
  }
  if (options.replacement && (options.launchers == 1 || options.max_restarts == 0)) {
    throw CLI::ValidationError("--replacement", "needs several --nodes, and --max-restarts");
  }
  // A mistake in these is reported once here, rather than by every rank.
  const Settings settings = load_settings(LC_CONFIG_INIT);
  net::parse_port_range(settings.ports);
  try {
    if (const int code = launch::run_job(options, settings)) throw CLI::RuntimeError(code);
  } catch (const launch::ExecError& error) {
    fmt::print(stderr, "latecomer: {}\n", error.what());
    throw CLI::RuntimeError(error.exit_code());
  }
}

}  // namespace

void add_run_command(CLI::App& app, std::span<char*> argv) {
  const auto options = std::make_shared<launch::Options>();
  CLI::App* command = app.add_subcommand("run", "Start this machine's ranks of a job");
  command->footer("Example: latecomer run -n 8 --emulate-nodes 2 -- ./program ARGUMENTS");
  add_job_options(*command, *options);
  add_process_options(*command, *options);
  const auto* program =
      command->add_option("program", options->command, "The program and its arguments")->required();
  command->positionals_at_end();
  command->callback([=] {
    // CLI11 takes a word in square brackets for a list, and splits it. So it only counts the words.
    const auto words = argv.last(std::ranges::count(command->parse_order(), program));
    options->command.assign(words.begin(), words.end());
    run(*options);
  });
}

}  // namespace lc::cli
