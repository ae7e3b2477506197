#include "launch/own_files.hpp"

namespace lc::launch {

std::filesystem::path own_file(const char* name) {
  std::error_code ignored;
  const auto folder = std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path();
  const auto installed = folder / LATECOMER_BIN_TO_LIB / name;
  return std::filesystem::exists(installed, ignored) ? installed : folder / "../lib" / name;
}

}  // namespace lc::launch
