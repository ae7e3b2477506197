#include "base/folder.hpp"

#include <dirent.h>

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

}  // namespace lc
