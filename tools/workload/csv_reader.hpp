#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <vector>

namespace lc::workload {

// Reads a table of numbers row by row, as we write it or as a spreadsheet saves it. Every error is
// an lc::Error naming the file and line.
//
// The header tells the separator. With commas, the decimal mark is a point. With another separator
// it may be either, and 1.234 may also be a thousand and more. So such a table is refused at its
// end unless all numbers have the same mark, and one of them can only be a fraction.
class CsvReader {
 public:
  // A recording may end in the middle of a row, which is then left out.
  enum class Source { kAuthor, kRecording };

  // The table must have the columns of `header`, in any order. Other columns, and a title, are
  // passed over.
  CsvReader(std::filesystem::path path, std::string_view header, Source source = Source::kAuthor);

  // Moves to the next row that is not blank; false at the end.
  bool next();
  const std::string& text(size_t column) const { return fields_[places_[column]]; }
  // The current row's field in `column`, which must lie between 0 and `most`.
  double number(size_t column, double most) const;
  // The same for a whole number below `count`.
  uint32_t index(size_t column, uint32_t count) const;
  [[noreturn]] void fail(const std::string& complaint) const;

 private:
  void find_header(std::string_view header);
  bool find_columns();
  bool read_line();
  void note_mark(const std::string& number, size_t place) const;

  std::filesystem::path path_;
  std::ifstream file_;
  Source source_;
  char separator_ = ',';
  size_t line_number_ = 0;
  std::string line_;
  std::vector<std::string> columns_;
  std::vector<size_t> places_;  // Of each column among the fields.
  size_t width_ = 0;            // Of the header...
  size_t named_width_ = 0;      // ...and without the empty fields at its end.
  std::vector<std::string> fields_;

  mutable char decimal_mark_ = 0;
  mutable bool has_seen_a_fraction_ = false;
  mutable std::optional<std::pair<size_t, std::string>> first_doubt_;  // With its line.
};

}  // namespace lc::workload
