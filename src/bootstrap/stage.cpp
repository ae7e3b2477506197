#include "bootstrap/stage.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bitset>
#include <cerrno>
#include <climits>

#include "base/hash.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/variables.hpp"

namespace lc::bootstrap {
namespace {

constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_SEAL;  // They tell it from a file of the user's.
constexpr size_t kCommandBits = 1 << 16;
// Ranks that have met in spite of a void count go on from here, where no restarted rank is.
constexpr uint16_t kNumberAfterAVoid = 0x8000;

// The file's contents. It begins empty, which stands for zeros.
struct Stages {
  Stage latest;
  bool count_is_lost = false;
  bool has_joined = false;
  struct stat input {};                // The latest program's.
  std::bitset<kCommandBits> commands;  // Of all ranks. One too many can only cause an error.
};

// The launcher writes a byte there, out of the way of the rank's own writes.
constexpr off_t kEndedOffset = sizeof(Stages);

// A process whose lc_init has failed is still at that stage when it calls again.
std::atomic<bool> is_within_a_stage = false;

int stages_fd() {
  launcher_socket(kRejoinFdVariable);  // It may be of another version.
  const auto fd = static_cast<int>(number_variable(kStagesFdVariable, 0, INT_MAX));
  if ((::fcntl(fd, F_GET_SEALS) & (kSeals | F_SEAL_GROW)) == kSeals) return fd;
  throw Error(LC_ERR_STARTUP,
              fmt::format("the launcher's file ({}={}) is gone: a program that was run in between "
                          "must leave inherited descriptors open",
                          kStagesFdVariable, fd));
}

template <typename Change>
Stage update_stages(Change change) {
  const int fd = stages_fd();
  Stages stages;
  if (::pread(fd, &stages, sizeof stages, 0) < 0) throw_errno(LC_ERR_RESOURCE, "read the stage");
  change(stages);
  if (::pwrite(fd, &stages, sizeof stages, 0) != sizeof stages) {
    throw_errno(LC_ERR_RESOURCE, "note the stage");
  }
  return stages.latest;
}

uint32_t own_command() {
  const Fd file(::open("/proc/thread-self/cmdline", O_RDONLY | O_CLOEXEC));
  if (!file) throw_errno(LC_ERR_RESOURCE, "read this process's command");
  uint64_t hash = 0;
  std::array<unsigned char, 512> chunk{};
  for (ssize_t bytes = 0; (bytes = ::read(file.get(), chunk.data(), chunk.size())) > 0;) {
    for (const unsigned char byte : std::span(chunk).first(bytes)) hash = mix(hash, byte);
  }
  return static_cast<uint32_t>(hash);
}

uint32_t own_program() {
  uint64_t hash = 0;
  for (const unsigned char byte : std::string_view(program_invocation_short_name))
    hash = mix(hash, byte);
  return static_cast<uint32_t>(hash);
}

// The process shows itself before it looks, and the launcher does the reverse. So a program that
// outlives its rank is either killed or refused.
void require_living_rank() {
  static std::atomic<bool> is_marked = false;
  if (!is_marked && ::memfd_create(kProgramMark, MFD_CLOEXEC) < 0) {
    throw_errno(LC_ERR_RESOURCE, "create a file in memory");
  }
  is_marked = true;
  if (char ended = 0; ::pread(stages_fd(), &ended, 1, kEndedOffset) == 1) {
    throw Error(LC_ERR_STARTUP, "this program's rank has ended, and the launcher starts it anew");
  }
}

}  // namespace

Fd create_stages_file() {
  Fd file(::memfd_create("latecomer-stages", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    throw_errno(LC_ERR_RESOURCE, "create a file in memory");
  }
  return file;
}

bool has_joined_a_stage(const Fd& file) {
  Stages stages;
  return ::pread(file.get(), &stages, sizeof stages, 0) < 0 || stages.has_joined;
}

struct stat input_of_latest_stage(const Fd& file) {
  Stages stages;
  std::ignore = ::pread(file.get(), &stages, sizeof stages, 0);
  return stages.input;
}

void end_stages(const Fd& file) { std::ignore = ::pwrite(file.get(), "", 1, kEndedOffset); }

Stage common_stage(const Roster& roster) {
  const Stage own = roster.cards[roster.self].stage;
  Stage common{
      .number = 1, .command = own.command, .program = own.program, .is_all_ranks_program = 1};
  const bool needs_one_program = std::ranges::any_of(
      roster.cards, [](const BusinessCard& card) { return card.stage.is_all_ranks_program != 0; });
  std::vector<JobRank> elsewhere;
  for (JobRank rank = 0; rank < roster.cards.size(); ++rank) {
    const Stage& stage = roster.cards[rank].stage;
    common.number = std::max(common.number, stage.number == 0 ? kNumberAfterAVoid : stage.number);
    if (stage.command != own.command) common.command = 0;
    if (stage.program != own.program) common.is_all_ranks_program = 0;
    if (rank != roster.self && (stage.number != own.number || own.number == 0 ||
                                (needs_one_program && stage.program != own.program))) {
      elsewhere.push_back(rank);
    }
  }
  if (elsewhere.empty() || common.command != 0) return common;
  const std::string text = fmt::format(
      "this rank is at another stage of its script or program than {}: they have not called "
      "lc_init equally often since they were last started, or one runs another program now. A "
      "restarted rank must go straight to the command that the others are running, or else all "
      "must exit and be restarted",
      name_all("rank", elsewhere));
  throw StagesDiffer(text, std::move(elsewhere));
}

Stage begin_stage() {
  require_living_rank();
  return update_stages([](Stages& stages) {
    const uint32_t command = own_command();
    if (is_within_a_stage.exchange(true)) return;
    if (!stages.count_is_lost) stages.latest.number = stages.latest.number % UINT16_MAX + 1;
    stages.latest.command = stages.commands[command % kCommandBits] ? 0 : command;
    stages.commands.set(command % kCommandBits);
    stages.latest.program = own_program();
    stages.latest.is_all_ranks_program = 0;
    if (::fstat(STDIN_FILENO, &stages.input) != 0) stages.input = {};
  });
}

void note_stage_joined(const Roster& roster) {
  update_stages([&](Stages& stages) {
    stages.latest = common_stage(roster);
    stages.count_is_lost = false;
    stages.has_joined = true;
    for (const BusinessCard& card : roster.cards) {
      stages.commands.set(card.stage.command % kCommandBits);
    }
  });
  is_within_a_stage = false;
}

void note_stages_differed() {
  update_stages([](Stages& stages) {
    stages.latest.number = 0;
    stages.count_is_lost = true;
  });
}

}  // namespace lc::bootstrap
