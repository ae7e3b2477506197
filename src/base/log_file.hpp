#pragma once

#include <atomic>
#include <cstdio>
#include <string>

#include "base/fd.hpp"

namespace lc {

// How a launcher learns that a file of one of its ranks was cut short. It is for the launcher to
// fail: a rank that did would be restarted, or take the job with it.
class LogLosses {
 public:
  static constexpr const char* kVariable = "LATECOMER_INTERNAL_LOG_LOSSES";

  LogLosses();
  std::string address() const;  // The variable's value.
  bool any() const;

 private:
  Fd file_;  // Empty until a rank writes to it.
};

// A buffered file that a forked child does not flush into when it exits. Thread-safe.
class LogFile {
 public:
  enum class Need { kRequired, kOptional };

  // Replaces whatever has that name, and never writes through a link. If it is required, this
  // throws unless `head` can be written.
  LogFile(std::string path, std::string_view head, Need need = Need::kRequired);
  LogFile(const LogFile&) = delete;
  ~LogFile();

  // The first failure is reported on standard error and to our launcher, and ends the file: one
  // with a hole in it would pass for whole. The program, whose results are not at stake, goes on.
  void write(std::string_view text);
  void flush();

 private:
  void fail();

  std::string path_;
  Fd losses_;  // The launcher's, if there is one within reach.
  int fd_ = -1;
  std::FILE* file_ = nullptr;
  std::atomic<bool> failed_ = false;
};

}  // namespace lc
