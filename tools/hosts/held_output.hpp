#pragma once

// A launcher's standard output or error, from its pipe until the head has confirmed it.
//
// Usually that is one Data in memory, and the rest waits in the pipe. But a host that is cut off
// may be given up, or killed, before the head hears from it again. So its daemon *saves* the
// stream: all that is not confirmed moves to a file. A head that does come back is served from that
// file, which is deleted once all of it has been confirmed.

#include "base/fd.hpp"
#include "hosts/messages.hpp"

namespace lc::hosts {

class HeldOutput {
 public:
  HeldOutput() = default;
  // The file is made only if there is something to save.
  HeldOutput(Fd pipe, std::string path);

  // The bytes of the next Data, if there are any and the last has been confirmed.
  std::optional<std::string> poll_bytes();
  void handle(const Taken& taken);
  // Whether the head has taken all that there is so far, by the last `poll_bytes`.
  bool is_confirmed() const { return in_flight_bytes_ == 0; }

  // Empties the pipe into the file. What that cannot take waits, unless it `may_drop` it.
  void save(bool may_drop);

 private:
  std::string oldest_bytes();
  bool move_memory_to_file();
  void forget(uint64_t bytes);

  // What is not confirmed is in these three, the oldest first.
  Fd file_;
  std::string memory_;
  Fd pipe_;

  std::string path_;
  uint64_t file_bytes_ = 0;
  uint64_t confirmed_bytes_ = 0;  // Of the file.
  uint64_t in_flight_bytes_ = 0;
  bool has_dropped_ = false;
};

// Where the daemon of this name saves the streams: this, with a stream's ending below.
std::string saved_output_stem(const std::string& working_folder, uint64_t daemon);
inline constexpr const char* kStdoutEnding = ".stdout";
inline constexpr const char* kStderrEnding = ".stderr";

}  // namespace lc::hosts
