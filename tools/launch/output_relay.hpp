#pragma once

#include <future>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "launch/child_process.hpp"

namespace lc::launch {

// Copies what ranks write to our standard output and error, whole lines at a time, so that lines
// never mix. What ends in a carriage return is passed on too, for progress bars. If another's text
// comes next, a line feed is put between them, and stands for the one that may follow. It has a
// thread of its own: a reader that stalls must stall the ranks' writes, but not the launcher's
// other duties.
class OutputRelay {
 public:
  // Waits, however long it takes, until all that has been written has been passed on.
  ~OutputRelay() { stop_.theirs = Fd(); }

  // Returns the end to write to. `stream` is ours, and `label` goes before each line.
  Fd open(int stream, std::string label);
  // Nothing can be opened afterwards.
  void start();
  // What is written to `end` from now on begins a new line. All ends must still be open. It does
  // not wait for our reader, and ignores an `end` that is not from `open`.
  void end_line(const Fd& end);
  // Passes on what has been written so far, and stops. False if that is not done in time.
  bool finish_within(Duration time_limit);
  // The same, however long it takes. False if something could not be written, which has been said.
  bool finish();

 private:
  struct Source {
    Fd pipe;
    int their_end;
    int stream;
    std::string label;
    std::string held;              // The start of a line.
    bool is_after_return = false;  // The last that was passed on.
    uint64_t read_bytes = 0;
    std::set<uint64_t> line_ends_at;  // In bytes from the pipe's start.
  };

  void run();
  bool read_more(Source& source);
  void relay(Source& source);
  void emit(Source& source, size_t bytes);
  Source*& mid_line(int stream) { return mid_line_[is_one_file_ ? STDOUT_FILENO : stream]; }
  void note_failure(int stream);

  std::vector<Source> sources_;
  std::array<Source*, 3> mid_line_{};  // By stream: whose unfinished line it ends with.
  bool is_one_file_ = false;           // Both streams lead to it.
  std::mutex mutex_;                   // For reading a pipe, and for the positions in it.
  bool failed_ = false;
  Ends stop_ = open_pipe();
  std::future<void> thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::launch
