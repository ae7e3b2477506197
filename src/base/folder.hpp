#pragma once

#include <set>
#include <string>

namespace lc {

// Without hidden files, and empty if there is no such folder. For the library, in place of
// std::filesystem::directory_iterator, which in GCC 12 ends the process if an allocation fails.
std::set<std::string> names_in(const std::string& folder);

}  // namespace lc
