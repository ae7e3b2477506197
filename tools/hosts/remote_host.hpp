#pragma once

#include "base/clock.hpp"
#include "bootstrap/change_watcher.hpp"
#include "hosts/channel.hpp"
#include "hosts/remote_shell.hpp"
#include "hosts/shell_process.hpp"
#include "launch/output_relay.hpp"

namespace lc::hosts {

// The head's end of one host: its remote shells, one at a time, and the streams that go through
// them.
class RemoteHost {
 public:
  // Starts the remote shell. What that says itself goes to our standard error, after the name.
  RemoteHost(std::string name, const RemoteShell& shell, launch::OutputRelay& relay,
             rlimit open_files);

  // The daemon's name, which is random.
  uint64_t daemon() const { return daemon_; }
  // Call `receive` until it returns nothing whenever this is readable.
  int fd() const { return watcher_.fd(); }
  // Also writes what could not be written before. It deals with output itself.
  std::optional<Message> receive();
  void send(const Message& message);
  // Starts another remote shell, if that is due.
  void handle_timers(Time now);
  bool is_connected() const { return channel_.is_open() && has_spoken_; }
  // No message will come any more.
  bool is_over() const { return !channel_.is_open() && monotonic_now() >= redials_until_; }

  // Whether all output that has come has been passed on.
  bool is_drained() const;
  // Lets unfinished lines out. Later output is dropped.
  void close_outputs() { outputs_ = {}; }
  // After a Goodbye. A shell that is still connected at the deadline is killed, unless that would
  // kill a daemon that has yet to hear that it is lost.
  void await_end(Time deadline);

 private:
  void dial();
  void note_heard();
  void leave_step_to_end();

  std::string name_;
  const RemoteShell& shell_;
  rlimit open_files_;
  uint64_t daemon_ = 0;
  Outlet noise_;
  std::array<Sink, 2> outputs_;
  Fd shells_errors_;
  bootstrap::ChangeWatcher watcher_;
  Channel channel_;
  std::optional<ShellProcess> process_;
  Time dialled_at_{0};
  Duration patience_ = std::chrono::seconds(5);  // With a shell through which no daemon has spoken.
  bool has_spoken_ = false;                      // Through the latest.
  bool is_poked_ = false;
  bool has_said_goodbye_ = false;  // Either side.
  bool is_lost_ = false;           // By our Goodbye.
  std::string slurm_step_;
  std::optional<Time> heard_at_;
  Time redials_until_{0};
};

}  // namespace lc::hosts
