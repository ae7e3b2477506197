#include <fmt/core.h>

#include "bootstrap/messages.hpp"
#include "bootstrap/rejoin_host.hpp"
#include "cli/commands.hpp"
#include "hosts/daemon.hpp"
#include "hosts/head.hpp"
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
  command
      .add_option("-n,--ranks", options.ranks,
                  "Ranks to start on this machine, or on each host; also -np")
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

void add_host_options(CLI::App& command, hosts::Job& job) {
  auto* list = command.add_option("--hosts")->type_name("LIST")->description(
      "Start the job on all of these, as in a,b:4,c[01-16]; `slurm` takes the allocation");
  auto* file = command.add_option("--hostfile")
                   ->type_name("FILE")
                   ->description("The same, with a host on each line");
  auto* shell =
      command.add_option("--remote-shell")
          ->type_name("COMMAND")
          ->description("What runs a command on a host, in place of ssh; {} stands for the host");
  auto* spares = command.add_option(
      "--spares", job.spares,
      "Keep so many of the last hosts idle, to replace lost ones; implies --max-restarts 1");
  for (CLI::Option* option : {list, file, shell, spares}) option->excludes("--nodes");
  list->excludes(file);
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
          "left stopped after a loss (default 10)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9).description(""));
}

void complete_hosts(const CLI::App& command, hosts::Job& job) {
  const auto text_of = [&](const char* option) { return command[option]->as<std::string>(); };
  const uint32_t ranks = job.options.ranks;
  if (command.count("--hostfile") > 0) {
    job.hosts = hosts::read_host_file(text_of("--hostfile"), ranks);
  } else if (text_of("--hosts") == "slurm") {
    job.hosts = hosts::slurm_hosts(command.count("-n") > 0 ? std::optional(ranks) : std::nullopt);
    job.shell = hosts::RemoteShell::slurm();
  } else {
    job.hosts = hosts::parse_host_list(text_of("--hosts"), ranks);
  }
  if (command.count("--remote-shell") > 0)
    job.shell = hosts::RemoteShell::named(text_of("--remote-shell"));
  if (job.spares == 0) return;
  if (job.hosts.size() < size_t{job.spares} + 2)
    throw CLI::ValidationError("--spares", "must leave at least two of the hosts for the job");
  if (command.count("--max-restarts") == 0) job.options.max_restarts = 1;
  if (job.options.max_restarts == 0)
    throw CLI::ValidationError("--spares", "needs --max-restarts of 1 or more");
}

void run(const CLI::App& command, hosts::Job& job) {
  const launch::Options& options = job.options;
  uint32_t fewest_ranks = options.ranks;
  if (command.count("--hosts") + command.count("--hostfile") > 0) {
    complete_hosts(command, job);
    job.options.ticket = bootstrap::random_id();
    const auto nodes = std::span(job.hosts).first(job.hosts.size() - job.spares);
    fewest_ranks = std::ranges::min(nodes, {}, &hosts::Host::ranks).ranks;
  } else if (command.count("--spares") + command.count("--remote-shell") > 0) {
    throw CLI::ValidationError("--spares and --remote-shell", "need --hosts or --hostfile");
  } else if (command.count("-n") == 0) {
    throw CLI::RequiredError("--ranks");
  }
  if (options.emulated_nodes > fewest_ranks) {
    throw CLI::ValidationError("--emulate-nodes", "there must be a rank for every node");
  }
  if (options.launcher >= options.launchers) {
    throw CLI::ValidationError("--node", "must be less than --nodes");
  }
  if (options.replacement && (options.launchers == 1 || options.max_restarts == 0)) {
    throw CLI::ValidationError("--replacement", "needs several --nodes, and --max-restarts");
  }
  job.options.earlier_starts = options.replacement ? 1 : 0;
  // A mistake in these is reported once here, rather than by every rank.
  const Settings settings = load_settings(LC_CONFIG_INIT);
  net::parse_port_range(settings.ports);
  try {
    const int code =
        job.hosts.empty() ? launch::run_job(options, settings) : hosts::run_head(job, settings);
    if (code != 0) throw CLI::RuntimeError(code);
  } catch (const launch::ExecError& error) {
    fmt::print(stderr, "latecomer: {}\n", error.what());
    throw CLI::RuntimeError(error.exit_code());
  }
}

}  // namespace

void add_run_command(CLI::App& app, std::span<char*> argv) {
  app.add_subcommand("daemon", "What `run --hosts` starts on each host")
      ->group("")
      ->callback(hosts::run_daemon);
  const auto job = std::make_shared<hosts::Job>();
  launch::Options* options = &job->options;
  CLI::App* command = app.add_subcommand("run", "Start a job, on this machine or on several");
  command->footer("Example: latecomer run -n 8 --emulate-nodes 2 -- ./program ARGUMENTS");
  add_job_options(*command, *options);
  add_host_options(*command, *job);
  add_process_options(*command, *options);
  const auto* program =
      command->add_option("program", options->command, "The program and its arguments")->required();
  command->positionals_at_end();
  command->callback([=] {
    // CLI11 takes a word in square brackets for a list, and splits it. So it only counts the words.
    const auto words = argv.last(std::ranges::count(command->parse_order(), program));
    options->command.assign(words.begin(), words.end());
    run(*command, *job);
  });
}

}  // namespace lc::cli
