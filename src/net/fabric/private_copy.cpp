#include "net/fabric/private_copy.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <span>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/limits.hpp"

namespace lc::net::fabric {
namespace {

constexpr int kHowToOpen = RTLD_NOW | RTLD_LOCAL;
// The copy goes by the end of the original's name, so that the program is never given it.
constexpr const char* kNameOfCopy = "fabric.so.1";
constexpr size_t kBytesOffName = std::string_view("lib").size();

[[noreturn]] void give_up(std::string_view why) {
  throw Error(LC_ERR_STARTUP, fmt::format("cannot load a private copy of libfabric: {}", why));
}

template <typename Entry>
std::span<Entry> table_in(std::string& image, uint64_t offset, uint64_t count) {
  if (offset + count * sizeof(Entry) > image.size()) give_up("its file is cut short");
  return {reinterpret_cast<Entry*>(image.data() + offset), count};
}

std::span<ElfW(Dyn)> dynamic_section(std::string& image) {
  const auto& header = table_in<ElfW(Ehdr)>(image, 0, 1).front();
  for (const auto& segment : table_in<ElfW(Phdr)>(image, header.e_phoff, header.e_phnum)) {
    if (segment.p_type == PT_DYNAMIC)
      return table_in<ElfW(Dyn)>(image, segment.p_offset, segment.p_filesz / sizeof(ElfW(Dyn)));
  }
  give_up("it is not a shared library");
}

// Without DT_SYMBOLIC the copy would call the original's functions in place of its own. It takes
// the place of an entry that every library has, and that the loader does not read.
void set_apart(std::string& image) {
  for (auto& entry : dynamic_section(image)) {
    if (entry.d_tag == DT_SONAME) entry.d_un.d_val += kBytesOffName;
    if (entry.d_tag == DT_SYMENT) entry.d_tag = DT_SYMBOLIC;
  }
}

std::string file_of(void* library) {
  link_map* loaded = nullptr;
  if (::dlinfo(library, RTLD_DI_LINKMAP, &loaded) != 0) give_up(::dlerror());
  std::ifstream file(loaded->l_name, std::ios::binary);
  if (!file) give_up(fmt::format("cannot read {}", loaded->l_name));
  return {std::istreambuf_iterator<char>(file), {}};
}

// A debugger opens this path too, so it must not say "self". And the loader would return whatever
// it had once loaded by the same path, so the spelling is our own.
std::string path_of(const Fd& file) {
  std::error_code error;
  const std::filesystem::path process = std::filesystem::read_symlink("/proc/self", error);
  if (error) give_up("/proc is not mounted");
  return fmt::format("/proc/{}/fd/././{}", process.string(), file.get());
}

}  // namespace

void* open_private_copy(void* original) {
  if (void* copy = ::dlopen(kNameOfCopy, kHowToOpen | RTLD_NOLOAD)) return copy;
  std::string image = file_of(original);
  set_apart(image);
  if (image.size() > file_size_limit_bytes()) give_up("the limit on file size (ulimit -f) is low");
  // It stays open for debuggers.
  static Fd& file = *new Fd;
  file = Fd(::memfd_create("libfabric.so.1", MFD_CLOEXEC));
  if (!file || ::fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::write(file.get(), image.data(), image.size()) != std::ssize(image)) {
    throw_errno(LC_ERR_STARTUP, "copy libfabric");
  }
  void* copy = ::dlopen(path_of(file).c_str(), kHowToOpen);
  if (copy == nullptr) give_up(::dlerror());
  return copy;
}

}  // namespace lc::net::fabric
