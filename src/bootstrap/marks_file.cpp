#include "bootstrap/marks_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "base/codec.hpp"
#include "base/error.hpp"
#include "bootstrap/stage.hpp"

namespace lc::bootstrap {
namespace {

// Behind the stages, whose list has room for forty thousand names. The gap takes no memory.
constexpr uint32_t kExtentAt = kMiB;

// It is written last, and the entries that it names are never touched.
struct Extent {
  uint32_t offset = kExtentAt + sizeof(Extent);
  uint32_t bytes = 0;
};

struct Entry {
  Stage stage;
  Marks marks;

  auto fields() { return std::tie(stage, marks); }
};

void require_transfer(bool has_worked) {
  if (!has_worked) throw_errno(LC_ERR_RESOURCE, "keep the rank's marks of checkpoints");
}

Extent extent_in(int file) {
  Extent extent;
  require_transfer(::pread(file, &extent, sizeof extent, kExtentAt) >= 0);
  return extent;
}

std::vector<Entry> read_entries(int file) {
  const Extent extent = extent_in(file);
  Bytes bytes(extent.bytes);
  require_transfer(::pread(file, bytes.data(), bytes.size(), extent.offset) == extent.bytes);
  return from_bytes<std::vector<Entry>>(bytes).value_or(std::vector<Entry>());
}

void write_entries(int file, std::vector<Entry> entries) {
  const Bytes bytes = to_bytes(std::move(entries));
  const Extent old = extent_in(file);
  Extent next{.bytes = static_cast<uint32_t>(bytes.size())};
  if (next.offset + next.bytes > old.offset) next.offset = old.offset + old.bytes;
  require_transfer(::pwrite(file, bytes.data(), bytes.size(), next.offset) == next.bytes);
  require_transfer(::pwrite(file, &next, sizeof next, kExtentAt) == sizeof next);
}

// A script may run programs side by side.
class Lock {
 public:
  explicit Lock(int file) : file_(file) { require_transfer(set(F_WRLCK)); }
  Lock(const Lock&) = delete;
  ~Lock() { set(F_UNLCK); }

 private:
  bool set(int16_t type) const {
    const struct flock marks = {.l_type = type, .l_start = kExtentAt};
    return TEMP_FAILURE_RETRY(::fcntl(file_, F_SETLKW, &marks)) == 0;
  }

  static inline std::mutex threads_;  // The file's lock is the whole process's.
  const std::lock_guard<std::mutex> lock_{threads_};
  const int file_;
};

}  // namespace

// Without the lock, whose holder may be stopped.
void hand_on_marks(const Fd& earlier_stages, const Fd& stages) {
  std::vector<Entry> entries = read_entries(earlier_stages.get());
  if (!entries.empty()) write_entries(stages.get(), std::move(entries));
}

MarksFile::MarksFile(Stage stage) : stage_(stage), fd_(stages_fd()) {}

std::optional<Marks> MarksFile::read() const {
  const int file = stages_fd(fd_);
  const Lock lock(file);
  std::vector<Entry> entries = read_entries(file);
  const auto own = std::ranges::find(entries, stage_, &Entry::stage);
  return own == entries.end() ? std::nullopt : std::optional(std::move(own->marks));
}

void MarksFile::write(const Marks& marks) const {
  const int file = stages_fd(fd_);
  const Lock lock(file);
  std::vector<Entry> entries = read_entries(file);
  std::erase_if(entries, [&](const Entry& each) { return each.stage == stage_; });
  entries.push_back({stage_, marks});
  write_entries(file, std::move(entries));
}

}  // namespace lc::bootstrap
