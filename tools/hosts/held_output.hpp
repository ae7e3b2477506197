#pragma once

// A launcher's standard output or error, from its pipe until the head has confirmed it.
//
// Usually that is one Data in memory, and the rest waits in the pipe. But a host that is cut off
// may be given up, or killed, before the head hears from it again. So its daemon *saves* the
// stream: all that is not confirmed moves to a file. A head that does come back is served from that
// file, which is emptied once all of it has been confirmed.
//
// The file's name is random, and no other user learns it before the file exists. From then on it
// stays, so that nobody can take its place. It is deleted at the end if it is empty.

#include <deque>
#include <span>

#include "base/fd.hpp"
#include "hosts/messages.hpp"

namespace lc::hosts {

class HeldOutput {
 public:
  HeldOutput() = default;
  HeldOutput(const HeldOutput&) = delete;
  ~HeldOutput();

  // Returns the first path. The file is made only if there is something to save, and moves on to
  // the next of the `folders` if it cannot be written.
  std::string place_in(std::span<const std::string> folders, std::string_view ending);
  // All of an earlier one must have been confirmed.
  void read_from(Fd pipe);

  // The bytes of the next Data, if there are any and the last has been confirmed.
  std::optional<std::string> poll_bytes();
  void handle(const Taken& taken);
  // Whether the head has taken all that there is so far, by the last `poll_bytes`.
  bool is_confirmed() const { return in_flight_bytes_ == 0; }

  // Empties the pipe into the file. What that cannot take waits, unless it `may_drop` it. While
  // ranks work on, their own files need the disk more. So if a number of `hosts` is given, it takes
  // only its share of the room.
  void save(std::optional<uint32_t> hosts, bool may_drop);
  // So that the file outlasts the host's power, and other machines can read it.
  void flush();

 private:
  std::string oldest_bytes();
  bool move_memory_to_file();
  bool move_file();
  bool has_its_share(uint32_t hosts) const;
  void forget(uint64_t bytes);

  // What is not confirmed is in these three, the oldest first.
  Fd file_;
  std::string memory_;
  Fd pipe_;

  std::string path_;                    // Of the file.
  std::deque<std::string> next_paths_;  // Those that it has not had.
  uint64_t file_bytes_ = 0;
  uint64_t confirmed_bytes_ = 0;  // Of the file.
  uint64_t in_flight_bytes_ = 0;
  bool is_flushed_ = true;
  bool has_dropped_ = false;
};

// The best first.
std::vector<std::string> folders_for_output(const std::string& working_folder);

}  // namespace lc::hosts
