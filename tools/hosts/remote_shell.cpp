#include "hosts/remote_shell.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "base/environment.hpp"
#include "bootstrap/identity.hpp"

namespace lc::hosts {
namespace {

std::string replaced(std::string text, std::string_view old, std::string_view with) {
  for (size_t at = 0; (at = text.find(old, at)) != std::string::npos; at += with.size())
    text.replace(at, old.size(), with);
  return text;
}

std::string in_quotes(const std::string& word) { return "'" + replaced(word, "'", "'\\''") + "'"; }

}  // namespace

RemoteShell RemoteShell::usual() {
  return {Kind::kUsual, "ssh -T -o BatchMode=yes -o ConnectTimeout=5 {}"};
}

// The options outvote whatever the allocation's variables say about tasks, cores and streams.
RemoteShell RemoteShell::slurm() {
  return {Kind::kSlurm,
          "env -u SLURM_LABELIO -u SLURM_UNBUFFEREDIO srun --nodelist={} --nodes=1 --ntasks=1 "
          "--ntasks-per-node=1 --whole --overlap --cpu-bind=none --mpi=none --export=ALL "
          "--input=all --output=all --error=all --job-name=latecomer --quiet"};
}

RemoteShell RemoteShell::named(std::string command) {
  if (command.find("{}") == std::string::npos) command += " {}";
  return {Kind::kNamed, std::move(command)};
}

std::vector<std::string> RemoteShell::command_for(const std::string& host) const {
  if (kind_ == Kind::kUsual && (host == "localhost" || host == bootstrap::host_name()))
    return {"/bin/sh"};
  return {"/bin/sh", "-c", "exec env " + replaced(command_, "{}", host) + " sh"};
}

// The program may need the libraries of a module that the user has loaded.
std::string daemon_script() {
  const auto libraries = environment_value("LD_LIBRARY_PATH");
  return fmt::format("{}exec {} daemon\n",
                     libraries ? "export LD_LIBRARY_PATH=" + in_quotes(*libraries) + "; " : "",
                     in_quotes(std::filesystem::read_symlink("/proc/self/exe")));
}

}  // namespace lc::hosts
