#pragma once

#include <atomic>
#include <cstdio>
#include <string>

namespace lc {

// A buffered file that a forked child does not flush into when it exits. Thread-safe.
class LogFile {
 public:
  // Replaces whatever has that name, and never writes through a link. Throws unless `head` can be
  // written.
  LogFile(std::string path, std::string_view head);
  LogFile(const LogFile&) = delete;
  ~LogFile();

  // The first failure is reported on standard error, and ends the file: one with a hole in it would
  // pass for whole. The program, whose results are not at stake, goes on.
  void write(std::string_view text);
  void flush();

 private:
  void fail();

  std::string path_;
  int fd_ = -1;
  std::FILE* file_ = nullptr;
  std::atomic<bool> failed_ = false;
};

}  // namespace lc
