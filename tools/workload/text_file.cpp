#include "workload/text_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "base/error.hpp"

namespace lc::workload {
namespace {

std::mutex read_paths_mutex;
std::set<std::filesystem::path> read_paths;

}  // namespace

std::ifstream open_text_file(const std::filesystem::path& path) {
  const auto refuse = [&](std::string_view what) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("{} is {}", path.string(), what));
  };
  std::ifstream file(path);
  if (!file) throw_errno(LC_ERR_ARGUMENT, "read " + path.string());
  if (std::filesystem::is_directory(path)) refuse("a folder, where a file is needed");
  // No text that we read begins with one of these bytes. Nothing is put back, as it may be a pipe.
  const int first = file.peek();
  if (first == 0xff || first == 0xfe) refuse("encoded as UTF-16: save it as UTF-8");
  if (first == 0xef) file.ignore(3);
  const std::lock_guard lock(read_paths_mutex);
  read_paths.insert(path);
  return file;
}

bool was_read(const std::filesystem::path& path) {
  const std::lock_guard lock(read_paths_mutex);
  return std::ranges::any_of(read_paths, [&](const std::filesystem::path& read) {
    std::error_code ignored;
    return std::filesystem::equivalent(read, path, ignored);
  });
}

}  // namespace lc::workload
