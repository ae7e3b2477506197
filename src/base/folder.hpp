#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace lc {

// Without hidden files, and empty if there is no such folder. For the library, in place of
// std::filesystem::directory_iterator, which in GCC 12 ends the process if an allocation fails.
std::set<std::string> names_in(const std::string& folder);

// /proc/PID, or another thread's folder if the first has ended: that one then shows no descriptors
// and no environment, and belongs to root.
std::string proc_folder(pid_t pid);
// The same, by what the process is called in /proc.
std::string proc_folder_named(const std::string& name);

}  // namespace lc
