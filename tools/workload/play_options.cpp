#include "workload/play_options.hpp"

#include <CLI/CLI.hpp>

#include "base/error.hpp"
#include "workload/workload.hpp"

namespace lc::workload {
namespace {

constexpr std::array kBufferNames{"shared", "shared-input", "in-place", "private"};
constexpr uint32_t kMostParts = 8;
constexpr Duration kUsualPartWork = std::chrono::microseconds(50);

template <typename Choice>
CLI::Option* add_either(CLI::App& command, const std::string& flag, Choice& choice, Choice first,
                        Choice second, const std::string& help) {
  const auto choose = [&choice, first, second](const std::string& name) {
    choice = name == name_of(first) ? first : second;
  };
  return command.add_option_function<std::string>(flag, choose, help)
      ->check(CLI::IsMember({name_of(first), name_of(second)}))
      ->default_str(name_of(choice));
}

void add_compute_option(CLI::App& command, PlayOptions& options) {
  const auto choose = [&options](const std::string& name) {
    options.chosen_compute = name == name_of(Compute::kWork) ? Compute::kWork : Compute::kDeadline;
  };
  command
      .add_option_function<std::string>(
          "--compute", choose,
          "A wait until a deadline, or a fixed amount of work [work with local completion]")
      ->check(CLI::IsMember({name_of(Compute::kDeadline), name_of(Compute::kWork)}));
}

void add_vector_options(CLI::App& command, PlayOptions& options) {
  const auto choose = [&options](const std::string& name) {
    options.buffers =
        static_cast<Buffers>(std::ranges::find(kBufferNames, name) - kBufferNames.begin());
    options.buffers_given = true;
  };
  command
      .add_option_function<std::string>(
          "--buffers", choose,
          "Whether the library allocates the vector and its result, only the vector, a vector that "
          "is summed in place, or neither")
      ->check(CLI::IsMember(kBufferNames))
      ->default_str(name_of(options.buffers));
  command.add_option("--parts", options.parts, "Finish and use the vector in so many parts [1]")
      ->check(CLI::Range(1U, kMostParts).description(""));
  command
      .add_option_function<double>(
          "--part-work-us", [&options](double us) { options.chosen_part_work = from_us(us); },
          "The compute that finishes one part, and that uses one [50]")
      ->check(CLI::Range(0.0, kMaxTimeUs).description(""));
}

}  // namespace

Duration PlayOptions::part_work(const Workload& workload) const {
  return chosen_part_work.value_or(std::min(kUsualPartWork, workload.compute / (2 * parts)));
}

Duration PlayOptions::main_work(const Workload& workload) const {
  return workload.compute - 2 * (parts - 1) * part_work(workload);
}

void check(const PlayOptions& options, const Workload& workload) {
  if (options.parts == 1) return;
  const auto require = [](bool holds, const char* what) {
    if (!holds) throw Error(LC_ERR_ARGUMENT, std::string("--parts needs ") + what);
  };
  require(options.order == Order::kOverlapped && options.completion == Completion::kAgreed,
          "--order overlapped and --completion agreed");
  require(workload.vector_count() >= options.parts, "a vector with an element for each");
  require(options.main_work(workload) >= Duration(0), "more compute, or a smaller --part-work-us");
}

const char* name_of(Buffers buffers) { return kBufferNames[static_cast<size_t>(buffers)]; }
const char* name_of(Order order) { return order == Order::kOverlapped ? "overlapped" : "blocking"; }
const char* name_of(Completion completion) {
  return completion == Completion::kAgreed ? "agreed" : "local";
}
const char* name_of(Compute compute) { return compute == Compute::kWork ? "work" : "deadline"; }

std::string schedule_name(const PlayOptions& options) {
  return options.baseline.empty() ? "latecomer" : options.baseline;
}

void follow_recording(PlayOptions& options, const Workload& workload) {
  if (!options.order_given && workload.order == Order::kBlocking) options.order = workload.order;
  if (!options.buffers_given && workload.buffers == Buffers::kPrivate) {
    options.buffers = workload.buffers;
  }
}

void add_step_options(CLI::App& command, PlayOptions& options) {
  add_either(command, "--order", options.order, Order::kOverlapped, Order::kBlocking,
             "Whether a step's three operations are in flight together")
      ->each([&options](const std::string&) { options.order_given = true; });
  add_either(
      command, "--completion", options.completion, Completion::kAgreed, Completion::kLocal,
      "Whether a rank computes only once its step has succeeded, or once it has its results");
  add_compute_option(command, options);
  command.add_flag("--json", options.json, "End with the results as one line of JSON");
}

void add_play_options(CLI::App& command, PlayOptions& options) {
  command
      .add_option("--baseline", options.baseline,
                  "Use a fixed schedule; only grid-agreed sums exactly and commits")
      ->check(CLI::IsMember({"binomial", "doubling", "halving", "grid", "grid-agreed"}));
  add_vector_options(command, options);
  command.add_option("--pacing", options.pacing,
                     "auto, off, or a fixed window such as 256K [auto]");
  command
      .add_option_function<double>(
          "--victim-us", [&options](double us) { options.victim_pause = from_us(us); },
          "Time 8-byte allreduces on a second communicator, with this pause between them")
      ->check(CLI::Range(0.0, kMaxTimeUs).description(""));
  add_step_options(command, options);
}

}  // namespace lc::workload
