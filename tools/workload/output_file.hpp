#pragma once

// How every command writes its results. Each goes into a draft beside its file, which takes the
// file's place only when it is whole, so a command that fails leaves the earlier result as it was.
// Links are followed. A device, a pipe or /dev/stdout is written directly.

#include <filesystem>
#include <functional>
#include <ostream>
#include <vector>

namespace lc::workload {

using Writer = std::function<void(std::ostream&)>;

struct OutputFile {
  std::filesystem::path path;
  Writer write;  // It may be collective, so it is called even if the file cannot be opened.
};

// Throws lc::Error. Old files never pass for a set with new ones: the last is missing meanwhile.
void write_files(const std::vector<OutputFile>& files);
inline void write_file(const std::filesystem::path& path, const Writer& write) {
  write_files({{path, write}});
}

// For after the inputs are read, and before the work. Throws lc::Error if one of the paths cannot
// be written, is an input or is given twice. Changes nothing, and skips empty paths.
void check_output_files(const std::vector<std::filesystem::path>& paths);

}  // namespace lc::workload
