#include "status/finder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <set>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/folder.hpp"
#include "launch/process_table.hpp"

namespace lc::status {

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLinkPrefix = "/memfd:latecomer-comm";

// Processes and their descriptors come and go, so an error just ends the list.
std::vector<fs::path> list(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// A reader like this one holds the same files, but not for writing.
bool is_a_ranks_file(const fs::path& link) {
  std::error_code gone;
  return fs::read_symlink(link, gone).native().starts_with(kLinkPrefix) &&
         (fs::symlink_status(link, gone).permissions() & fs::perms::owner_write) != fs::perms::none;
}

std::optional<uid_t> owner_of(pid_t pid) {
  struct stat facts {};
  if (::stat(proc_folder(pid).c_str(), &facts) != 0) return std::nullopt;
  return facts.st_uid;
}

class Finder {
 public:
  explicit Finder(std::optional<pid_t> pid) : any_of_user_(!pid) {
    if (!pid) {
      owners_ = {::geteuid()};
      return;
    }
    wanted_pids_ = launch::ProcessTable().descendants(*pid);
    wanted_pids_.push_back(*pid);
    for (const pid_t wanted : wanted_pids_) owners_.insert(owner_of(wanted));
  }

  void search(pid_t pid) {
    // Root could read everybody's files, but anybody can forge some that take very long to read.
    if (!owners_.contains(owner_of(pid))) return;
    for (const fs::path& link : list(proc_folder(pid) + "/fd")) {
      if (!is_a_ranks_file(link)) continue;
      auto file = std::make_shared<Fd>(::open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
      struct stat facts {};
      if (!*file || ::fstat(file->get(), &facts) != 0) continue;
      const bool wanted =
          any_of_user_ ? facts.st_uid == ::geteuid() : std::ranges::count(wanted_pids_, pid) > 0;
      if (const auto job = job_of(facts.st_ino, file); job && wanted) wanted_jobs_.insert(*job);
    }
  }

  std::vector<Job> jobs() const {
    std::vector<Job> jobs;
    for (const auto& [job, communicators] : views_) {
      if (!wanted_jobs_.contains(job)) continue;
      jobs.emplace_back();
      for (const auto& [id, views] : communicators)
        jobs.back().push_back(make_report(views, monotonic_now()));
    }
    return jobs;
  }

 private:
  // Every local rank holds the same file.
  std::optional<uint64_t> job_of(ino_t inode, const std::shared_ptr<Fd>& file) {
    const auto [known, added] = job_by_inode_.try_emplace(inode);
    std::optional<NodeView> view =
        added ? NodeView::open(file, latest_generation(file->get())) : std::nullopt;
    if (!view) return known->second;
    const Directory& directory = view->directory();
    known->second = directory.head.job;
    std::vector<NodeView>& views = views_[directory.head.job][directory.head.comm];
    if (views.empty() || views.front().directory().members.size() == directory.members.size())
      views.push_back(std::move(*view));
    return known->second;
  }

  bool any_of_user_;
  std::vector<pid_t> wanted_pids_;
  std::set<std::optional<uid_t>> owners_;  // Of the wanted processes.
  std::set<uint64_t> wanted_jobs_;
  std::map<ino_t, std::optional<uint64_t>> job_by_inode_;
  std::map<uint64_t, std::map<CommId, std::vector<NodeView>>> views_;
};

}  // namespace

std::vector<Job> find_jobs(std::optional<pid_t> pid) {
  Finder finder(pid);
  for (const fs::path& folder : list("/proc")) {
    if (const auto some = parse_number<pid_t>(folder.filename().native())) finder.search(*some);
  }
  return finder.jobs();
}

}  // namespace lc::status
