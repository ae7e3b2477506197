#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace lc::workload {

// Reads a table of numbers row by row. Every error is an lc::Error naming the file and line.
class CsvReader {
 public:
  // A recording may end in the middle of a row, which is then left out.
  enum class Source { kAuthor, kRecording };

  // The first line must be `header`.
  CsvReader(std::filesystem::path path, std::string_view header, Source source = Source::kAuthor);

  // Moves to the next row that is not blank; false at the end.
  bool next();
  const std::string& text(size_t column) const { return fields_[column]; }
  // The current row's field in `column`, which must lie between 0 and `most`.
  double number(size_t column, double most) const;
  // The same for a whole number below `count`.
  uint32_t index(size_t column, uint32_t count) const;
  [[noreturn]] void fail(const std::string& complaint) const;

 private:
  std::filesystem::path path_;
  std::ifstream file_;
  Source source_;
  size_t line_number_ = 1;
  std::vector<std::string> columns_;
  std::vector<std::string> fields_;
};

}  // namespace lc::workload
