#include "bootstrap/stage.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "base/environment.hpp"
#include "base/loaded_object.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/variables.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

constexpr uint64_t kNameless = 0;
constexpr const char* kOneUnnamedProgram =
    "a script may start only one MPI or PyTorch program without naming its stage, and no other "
    "before it that loads Latecomer and fails or leaves by _exit. Give each a name of its own, as "
    "in "
    "`LATECOMER_STAGE=1 ./first; LATECOMER_STAGE=2 ./second`";

constexpr off_t kFilesByte = 0;
constexpr off_t kProgramsByte = 1;
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_SEAL;  // They tell it from a file of the user's.
// Set while the PyTorch back end makes the world in which its ranks agree on a store.
constexpr const char* kPyTorchVariable = "LATECOMER_INTERNAL_FOR_PYTORCH";

struct Sighting {
  uint64_t command = 0;
  int32_t pid = 0;
  uint32_t has_ended = 0;  // At the launcher's latest look.
};
// The latest commands first, each with the first process that was seen to run it.
using Sightings = std::array<Sighting, 64>;

// The file is a Header and then a list of Uses. It begins empty, which stands for zeros.
struct Header {
  Sightings sightings{};  // The launcher writes only these three fields.
  ino_t pid_space = 0;    // Its own, outside of which its numbers of processes mean nothing.
  bool has_ended = false;
  bool has_joined = false;
  bool has_a_program =
      false;  // The latest to load the library while no other ran. It locks kProgramsByte.
  bool program_has_gone_unnamed = false;
  bool program_has_succeeded = false;
  bool has_had_a_program =
      false;             // One has ended that began an unnamed stage, or may have meant to.
  struct stat input {};  // The latest program's.
  bool has_made_a_world = false;
  bool has_met_a_loss = false;
};

// What a rank has done under one name.
struct Use {
  uint64_t name = 0;
  uint64_t process = 0;  // The latest. Zero ends the list.
  uint64_t worlds = 0;
};

// What ends beside a process that has met the others, as its workers may, has not run before it.
std::atomic<bool> has_met_the_others = false;

// As of the latest stage.
std::atomic<int> latest_stages_fd = -1;

bool is_a_stages_file(int fd) {
  return (::fcntl(fd, F_GET_SEALS) & (kSeals | F_SEAL_GROW)) == kSeals;
}

int checked_stages_fd() {
  launcher_socket(kLauncherFdVariable);  // It may be of another version.
  return stages_fd();
}

bool has_ended(pid_t pid) { return pid != 0 && ::kill(pid, 0) != 0 && errno == ESRCH; }

ino_t own_pid_space() {
  struct stat space {};
  ::stat("/proc/self/ns/pid", &space);
  return space.st_ino;
}

// Holds the file's lock, since a script may run programs side by side.
class StagesFile {
 public:
  StagesFile() {
    if (!set_lock(kFilesByte, F_WRLCK)) throw_errno(LC_ERR_RESOURCE, "lock the rank's stages");
  }
  StagesFile(const StagesFile&) = delete;
  ~StagesFile() { set_lock(kFilesByte, F_UNLCK); }

  template <typename T>
  void write(off_t offset, const T& value) const {
    if (::pwrite(fd_, &value, sizeof value, offset) != sizeof value) {
      throw_errno(LC_ERR_RESOURCE, "note the stage");
    }
  }

  // Takes note of the latest program's end. A tool that has succeeded leaves no trace.
  Header settled_header() const {
    Header header;
    if (::pread(fd_, &header, sizeof header, 0) < 0) throw_errno(LC_ERR_RESOURCE, "read the stage");
    if (!header.has_a_program || programs_lock().l_type != F_UNLCK) return header;
    header.has_had_a_program |= header.program_has_gone_unnamed || !header.program_has_succeeded;
    write(offsetof(Header, has_had_a_program), header.has_had_a_program);
    header.has_a_program = false;
    write(offsetof(Header, has_a_program), false);
    return header;
  }

  // Not while another runs: a program may have workers, and kill them.
  void note_program() const {
    if (settled_header().has_a_program || !set_lock(kProgramsByte, F_WRLCK)) return;
    write(offsetof(Header, program_has_succeeded), false);
    write(offsetof(Header, has_a_program), true);
  }

  bool is_the_program() const { return programs_lock().l_pid == ::getpid(); }

  // The name's Use and its offset. If it has none, a blank one at the end of the list.
  std::pair<Use, off_t> find(uint64_t name) const {
    for (off_t offset = sizeof(Header);; offset += sizeof(Use)) {
      Use use;
      if (::pread(fd_, &use, sizeof use, offset) < 0)
        throw_errno(LC_ERR_RESOURCE, "read the stage");
      if (use.process == 0 || use.name == name) return {use, offset};
    }
  }

 private:
  bool set_lock(off_t byte, int16_t type) const {
    const struct flock lock = {.l_type = type, .l_start = byte, .l_len = 1};
    return TEMP_FAILURE_RETRY(::fcntl(fd_, F_SETLKW, &lock)) == 0;
  }

  // Unlike F_GETLK, this shows a process its own lock too.
  struct flock programs_lock() const {
    struct flock lock = {.l_type = F_WRLCK, .l_start = kProgramsByte, .l_len = 1};
    ::fcntl(fd_, F_OFD_GETLK, &lock);
    return lock;
  }

  const int fd_ = checked_stages_fd();
};

// Never zero. Two texts have the same one with a chance of 2^-63.
uint64_t digest(std::string_view purpose, std::string_view text) {
  const net::Mac hash = net::compute_mac({}, purpose, {std::as_bytes(std::span(text))});
  return WireReader(hash).get<uint64_t>() | 1;
}

// By the name that the process has in /proc.
std::optional<std::string> command_of(const std::string& process) {
  const Fd file(::open(fmt::format("/proc/{}/cmdline", process).c_str(), O_RDONLY | O_CLOEXEC));
  std::string command;
  std::array<char, 512> chunk{};
  ssize_t bytes = -1;
  while (file && (bytes = ::read(file.get(), chunk.data(), chunk.size())) > 0) {
    command.append(chunk.data(), bytes);
  }
  return bytes < 0 ? std::nullopt : std::optional(command);
}

std::string own_command() {
  std::optional<std::string> command = command_of("thread-self");
  if (!command) throw_errno(LC_ERR_RESOURCE, "read this process's command");
  return std::move(*command);
}

bool has_started_mpi(void* library) {
  const auto ask = reinterpret_cast<int (*)(int*)>(::dlsym(library, "PMPI_Initialized"));
  int has = 0;
  return ask != nullptr && ask(&has) == 0 && has != 0;
}

// Python loads it out of the reach of RTLD_DEFAULT.
bool is_a_started_mpi(const std::string& path) {
  const std::unique_ptr<void, int (*)(void*)> library(
      ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD), ::dlclose);
  return library && has_started_mpi(library.get());
}

bool calls_mpi_init(const LoadedObject& program) {
  return std::ranges::any_of(program.references(), [&](const LoadedObject::Reference& reference) {
    const std::string_view name = program.name_of(reference.symbol);
    return name == "MPI_Init" || name == "MPI_Init_thread" || name.starts_with("mpi_init_");
  });
}

// Not one into which a library has merely brought MPI. Under --max-restarts it cannot be started.
bool is_an_mpi_program() {
  const std::vector<std::string> mpis = LoadedObject::paths_of(
      [](const LoadedObject& object) { return std::strstr(object.path(), "libmpi") != nullptr; });
  return has_started_mpi(RTLD_DEFAULT) || std::ranges::any_of(mpis, is_a_started_mpi) ||
         (!is_restartable() && calls_mpi_init(LoadedObject::all().front()));
}

// A rank's programs may have been started without the file, and only some of them need it.
template <typename Body>
void if_the_file_is_there(Body body) {
  try {
    if (environment_value(kStagesFdVariable)) body(StagesFile());
  } catch (const std::exception&) {
    return;
  }
}

void note_exit(int code, void* /*unused*/) {
  if (code != 0) return;
  if_the_file_is_there([](const StagesFile& file) {
    if (file.is_the_program()) file.write(offsetof(Header, program_has_succeeded), true);
  });
}

// Not for the shell and its tools under the shim, nor for a forked worker, which leaves by _exit.
[[gnu::constructor]] void note_loading() {
  const int programs_errno = errno;
  if_the_file_is_there([](const StagesFile& file) {
    const bool is_preloaded =
        environment_value("LD_PRELOAD").value_or("").find("liblatecomer") != std::string::npos;
    if ((is_preloaded && !calls_mpi_init(LoadedObject::all().front())) || is_a_mere_fork("self"))
      return;
    file.note_program();
    ::on_exit(note_exit, nullptr);
  });
  errno = programs_errno;
}

Stage name_stage(const lc_config& config, const Settings& settings) {
  if (!settings.stage.empty()) return {digest("stage", settings.stage)};
  if (config.allgather == nullptr && !environment_value(kPyTorchVariable) && !is_an_mpi_program())
    return {digest("command", own_command())};
  Stage stage{kNameless};
  if_the_file_is_there(
      [&](const StagesFile&) { stage.command = digest("sighting", own_command()); });
  return stage;
}

// Never zero. A pid comes again, as in each new container, and a forked child has the random part.
uint64_t own_process() {
  static const auto kRandom = WireReader(net::random_nonce()).get<uint64_t>();
  return (kRandom + ::getpid()) << 1 | 1;
}

// Or it could outlive its launcher, and take the death of its rank for the end of its input.
void claim_fuse() {
  const int fuse = parse_number<int>(environment_value(kFuseFdVariable).value_or("")).value_or(-1);
  if (::fcntl(fuse, F_GETSIG) == SIGKILL) ::fcntl(fuse, F_SETOWN, ::getpid());
}

// Nothing can mix in a job of one rank.
bool is_alone() { return environment_value("WORLD_SIZE") == "1"; }

[[noreturn]] void refuse_second_use(uint64_t name, const Settings& settings) {
  if (name == kNameless) throw Error(LC_ERR_STARTUP, kOneUnnamedProgram);
  const std::string what = settings.stage.empty()
                               ? "the same program and arguments"
                               : fmt::format("LATECOMER_STAGE={} too", settings.stage);
  throw Error(LC_ERR_STARTUP,
              fmt::format("an earlier process of this rank had {}, so other ranks could take one "
                          "for the other. Give each stage of the script a name of its own, as in "
                          "`LATECOMER_STAGE=1 ./program; LATECOMER_STAGE=2 ./program`",
                          what));
}

// The process shows itself before it looks, and the launcher does the reverse. So a program that
// outlives its rank is either killed or refused.
void require_living_rank() {
  static std::atomic<bool> is_marked = false;
  if (!is_marked && ::memfd_create(kProgramMark, MFD_CLOEXEC) < 0) {
    throw_errno(LC_ERR_RESOURCE, "create a file in memory");
  }
  is_marked = true;
  if (Header header;
      ::pread(checked_stages_fd(), &header, sizeof header, 0) > 0 && header.has_ended) {
    throw Error(LC_ERR_STARTUP, "this program's rank has ended, and the launcher starts it anew");
  }
}

Header header_of(const Fd& file) {
  Header header;
  std::ignore = ::pread(file.get(), &header, sizeof header, 0);
  return header;
}

}  // namespace

int stages_fd() {
  return stages_fd(static_cast<int>(number_variable(kStagesFdVariable, 0, INT_MAX)));
}

bool has_stages_file() {
  return is_a_stages_file(
      parse_number<int>(environment_value(kStagesFdVariable).value_or("")).value_or(-1));
}

int stages_fd(int fd) {
  if (is_a_stages_file(fd)) return fd;
  throw Error(LC_ERR_STARTUP,
              fmt::format("the launcher's file ({}={}) is gone: a program that was run in between "
                          "must leave inherited descriptors open",
                          kStagesFdVariable, fd));
}

Fd create_stages_file() {
  Fd file(::memfd_create("launcher-stages", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    throw_errno(LC_ERR_RESOURCE, "create a file in memory");
  }
  const ino_t space = own_pid_space();
  std::ignore = ::pwrite(file.get(), &space, sizeof space, offsetof(Header, pid_space));
  return file;
}

bool has_joined_a_stage(const Fd& file) {
  Header header;
  return ::pread(file.get(), &header, sizeof header, 0) < 0 || header.has_joined;
}

bool has_made_a_world(const Fd& file) { return header_of(file).has_made_a_world; }

bool has_met_a_loss(const Fd& file) { return header_of(file).has_met_a_loss; }

struct stat input_of_latest_stage(const Fd& file) { return header_of(file).input; }

// The kernel's flags are the seventh field after the name.
bool is_a_mere_fork(const std::string& process) {
  constexpr unsigned kForkedWithoutExec = 0x40;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int field = 0; field < 7; ++field) fields >> line;
  return (parse_number<unsigned>(line).value_or(0) & kForkedWithoutExec) != 0;
}

void note_sightings(const Fd& file, std::span<const pid_t> processes) {
  Sightings all = header_of(file).sightings;
  for (const pid_t pid : processes) {
    const std::string process = std::to_string(pid);
    const std::string command = is_a_mere_fork(process) ? "" : command_of(process).value_or("");
    if (command.empty()) continue;
    const Sighting latest{digest("sighting", command), pid};
    auto* replaced = std::find_if(all.begin(), all.end() - 1, [&](const Sighting& each) {
      return each.command == latest.command || each.pid == pid;
    });
    if (replaced->command != latest.command) *replaced = latest;
    std::rotate(all.begin(), replaced, replaced + 1);
  }
  for (Sighting& each : all) each.has_ended = each.has_ended != 0 || has_ended(each.pid);
  std::ignore = ::pwrite(file.get(), &all, sizeof all, 0);
}

void end_stages(const Fd& file) {
  const bool has_ended = true;
  std::ignore = ::pwrite(file.get(), &has_ended, sizeof has_ended, offsetof(Header, has_ended));
}

Stage begin_stage(const lc_config& config, const Settings& settings) {
  Stage stage = name_stage(config, settings);
  if_the_file_is_there([&](const StagesFile& file) {
    latest_stages_fd = stages_fd();
    file.note_program();
    if (stage.name == kNameless && file.is_the_program())
      file.write(offsetof(Header, program_has_gone_unnamed), true);
  });
  claim_fuse();
  if (config.allgather != nullptr || !environment_value(kLauncherFdVariable)) return stage;
  if (is_restartable()) require_living_rank();
  const StagesFile file;
  const auto [use, offset] = file.find(stage.name);
  if (use.process != 0 && use.process != own_process() && !is_alone())
    refuse_second_use(stage.name, settings);
  file.write(offset, Use{stage.name, own_process(), use.worlds});
  struct stat input {};
  ::fstat(STDIN_FILENO, &input);
  file.write(offsetof(Header, input), input);
  stage.number = static_cast<uint16_t>(use.worlds);
  return stage;
}

bool has_had_a_program(std::span<const uint64_t> commands) {
  if (has_met_the_others || is_alone()) return false;
  bool has = false;
  if_the_file_is_there([&](const StagesFile& file) {
    const Header header = file.settled_header();
    const auto was_a_program = [&](const Sighting& each) {
      return std::ranges::count(commands, each.command) > 0 &&
             (each.has_ended != 0 || (header.pid_space == own_pid_space() && has_ended(each.pid)));
    };
    has = header.has_had_a_program || std::ranges::any_of(header.sightings, was_a_program);
  });
  return has;
}

Stage common_stage(const Roster& roster) {
  const Stage own = roster.cards[roster.self].stage;
  std::vector<JobRank> elsewhere;
  std::vector<JobRank> ahead;
  bool names_differ = false;
  for (JobRank rank = 0; rank < roster.cards.size(); ++rank) {
    if (roster.cards[rank].stage != own) elsewhere.push_back(rank);
    if (roster.cards[rank].stage.is_ahead) ahead.push_back(rank);
    names_differ |= roster.cards[rank].stage.name != own.name;
  }
  if (elsewhere.empty() && ahead.empty()) return own;
  if (elsewhere.empty()) {
    const std::string text = fmt::format("another program has run before this one on {}: {}",
                                         name_all("rank", ahead), kOneUnnamedProgram);
    throw RanksMissing(text, std::move(ahead));
  }
  const char* reason =
      names_differ ? "their programs, arguments or LATECOMER_STAGE differ. If they are meant to "
                     "meet, give all of them one name, as in `LATECOMER_STAGE=md ./program`"
                   : "they have not called lc_init equally often since they were last started. Let "
                     "all ranks exit and be restarted, or set another LATECOMER_STAGE for each "
                     "lc_init and have a restarted rank skip to that of the others";
  const std::string text =
      fmt::format("this rank is at another stage of its script or program than {}: {}",
                  name_all("rank", elsewhere), reason);
  throw RanksMissing(text, std::move(elsewhere));
}

void note_world_made() {
  has_met_the_others = true;
  if_the_file_is_there(
      [](const StagesFile& file) { file.write(offsetof(Header, has_made_a_world), true); });
}

// Without the lock, whose holder may be the process that is stopped.
void note_loss(bool is_lost) noexcept {
  if (const int fd = latest_stages_fd; is_a_stages_file(fd))
    std::ignore = ::pwrite(fd, &is_lost, sizeof is_lost, offsetof(Header, has_met_a_loss));
}

void note_stage_joined(Stage stage) {
  const StagesFile file;
  // It never comes back to zero, where a restarted rank is.
  const uint32_t worlds = stage.number % UINT16_MAX + 1;
  file.write(file.find(stage.name).second, Use{stage.name, own_process(), worlds});
  file.write(offsetof(Header, has_joined), true);
}

}  // namespace lc::bootstrap
