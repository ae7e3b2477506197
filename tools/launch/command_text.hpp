#pragma once

#include <span>
#include <string>

namespace lc::launch {

// Its words, each on a line, and the short files of text that they name, such as a script.
std::string text_of_command(std::span<const std::string> command);

}  // namespace lc::launch
