#include "workload/csv_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <charconv>

#include "base/error.hpp"
#include "workload/text_file.hpp"

namespace lc::workload {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
constexpr size_t kLongestQuotation = 60;

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlank = " \t";
  const size_t first = text.find_first_not_of(kBlank);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kBlank) + 1 - first);
}

void split(const std::string& line, char separator, std::vector<std::string>& fields) {
  using Rule = boost::escaped_list_separator<char>;
  fields.clear();
  for (const std::string& field : boost::tokenizer<Rule>(line, Rule("", {separator}, "\"")))
    fields.emplace_back(trimmed(field));
}

// Without the empty fields at the end, which a spreadsheet saves for cells that once held
// something.
size_t filled_width(const std::vector<std::string>& fields) {
  size_t width = fields.size();
  while (width > 0 && fields[width - 1].empty()) --width;
  return width;
}

bool is_same_name(std::string_view given, std::string_view wanted) {
  return std::ranges::equal(given, wanted, {}, [](unsigned char c) { return std::tolower(c); });
}

template <typename Number>
std::optional<Number> parse(std::string_view text) {
  Number value{};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return value;
}

}  // namespace

CsvReader::CsvReader(std::filesystem::path path, std::string_view header, Source source)
    : path_(std::move(path)), file_(open_text_file(path_)), source_(source) {
  split(std::string(header), ',', columns_);
  find_header(header);
}

// A title does not begin with a number, so no row is ever taken for one.
void CsvReader::find_header(std::string_view header) {
  std::string first;
  while (read_line()) {
    if (line_number_ == 1) first = line_;
    for (const char separator : kSeparators) {
      separator_ = separator;
      split(line_, separator, fields_);
      if (find_columns()) return;
    }
    const size_t start = line_.find_first_not_of(" \t\"");
    if (start != std::string::npos && std::isdigit(static_cast<unsigned char>(line_[start]))) break;
  }
  line_number_ = 1;
  if (first.find('\0') != std::string::npos) fail("this is not UTF-8 text: save it as CSV UTF-8");
  fail(fmt::format("the header must name each column of '{}' once, and is '{}'", header,
                   first.substr(0, kLongestQuotation)));
}

bool CsvReader::find_columns() {
  places_.clear();
  for (const std::string& column : columns_) {
    const auto is_it = [&](const std::string& field) { return is_same_name(field, column); };
    if (std::ranges::count_if(fields_, is_it) != 1) return false;
    places_.push_back(std::ranges::find_if(fields_, is_it) - fields_.begin());
  }
  width_ = fields_.size();
  named_width_ = filled_width(fields_);
  return true;
}

// A line ends with CR, LF or both.
bool CsvReader::read_line() {
  line_.clear();
  ++line_number_;
  std::streambuf& bytes = *file_.rdbuf();
  for (int next = bytes.sbumpc(); next != EOF; next = bytes.sbumpc()) {
    if (next == '\r' && bytes.sgetc() == '\n') bytes.sbumpc();
    if (next == '\r' || next == '\n') return true;
    line_ += static_cast<char>(next);
  }
  return !line_.empty() && (source_ == Source::kAuthor || line_number_ == 1);
}

bool CsvReader::next() {
  while (read_line()) {
    split(line_, separator_, fields_);
    const size_t filled = filled_width(fields_);
    if (filled == 0) continue;
    // A stray comma must not push a part of a number into a column that is passed over.
    const bool is_whole =
        named_width_ == columns_.size() ? filled == named_width_ : fields_.size() == width_;
    if (is_whole && filled <= named_width_) return true;
    fail(fmt::format("expected {} fields, with a value in each that is needed, and found '{}'",
                     named_width_, line_.substr(0, kLongestQuotation)));
  }
  if (!first_doubt_ || has_seen_a_fraction_) return false;
  line_number_ = first_doubt_->first;
  fail(
      fmt::format("'{}' may have a decimal mark or a thousands separator. Save the table with "
                  "commas between fields, decimal points and no thousands separators",
                  first_doubt_->second));
}

void CsvReader::note_mark(const std::string& number, size_t place) const {
  if (decimal_mark_ != 0 && decimal_mark_ != number[place]) {
    fail(
        fmt::format("'{}' has another mark than the numbers before it. Save the table without "
                    "thousands separators",
                    number));
  }
  decimal_mark_ = number[place];
  constexpr size_t kGroup = 3;
  const bool may_group =
      place >= 1 && place <= kGroup && number[0] != '0' && number.size() == place + 1 + kGroup;
  has_seen_a_fraction_ |= !may_group;
  if (may_group && !first_doubt_) first_doubt_.emplace(line_number_, number);
}

double CsvReader::number(size_t column, double most) const {
  std::string digits = text(column);
  const size_t mark = separator_ == ',' ? std::string::npos : digits.find_first_of(".,");
  if (mark != std::string::npos) digits[mark] = '.';
  const auto value = parse<double>(digits);
  if (!value || !(*value >= 0 && *value <= most)) {
    fail(fmt::format("{} must be a number from 0 to {:g}{}, not '{}'", columns_[column], most,
                     value ? "" : ", with a decimal point and no unit or thousands separator",
                     text(column)));
  }
  if (mark != std::string::npos) note_mark(text(column), mark);
  return *value;
}

// pandas writes whole numbers as 3.0 once their column has had a gap.
uint32_t CsvReader::index(size_t column, uint32_t count) const {
  std::string_view digits = text(column);
  if (digits.ends_with(".0")) digits.remove_suffix(2);
  const auto value = parse<uint32_t>(digits);
  if (value && *value < count) return *value;
  fail(fmt::format("{} must be a whole number from 0 to {}, not '{}'", columns_[column], count - 1,
                   text(column)));
}

void CsvReader::fail(const std::string& complaint) const {
  throw Error(LC_ERR_ARGUMENT, fmt::format("{}:{}: {}", path_.string(), line_number_, complaint));
}

}  // namespace lc::workload
