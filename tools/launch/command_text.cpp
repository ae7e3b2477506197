#include "launch/command_text.hpp"

#include <filesystem>
#include <fstream>

#include "base/types.hpp"

namespace lc::launch {
namespace {

constexpr size_t kLongestScriptBytes = 64 * kKiB;

// Empty unless it is a short file of text.
std::string text_of(const std::string& path) {
  std::error_code no_file;
  const uintmax_t bytes = std::filesystem::file_size(path, no_file);
  if (no_file || bytes > kLongestScriptBytes) return "";
  std::string text(bytes, '\0');
  std::ifstream(path).read(text.data(), std::ssize(text));
  return text.find('\0') == std::string::npos ? text : "";
}

}  // namespace

std::string text_of_command(std::span<const std::string> command) {
  std::string text;
  for (const std::string& word : command) text += word + '\n' + text_of(word) + '\n';
  return text;
}

}  // namespace lc::launch
