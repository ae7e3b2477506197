#pragma once

#include <filesystem>
#include <fstream>

namespace lc::workload {

// Opens a file of UTF-8, past its byte-order mark if it has one. Throws lc::Error, which says what
// the path is instead, if that can be told.
std::ifstream open_text_file(const std::filesystem::path& path);

// Whether this process has opened that file in that way, by any name.
bool was_read(const std::filesystem::path& path);

}  // namespace lc::workload
