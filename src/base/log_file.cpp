#include "base/log_file.hpp"

#include <cerrno>
#include <cstring>

#include "base/error.hpp"
#include "base/fd.hpp"

namespace lc {

LogFile::LogFile(std::string path, std::string_view head) : path_(std::move(path)) {
  ::unlink(path_.c_str());
  file_ = std::fopen(path_.c_str(), "wxe");
  if (file_ == nullptr) throw_errno(LC_ERR_RESOURCE, "write " + path_);
  if (std::fwrite(head.data(), 1, head.size(), file_) != head.size() || std::fflush(file_) != 0) {
    const int error = errno;
    std::fclose(file_);
    errno = error;
    throw_errno(LC_ERR_RESOURCE, "write " + path_);
  }
  note_owned(::fileno(file_), true);
}

LogFile::~LogFile() {
  note_owned(::fileno(file_), false);
  if (std::fclose(file_) != 0) fail();
}

void LogFile::write(std::string_view text) {
  if (!failed_ && std::fwrite(text.data(), 1, text.size(), file_) != text.size()) fail();
}

void LogFile::flush() {
  if (!failed_ && std::fflush(file_) != 0) fail();
}

void LogFile::fail() {
  if (failed_.exchange(true)) return;
  std::fprintf(stderr, "latecomer: cannot write %s, which is cut short: %s\n", path_.c_str(),
               ::strerrordesc_np(errno));
}

}  // namespace lc
