#include "workload/output_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <list>
#include <optional>
#include <random>
#include <set>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "workload/text_file.hpp"

namespace lc::workload {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_to_write(const fs::path& path) {
  throw_errno(LC_ERR_ARGUMENT, "write " + path.string());
}

// The regular file that `path` leads to, which need not exist yet.
std::optional<fs::path> file_to_replace(fs::path path) {
  std::error_code ignored;
  const fs::file_type type = fs::status(path, ignored).type();
  if (type != fs::file_type::regular && type != fs::file_type::not_found) return std::nullopt;
  while (true) {
    const fs::path folder = fs::weakly_canonical(fs::absolute(path).parent_path());
    // Whoever has that descriptor would go on writing to the file that was replaced.
    if (folder.string().starts_with("/proc/")) return std::nullopt;
    if (!fs::is_symlink(path)) return folder / path.filename();
    path = folder / fs::read_symlink(path);
  }
}

class Draft {
 public:
  explicit Draft(const fs::path& path) : named_(path), target_(file_to_replace(path)) {
    if (!target_) return;
    draft_ = target_->parent_path() / fmt::format(".latecomer-{:08x}", std::random_device()());
  }
  Draft(const Draft&) = delete;
  ~Draft() {
    if (target_) ::unlink(draft_.c_str());
  }

  void fill(const Writer& write) const {
    std::ofstream out(target_ ? draft_ : named_, std::ios::app);
    const int open_error = out ? 0 : errno;
    write(out);
    out.close();
    if (open_error != 0) errno = open_error;
    if (!out) fail_to_write(named_);
    if (!target_) return;
    if (::fsync(Fd(::open(draft_.c_str(), O_WRONLY | O_CLOEXEC)).get()) != 0) fail_to_write(named_);
    if (!fs::exists(*target_)) return;
    if (::access(target_->c_str(), W_OK) != 0) fail_to_write(named_);
    std::error_code not_every_disk_has_them;
    fs::permissions(draft_, fs::status(*target_).permissions(), not_every_disk_has_them);
  }

  void remove_target() const {
    if (target_) ::unlink(target_->c_str());
  }

  // A file that is mounted, or another user's in a sticky folder, can only be overwritten.
  void replace_target() {
    if (!target_ || ::rename(draft_.c_str(), target_->c_str()) == 0) return;
    std::ifstream in(draft_);
    std::ofstream out(*target_);
    if (in.peek() != EOF) out << in.rdbuf();
    out.close();
    if (!out || in.peek() != EOF)
      fail_to_write(
          fmt::format("{} from its draft {}", named_.string(), std::exchange(draft_, {}).string()));
  }

 private:
  const fs::path named_;
  const std::optional<fs::path> target_;
  fs::path draft_;
};

}  // namespace

void write_files(const std::vector<OutputFile>& files) {
  std::list<Draft> drafts;
  for (const auto& [path, write] : files) drafts.emplace_back(path).fill(write);
  if (drafts.size() > 1) drafts.back().remove_target();
  for (Draft& draft : drafts) draft.replace_target();
}

void check_output_files(const std::vector<fs::path>& paths) {
  std::set<fs::path> targets;
  for (const fs::path& path : paths) {
    if (path.empty()) continue;
    const std::optional<fs::path> target = file_to_replace(path);
    if (target && (was_read(*target) || !targets.insert(*target).second)) {
      throw Error(LC_ERR_ARGUMENT,
                  fmt::format("{} is also {} of this command: choose another name", path.string(),
                              was_read(*target) ? "an input" : "another output"));
    }
    // A pipe's reader would take the trial for all that there is.
    if (std::error_code ignored; !fs::is_fifo(path, ignored))
      Draft(path).fill([](std::ostream&) {});
  }
}

}  // namespace lc::workload
