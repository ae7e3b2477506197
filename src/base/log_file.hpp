#pragma once

#include <cstdio>
#include <memory>
#include <string>

#include "base/error.hpp"
#include "base/fd.hpp"

namespace lc {

struct CloseLogFile {
  void operator()(std::FILE* file) const {
    note_owned(::fileno(file), false);
    std::fclose(file);
  }
};

// A buffered file that a forked child does not flush into when it exits.
using LogFile = std::unique_ptr<std::FILE, CloseLogFile>;

inline LogFile create_log_file(const std::string& path) {
  LogFile file(std::fopen(path.c_str(), "we"));
  if (!file) throw_errno(LC_ERR_RESOURCE, "write " + path);
  note_owned(::fileno(file.get()), true);
  return file;
}

}  // namespace lc
