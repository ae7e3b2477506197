#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/fd.hpp"

namespace lc::testing {

// A line of sh that runs in the background, in a process group that is killed with this object.
// Begin it with `exec` to make `pid` that of its program.
class Command {
 public:
  explicit Command(const std::string& line);
  Command(const Command&) = delete;
  ~Command();

  pid_t pid() const { return pid_; }
  // The exit code, as a shell reports it; -1 if it is still running after two minutes.
  int wait();

  // What it has written so far.
  std::string out() const;
  std::string err() const;
  std::vector<std::string> lines() const;  // Of `out`.

 private:
  Fd out_;
  Fd err_;
  pid_t pid_;
};

// Polls for up to two minutes.
bool eventually(const std::function<bool()>& condition);

// Holds a loopback TCP port against the kernel's own choices, and so against other tests, while
// letting whoever asks for it by number (with SO_REUSEADDR) listen there.
class ReservedPort {
 public:
  ReservedPort();
  uint16_t number() const;

 private:
  Fd socket_;
};

}  // namespace lc::testing
