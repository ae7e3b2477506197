#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <iostream>
#include <system_error>

#include "base/edit_distance.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"
#include "cli/commands.hpp"
#include "workload/plain_numbers.hpp"

namespace {

// Throws unless `word` is a subcommand, and suggests the one that is spelt most like it.
void require_command(const CLI::App& app, const std::string& word) {
  constexpr size_t kMostTypos = 2;  // Two letters that have changed places count as two.
  const auto typos = [&](const CLI::App* command) {
    return lc::edit_distance(word, command->get_name());
  };
  const CLI::App* nearest = std::ranges::min(app.get_subcommands({}), {}, typos);
  if (typos(nearest) == 0) return;
  const std::string advice = typos(nearest) <= kMostTypos
                                 ? fmt::format("Did you mean '{}'?", nearest->get_name())
                                 : "`latecomer help` lists them.";
  throw lc::Error(LC_ERR_ARGUMENT, fmt::format("'{}' is not a command. {}", word, advice));
}

void add_help_command(CLI::App& app) {
  auto topic = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("help", "Describe a command and its options");
  command.add_option("COMMAND", *topic);
  command.callback([&app, topic] {
    if (!topic->empty()) require_command(app, *topic);
    const CLI::App* subject = topic->empty() ? &app : app.get_subcommand(*topic);
    // App::help would describe the command that is running, which is this one.
    fmt::print("{}", app.get_formatter()->make_help(
                         subject, topic->empty() ? "latecomer" : "latecomer " + *topic,
                         CLI::AppFormatMode::Normal));
  });
}

// People who know mpirun write -np, which CLI11 would take for "-n p". The program's own arguments
// are safe from this, since `run` takes them from the original argv.
std::vector<const char*> with_np_as_n(std::span<char*> argv) {
  std::vector<const char*> words(argv.begin(), argv.end());
  if (words.size() > 1 && words[1] == std::string_view("run")) {
    std::ranges::replace(words, std::string_view("-np"), "-n");
  }
  return words;
}

int run_command(int argc, char** argv) {
  CLI::App app("Exact collectives for ranks that arrive at different times.", "latecomer");
  app.set_version_flag("--version", "latecomer " LATECOMER_VERSION);
  app.require_subcommand(1);

  lc::cli::add_run_command(app, std::span(argv, argc));
  lc::cli::add_info_command(app);
  lc::cli::add_status_command(app);
  lc::cli::add_sim_command(app);
  lc::cli::add_hours_command(app);
  lc::cli::add_bench_command(app);
  lc::cli::add_calibrate_command(app);
  lc::cli::add_sweep_command(app);
  lc::cli::add_workload_command(app);
  lc::cli::add_report_command(app);
  add_help_command(app);
  lc::workload::read_plain_numbers(app);

  if (argc == 1) {
    fmt::print(stderr, "{}", app.help());
    return EXIT_FAILURE;
  }
  try {
    if (argv[1][0] != '-') require_command(app, argv[1]);
    app.parse(argc, with_np_as_n(std::span(argv, argc)).data());
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "latecomer: {}\n", error.what());
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

// Some file systems report a full disk only when a descriptor is closed.
bool is_output_written() {
  errno = 0;
  if (!std::cout.flush() || std::fflush(stdout) != 0 || std::ferror(stdout) != 0) return false;
  const int copy = ::dup(STDOUT_FILENO);
  return copy < 0 || ::close(copy) == 0;
}

// Otherwise each takes `ulimit -s`, which sites raise to gigabytes for their Fortran programs.
void limit_threads_stacks() {
  constexpr size_t kStackBytes = size_t{8} << 20;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace

int main(int argc, char** argv) {
  lc::reserve_standard_streams();
  limit_threads_stacks();
  const int code = run_command(argc, argv);
  if (is_output_written()) return code;
  // The reason is lost if it was an earlier write that failed.
  const std::string reason = errno != 0 ? ": " + std::generic_category().message(errno) : "";
  std::cerr << "latecomer: cannot write standard output" << reason << '\n';
  return code != EXIT_SUCCESS ? code : EXIT_FAILURE;
}
