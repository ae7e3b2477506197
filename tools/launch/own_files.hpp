#pragma once

#include <filesystem>

namespace lc::launch {

// One that lies beside our libraries, as built or as installed.
std::filesystem::path own_file(const char* name);

}  // namespace lc::launch
