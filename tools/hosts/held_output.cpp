#include "hosts/held_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <utility>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/rejoin_host.hpp"
#include "hosts/channel.hpp"

namespace lc::hosts {

// A quota does not show as a lack of room.
constexpr uint64_t kMostBytesOfRunningRanks = 256 * kMiB;

HeldOutput::~HeldOutput() {
  if (file_ && file_bytes_ == 0) ::unlink(path_.c_str());
  flush();
}

std::string HeldOutput::place_in(std::span<const std::string> folders, std::string_view ending) {
  const uint64_t id = bootstrap::random_id();
  for (const std::string& folder : folders)
    next_paths_.push_back(fmt::format("{}/latecomer-{:016x}{}", folder, id, ending));
  return next_paths_.front();
}

void HeldOutput::read_from(Fd pipe) { pipe_ = without_blocking(std::move(pipe)); }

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
  if (file_bytes_ == 0 || confirmed_bytes_ < file_bytes_ || ::ftruncate(file_.get(), 0) != 0)
    return;
  confirmed_bytes_ = file_bytes_ = 0;
}

void HeldOutput::save(std::optional<uint32_t> hosts, bool may_drop) {
  do {
    if (hosts &&
        (file_bytes_ >= kMostBytesOfRunningRanks || (has_its_share(*hosts) && !move_file())))
      return;
    // A file that has missed something gets no more, so that it has no gap.
    if (has_dropped_ || !move_memory_to_file()) {
      if (!may_drop) return;
      has_dropped_ = true;
    }
    memory_ = read_some(pipe_.get()).value_or("");
  } while (!memory_.empty());
}

// Both streams of all hosts then have an eighth of what is free.
bool HeldOutput::has_its_share(uint32_t hosts) const {
  struct statvfs disk {};
  return file_bytes_ > 0 && ::fstatvfs(file_.get(), &disk) == 0 &&
         file_bytes_ >= disk.f_bavail * disk.f_frsize / (uint64_t{16} * hosts);
}

void HeldOutput::flush() {
  if (!std::exchange(is_flushed_, true)) ::fdatasync(file_.get());
}

bool HeldOutput::move_memory_to_file() {
  while (!memory_.empty()) {
    const ssize_t count =
        ::pwrite(file_.get(), memory_.data(), memory_.size(), static_cast<off_t>(file_bytes_));
    if (count <= 0 && !move_file()) return false;
    if (count <= 0) continue;
    file_bytes_ += count;
    memory_.erase(0, count);
    is_flushed_ = false;
  }
  return true;
}

// Whole, so that the output is in one place.
bool HeldOutput::move_file() {
  while (!next_paths_.empty()) {
    const std::string path = std::move(next_paths_.front());
    next_paths_.pop_front();
    Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file) continue;
    off_t copied = 0;
    while (::sendfile(file.get(), file_.get(), &copied, file_bytes_ - copied) > 0) continue;
    if (std::cmp_less(copied, file_bytes_)) {
      ::unlink(path.c_str());
      continue;
    }
    if (file_) ::unlink(path_.c_str());
    file_ = std::move(file);
    path_ = path;
    return true;
  }
  return false;
}

// The working folder is where a user can still look once a batch job has given its hosts back.
std::vector<std::string> folders_for_output(const std::string& working_folder) {
  const std::string local = environment_value("TMPDIR").value_or("/tmp");
  if (::access(working_folder.c_str(), W_OK) != 0 || working_folder == local) return {local};
  return {working_folder, local};
}

}  // namespace lc::hosts
