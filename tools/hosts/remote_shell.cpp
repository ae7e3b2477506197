#include "hosts/remote_shell.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "base/environment.hpp"
#include "bootstrap/identity.hpp"
#include "launch/own_files.hpp"

namespace lc::hosts {
namespace {

std::string replaced(std::string text, std::string_view old, std::string_view with) {
  for (size_t at = 0; (at = text.find(old, at)) != std::string::npos; at += with.size())
    text.replace(at, old.size(), with);
  return text;
}

std::string in_quotes(const std::string& word) { return "'" + replaced(word, "'", "'\\''") + "'"; }

}  // namespace

// Other sessions must not come to depend on ours, and an outage must not end it.
RemoteShell RemoteShell::usual() {
  return {Kind::kUsual,
          "ssh -T -o BatchMode=yes -o ConnectTimeout=5 -o ControlMaster=no -o "
          "ServerAliveInterval=0 {}"};
}

// The options outvote whatever the allocation's variables say about tasks, cores and streams.
// The secret follows in the Site, since srun would send it in the clear.
RemoteShell RemoteShell::slurm() {
  const std::string library = in_quotes(launch::own_file("liblatecomer-srun.so"));
  return {Kind::kSlurm,
          fmt::format(R"(-u LATECOMER_SECRET -u {} LD_PRELOAD="$LD_PRELOAD "{} )",
                      fmt::join(kStepVariables, " -u "), library) +
              "srun --nodelist={} --nodes=1 --ntasks=1 "
              "--ntasks-per-node=1 --whole --overlap --cpu-bind=none --mpi=none --export=ALL "
              "--input=all --output=all --error=all --job-name=latecomer --quiet "
              R"(env -u LD_PRELOAD ${LD_PRELOAD+"LD_PRELOAD=$LD_PRELOAD"})"};
}

RemoteShell RemoteShell::named(std::string command) {
  if (command.find("{}") == std::string::npos) command += " {}";
  return {Kind::kNamed, std::move(command)};
}

std::vector<std::string> RemoteShell::command_for(const std::string& host) const {
  if (kind_ == Kind::kUsual && (host == "localhost" || host == bootstrap::host_name()))
    return {"/bin/sh"};
  const std::string line = "exec env " + replaced(command_, "{}", host) + " sh";
  // As an orphan, srun gets none of the signals that Slurm sends to our descendants. That holds
  // even if a site's wrapper has dropped our library.
  return {"/bin/sh", "-c", is_slurm() ? "exec 9<&0; " + line + " <&9 9<&- &" : line};
}

// The program may need the libraries of a module that the user has loaded.
std::string daemon_script(const char* variable, uint64_t name) {
  // Once only: after a new installation the link says "(deleted)".
  static const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  const auto libraries = environment_value("LD_LIBRARY_PATH");
  return fmt::format("export {}={}; {}exec {} daemon\n", variable, name,
                     libraries ? "export LD_LIBRARY_PATH=" + in_quotes(*libraries) + "; " : "",
                     in_quotes(program));
}

}  // namespace lc::hosts
