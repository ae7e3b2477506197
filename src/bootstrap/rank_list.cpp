#include "bootstrap/rank_list.hpp"

#include <fmt/format.h>

namespace lc::bootstrap {

std::string name_all(std::string_view noun, std::span<const uint32_t> numbers) {
  constexpr size_t kMaxTextBytes = 200;
  std::string text = fmt::format("{}{}", noun, numbers.size() == 1 ? "" : "s");
  for (size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    if (text.size() > kMaxTextBytes) {
      return fmt::format("{} and {} more", text, numbers.size() - first);
    }
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    text += fmt::format("{} {}", first == 0 ? "" : ",", numbers[first]);
    if (last > first) text += fmt::format("-{}", numbers[last]);
  }
  return text;
}

}  // namespace lc::bootstrap
