#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace lc {

// A variable's value. One that is set but empty counts as unset.
std::optional<std::string> environment_value(const char* name);

// The number that is the whole of `text`, if it is one and fits.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error != std::errc() || stop != end) return std::nullopt;
  return number;
}

}  // namespace lc
