#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/fd.hpp"
#include "base/spool.hpp"

namespace lc {

// How a launcher learns that a file of one of its ranks was cut short. It is for the launcher to
// fail: a rank that did would be restarted, or take the job with it.
class LogLosses {
 public:
  static constexpr const char* kVariable = "LATECOMER_INTERNAL_LOG_LOSSES";

  LogLosses();
  std::string address() const;  // The variable's value.
  int ranks_fd() const { return file_.get(); }
  bool any() const;
  // In a rank: whether a file has been cut short since the last call, and no launcher knows of it.
  static bool take_untold();
  static bool any_unknown_to_launcher();  // Likewise, but ever, in this very process.

 private:
  Fd file_;  // Empty until a rank writes to it.
};

// The folder that the user named, which may be a link, and one of ours within it, which may not.
struct LogFolder {
  std::string named;
  std::string ours{};

  std::string path_of(std::string_view file) const;
};

// Makes the folder if need be. Its last part may be a link only if the path ends in a slash.
Fd open_log_folder(const std::string& path);

// A file that is written through a Spool, so that a stalled disk holds up no call. Thread-safe.
class LogFile {
 public:
  enum class Need { kRequired, kOptional };

  // Makes the folder, replaces whatever has that name, and never writes through a link. If it is
  // required, this waits for the disk, and throws unless `head` can be written. Only a file
  // that is whole gets `end_mark`, when it is closed or the process exits.
  LogFile(const LogFolder& folder, std::string name, std::string_view head,
          Need need = Need::kRequired, std::string end_mark = "");
  LogFile(const LogFile&) = delete;
  ~LogFile();

  // The first failure is reported on standard error and to our launcher, and ends the file: one
  // with a hole in it would pass for whole. The program, whose results are not at stake, goes on.
  void write(std::string_view text);
  void flush(Spool::Wait wait = Spool::Wait::kBriefly) { spool_->flush(wait); }
  // The destructor will then leave it to `exit` to wait for the disk.
  void hurry(bool on) { closing_wait_ = on ? Spool::Wait::kBriefly : Spool::Wait::kToTheEnd; }

 private:
  class Loss;
  class Output;

  std::shared_ptr<Loss> loss_;
  Spool* spool_;
  std::atomic<Spool::Wait> closing_wait_ = Spool::Wait::kToTheEnd;
  std::mutex mutex_;
  bool overflowed_ = false;
};

}  // namespace lc
