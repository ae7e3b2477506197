#pragma once

// How the head starts a daemon.
//
// Some remote shells hand their words to a login shell, as ssh does, and others run them as they
// are, as srun does. No quoting suits both, so the remote command is always the one word `sh`. It
// reads from its input a line that makes it the daemon. All else follows in messages, and so shows
// in no command line.

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace lc::hosts {

class RemoteShell {
 public:
  // ssh, but nothing for a host that is this machine by name.
  static RemoteShell usual();
  // A step of the allocation for each host, so that the loss of one ends no other.
  static RemoteShell slurm();
  // A shell's command, with {} for the host. Without that, the host is appended.
  static RemoteShell named(std::string command);

  std::vector<std::string> command_for(const std::string& host) const;
  // Then the daemon ends with the shell.
  bool is_slurm() const { return kind_ == Kind::kSlurm; }

 private:
  enum class Kind { kUsual, kSlurm, kNamed };

  RemoteShell(Kind kind, std::string command) : kind_(kind), command_(std::move(command)) {}

  Kind kind_;
  std::string command_;
};

// What an allocation says about one task or about all hosts, and srun would apply to our step,
// which is all of one host, and what clashes with our options. They are kept from srun, and given
// to the ranks.
inline constexpr std::array kStepVariables = {
    "SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK",  "SLURM_TRES_PER_TASK",  "SLURM_CPUS_PER_GPU",
    "SLURM_GPUS",          "SLURM_GPUS_PER_TASK", "SLURM_NTASKS_PER_GPU", "SLURM_GPU_BIND",
    "SLURM_TRES_BIND",     "SLURM_EXACT",         "SLURM_EXCLUSIVE",      "SLURM_LABELIO",
    "SLURM_UNBUFFEREDIO",  "SLURM_DEBUG"};

// That line. It runs this program by the path that it has here, with `name` in `variable`.
std::string daemon_script(const char* variable, uint64_t name);

}  // namespace lc::hosts
