#pragma once

#include "hosts/channel.hpp"
#include "hosts/remote_shell.hpp"
#include "launch/output_relay.hpp"

namespace lc::hosts {

// The head's end of one host: the remote shell's process, and the streams that go through it.
class RemoteHost {
 public:
  // Starts the remote shell. What that says itself goes to our standard error, after the name.
  RemoteHost(const std::string& name, const RemoteShell& shell, launch::OutputRelay& relay,
             rlimit open_files);
  RemoteHost(const RemoteHost&) = delete;
  ~RemoteHost();

  // Call `receive` until it returns nothing whenever one of these has changed.
  std::vector<int> fds();
  // Also writes what could not be written before. It deals with output itself.
  std::optional<Message> receive();
  void send(const Message& message) { channel_.send(message); }
  bool is_open() const { return channel_.is_open(); }
  // Whether all output that has come has been passed on.
  bool is_drained() const;

  // Ends the daemon's input, and so the daemon.
  void hang_up() { channel_.out() = Outlet(); }
  // For one that cannot be reached, and would not notice that.
  void terminate() const;
  // Waits for the remote shell to end, and kills it at the deadline.
  void await_end(Time deadline);

 private:
  Channel channel_{Fd(), Fd()};
  Outlet noise_;
  std::array<Sink, 2> outputs_;
  pid_t pid_ = 0;
};

}  // namespace lc::hosts
