#include "workload/csv_reader.hpp"

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "base/error.hpp"

namespace lc::workload {
namespace {

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlank = " \t\r";
  const size_t first = text.find_first_not_of(kBlank);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kBlank) + 1 - first);
}

void split(std::string_view line, std::vector<std::string>& fields) {
  fields.clear();
  for (size_t start = 0; start <= line.size();) {
    const size_t end = std::min(line.find(',', start), line.size());
    fields.emplace_back(trimmed(line.substr(start, end - start)));
    start = end + 1;
  }
}

template <typename Number>
std::optional<Number> parse(const std::string& text) {
  Number value{};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return value;
}

}  // namespace

CsvReader::CsvReader(std::filesystem::path path, std::string_view header, Source source)
    : path_(std::move(path)), file_(path_), source_(source) {
  if (!file_) throw_errno(LC_ERR_ARGUMENT, "read " + path_.string());
  split(header, columns_);
  std::string line;
  std::getline(file_, line);
  split(line, fields_);
  if (fields_ != columns_) fail(fmt::format("the header must be '{}'", header));
}

bool CsvReader::next() {
  for (std::string line; std::getline(file_, line);) {
    ++line_number_;
    if (trimmed(line).empty() || (file_.eof() && source_ == Source::kRecording)) continue;
    split(line, fields_);
    if (fields_.size() != columns_.size()) {
      fail(fmt::format("expected {} fields, found {}", columns_.size(), fields_.size()));
    }
    return true;
  }
  return false;
}

double CsvReader::number(size_t column, double most) const {
  const auto value = parse<double>(fields_[column]);
  if (value && *value >= 0 && *value <= most) return *value;
  fail(fmt::format("{} must be a number from 0 to {:g}, not '{}'", columns_[column], most,
                   fields_[column]));
}

uint32_t CsvReader::index(size_t column, uint32_t count) const {
  const auto value = parse<uint32_t>(fields_[column]);
  if (value && *value < count) return *value;
  fail(fmt::format("{} must be a whole number from 0 to {}, not '{}'", columns_[column], count - 1,
                   fields_[column]));
}

void CsvReader::fail(const std::string& complaint) const {
  throw Error(LC_ERR_ARGUMENT, fmt::format("{}:{}: {}", path_.string(), line_number_, complaint));
}

}  // namespace lc::workload
