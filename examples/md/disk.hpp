#pragma once

// Files that outlast a loss of power, and that several nodes may write. Each is made as a *draft*,
// FILE.draft-SOMETHING, and is renamed once the disk has all of it.

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <span>
#include <string>

namespace md {

// A file or a folder, all of whose errors are exceptions.
class OpenFile {
 public:
  OpenFile(const std::filesystem::path& path, int flags)
      : path_(path), fd_(checked(::open(path.c_str(), flags, 0666))) {}
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() { ::close(fd_); }

  template <typename T>
  void write(std::span<const T> items) {
    for (auto rest = std::as_bytes(items); !rest.empty();) {
      rest = rest.subspan(checked(::write(fd_, rest.data(), rest.size())));
    }
  }
  void sync() { checked(::fsync(fd_)); }

 private:
  ssize_t checked(ssize_t result) const {
    if (result >= 0) return result;
    const int error = errno;
    throw std::system_error(error, std::generic_category(), "cannot write " + path_.string());
  }

  std::filesystem::path path_;
  int fd_;
};

// Where the file really is, or is to be. A rename would replace a link, and leave its target stale.
std::filesystem::path behind_links(std::filesystem::path file);
// False if another writer has removed the draft.
bool put_in_place(const std::filesystem::path& draft, const std::filesystem::path& file);
// All whose names do not begin with `kept`, if that is not empty.
void remove_drafts_but(const std::filesystem::path& file, const std::string& kept);
// For a file to which every writer gives the same text. Once it returns, the disk has that.
void write_whole(const std::filesystem::path& file, std::string_view text);

}  // namespace md
