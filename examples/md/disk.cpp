#include "disk.hpp"

#include <memory>
#include <random>

namespace md {

std::filesystem::path behind_links(std::filesystem::path file) {
  file = weakly_canonical(absolute(file));
  while (is_symlink(file)) file = weakly_canonical(file.parent_path() / read_symlink(file));
  return file;
}

bool put_in_place(const std::filesystem::path& draft, const std::filesystem::path& file) {
  std::error_code error;
  std::filesystem::rename(draft, file, error);
  if (error == std::errc::no_such_file_or_directory) return false;
  if (error) throw std::system_error(error, "cannot replace " + file.string());
  return true;
}

void remove_drafts_but(const std::filesystem::path& file, const std::string& kept) {
  for (const auto& entry : std::filesystem::directory_iterator(file.parent_path())) {
    const std::string name = entry.path();
    const bool is_kept = !kept.empty() && name.starts_with(kept);
    if (name.starts_with(file.string() + ".draft-") && !is_kept) std::filesystem::remove(name);
  }
}

// A writer removes others' drafts only once the file is whole, so to lose one's draft is no loss.
void write_whole(const std::filesystem::path& file, std::string_view text) {
  const std::filesystem::path target = behind_links(file);
  const std::string draft = target.string() + ".draft-" + std::to_string(std::random_device()());
  OpenFile out(draft, O_WRONLY | O_CREAT | O_EXCL);
  const std::unique_ptr<const char, int (*)(const char*)> unless_renamed(draft.c_str(), ::unlink);
  out.write<char>(text);
  out.sync();
  if (!put_in_place(draft, target) && !exists(target))
    throw std::runtime_error("cannot write " + file.string() + ": its draft has been removed");
  OpenFile(target.parent_path(), O_RDONLY).sync();
  remove_drafts_but(target, "");
}

}  // namespace md
