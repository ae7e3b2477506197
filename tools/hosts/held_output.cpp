#include "hosts/held_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "hosts/channel.hpp"

namespace lc::hosts {

HeldOutput::HeldOutput(Fd pipe, std::string path)
    : pipe_(without_blocking(std::move(pipe))), path_(std::move(path)) {}

std::optional<std::string> HeldOutput::poll_bytes() {
  if (in_flight_bytes_ != 0) return std::nullopt;
  std::string bytes = oldest_bytes();
  in_flight_bytes_ = bytes.size();
  return bytes.empty() ? std::nullopt : std::optional(std::move(bytes));
}

std::string HeldOutput::oldest_bytes() {
  if (confirmed_bytes_ == file_bytes_) {
    if (memory_.empty()) memory_ = read_some(pipe_.get()).value_or("");
    return memory_;
  }
  ::lseek(file_.get(), static_cast<off_t>(confirmed_bytes_), SEEK_SET);
  std::string bytes = read_some(file_.get()).value_or("");
  if (bytes.empty()) throw Error(LC_ERR_RESOURCE, "cannot read the output back from " + path_);
  return bytes;
}

void HeldOutput::handle(const Taken& taken) {
  const uint64_t sent_bytes = std::exchange(in_flight_bytes_, 0);
  forget(taken.has_reader ? sent_bytes : UINT64_MAX);
  if (!taken.has_reader) pipe_ = Fd();
}

void HeldOutput::forget(uint64_t bytes) {
  const uint64_t of_the_file = std::min(bytes, file_bytes_ - confirmed_bytes_);
  confirmed_bytes_ += of_the_file;
  memory_.erase(0, bytes - of_the_file);
  if (!file_ || confirmed_bytes_ < file_bytes_) return;
  file_ = Fd();
  ::unlink(path_.c_str());
  confirmed_bytes_ = file_bytes_ = 0;
}

void HeldOutput::save(bool may_drop) {
  do {
    // A file that has missed something gets no more, so that it has no gap.
    if (has_dropped_ || !move_memory_to_file()) {
      if (!may_drop) return;
      has_dropped_ = true;
    }
    memory_ = read_some(pipe_.get()).value_or("");
  } while (!memory_.empty());
}

bool HeldOutput::move_memory_to_file() {
  if (!memory_.empty() && !file_)
    file_ = Fd(::open(path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0600));
  while (!memory_.empty()) {
    const ssize_t count = ::write(file_.get(), memory_.data(), memory_.size());
    if (count <= 0) return false;
    file_bytes_ += count;
    memory_.erase(0, count);
  }
  return true;
}

// The working folder is where a user can still look once a batch job has given its hosts back.
std::string saved_output_stem(const std::string& working_folder, uint64_t daemon) {
  const bool is_writable = ::access(working_folder.c_str(), W_OK) == 0;
  return fmt::format("{}/latecomer-{:016x}",
                     is_writable ? working_folder : environment_value("TMPDIR").value_or("/tmp"),
                     daemon);
}

}  // namespace lc::hosts
