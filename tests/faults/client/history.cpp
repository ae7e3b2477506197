#include "faults/client/history.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <atomic>
#include <chrono>
#include <climits>
#include <filesystem>
#include <system_error>

namespace lc::faults {
namespace {

[[noreturn]] void throw_errno(const std::string& what) {
  throw std::system_error(errno, std::generic_category(), what);
}

Fd create_file(const std::string& path, int flags) {
  Fd file(open(path.c_str(), flags | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file) throw_errno(path);
  return file;
}

std::string host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  gethostname(name, HOST_NAME_MAX);
  return name;
}

bool steady = false;

}  // namespace

void use_steady_clock() { steady = true; }

int64_t history_clock_ns() {
  if (steady)
    return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

History::History(const std::string& folder, uint32_t rejoins)
    : path_stem_(fmt::format("{}/{}-{}", folder, host_name(), getpid())) {
  if (rejoins > 0) path_stem_ += fmt::format("-{}", rejoins);
  std::filesystem::create_directories(folder);
  events_ = create_file(path_stem_ + ".events", O_WRONLY | O_APPEND);
}

void History::log(const char* event, nlohmann::json fields) const {
  fields["event"] = event;
  fields["ns"] = history_clock_ns();
  const std::string line = fields.dump() + "\n";
  if (write(events_.get(), line.data(), line.size()) != std::ssize(line)) throw_errno(path_stem_);
}

CallRing::CallRing(const History& history, const std::string& communicator, size_t capacity) {
  const std::string path = fmt::format("{}.{}.calls", history.path_stem(), communicator);
  const size_t bytes = capacity * sizeof(Record);
  const Fd file = create_file(path, O_RDWR);
  if (ftruncate(file.get(), bytes) != 0) throw_errno(path);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) throw_errno(path);
  records_ = {static_cast<Record*>(memory), capacity};
}

CallRing::~CallRing() { munmap(records_.data(), records_.size_bytes()); }

void CallRing::set_stage(Record& record, Stage stage) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  record.stage = stage;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

uint32_t CallRing::start(bool vote, bool is_free) {
  Record& entry = record(++latest_number_);
  set_stage(entry, Stage::kEmpty);
  entry.number = latest_number_;
  entry.vote = vote;
  entry.is_free = is_free;
  entry.ready_digest = 0;
  entry.started_ns = history_clock_ns();
  set_stage(entry, Stage::kStarted);
  return latest_number_;
}

void CallRing::note_ready(uint32_t number, uint32_t digest_so_far) {
  record(number).ready_digest = digest_so_far | 1;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void CallRing::finish(uint32_t number, lc_status status) {
  Record& entry = record(number);
  entry.returned_ns = history_clock_ns();
  entry.status = status;
  set_stage(entry, Stage::kReturned);
}

void CallRing::add_digest(uint32_t number, uint32_t digest_so_far) {
  Record& entry = record(number);
  entry.digest_so_far = digest_so_far;
  set_stage(entry, Stage::kDigested);
}

}  // namespace lc::faults
