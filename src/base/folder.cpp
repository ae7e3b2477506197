#include "base/folder.hpp"

#include <dirent.h>
#include <fmt/format.h>
#include <unistd.h>

#include <memory>

namespace lc {

std::set<std::string> names_in(const std::string& folder) {
  std::set<std::string> names;
  const std::unique_ptr<DIR, int (*)(DIR*)> entries(::opendir(folder.c_str()), ::closedir);
  if (!entries) return names;
  while (const dirent* entry = ::readdir(entries.get())) {
    if (entry->d_name[0] != '.') names.emplace(entry->d_name);
  }
  return names;
}

// In a container, /proc may go by the ids of an outer process namespace.
std::string proc_folder(pid_t pid) {
  return proc_folder_named(pid == ::getpid() ? "self" : std::to_string(pid));
}

std::string proc_folder_named(const std::string& name) {
  std::string usual = "/proc/" + name;
  const auto lives = [](const std::string& folder) {
    char first = 0;
    return ::readlink((folder + "/exe").c_str(), &first, 1) > 0;
  };
  if (lives(usual)) return usual;
  for (const std::string& thread : names_in(usual + "/task")) {
    if (std::string folder = fmt::format("{}/task/{}", usual, thread); lives(folder)) return folder;
  }
  return usual;
}

}  // namespace lc
