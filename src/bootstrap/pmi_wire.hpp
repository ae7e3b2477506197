#pragma once

// The wire form of PMI-1, the process management interface of MPICH and Slurm: a request and its
// reply are each one line of NAME=VALUE words, the first of which is `cmd`.

#include <map>
#include <optional>
#include <string>

#include "base/fd.hpp"

namespace lc::bootstrap {

// The limits that MPICH's own launcher announces. Each counts a terminating zero.
inline constexpr int kPmiNameBytes = 256;
inline constexpr int kPmiKeyBytes = 64;
inline constexpr int kPmiValueBytes = 1024;

class PmiLine {
 public:
  explicit PmiLine(std::string_view text);

  // Empty if absent. `value` runs to the end of the line, because Open MPI's contain spaces.
  std::string operator[](const std::string& name) const;

 private:
  std::map<std::string, std::string> words_;
};

// Never blocks. Each end has one line in flight at most, so there is always room to send.
class PmiSocket {
 public:
  explicit PmiSocket(Fd socket) : socket_(std::move(socket)) {}

  int fd() const { return socket_.get(); }
  // False once a transfer has failed, the other end has hung up, or a line was absurdly long.
  bool is_open() const { return open_; }

  void send(std::string line);
  std::optional<PmiLine> receive();

 private:
  Fd socket_;
  bool open_ = true;
  std::string incoming_;
};

}  // namespace lc::bootstrap
