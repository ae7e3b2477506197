#include "net/fabric/private_copy.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <list>
#include <span>
#include <sstream>
#include <vector>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/folder.hpp"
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

// The version of its symbol number `index` that a library was built for, or null if any will do.
const char* version_of(uint64_t index, std::string& image, std::span<ElfW(Shdr)> sections) {
  const auto numbers = std::ranges::find(sections, SHT_GNU_versym, &ElfW(Shdr)::sh_type);
  const auto needs = std::ranges::find(sections, SHT_GNU_verneed, &ElfW(Shdr)::sh_type);
  if (numbers == sections.end() || needs == sections.end()) return nullptr;
  const auto number = table_in<ElfW(Versym)>(image, numbers->sh_offset, index + 1).back();
  for (uint64_t i = 0, need_at = needs->sh_offset; i < needs->sh_info; ++i) {
    const auto& need = table_in<ElfW(Verneed)>(image, need_at, 1).front();
    for (uint64_t j = 0, at = need_at + need.vn_aux; j < need.vn_cnt; ++j) {
      const auto& version = table_in<ElfW(Vernaux)>(image, at, 1).front();
      if (version.vna_other == number)
        return &image[sections[needs->sh_link].sh_offset + version.vna_name];
      at += version.vna_next;
    }
    need_at += need.vn_next;
  }
  return nullptr;
}

// What it would look up in libfabric becomes an address in `copy`, which needs no looking up.
void bind_to(void* copy, std::string& image) {
  const auto& header = table_in<ElfW(Ehdr)>(image, 0, 1).front();
  const auto sections = table_in<ElfW(Shdr)>(image, header.e_shoff, header.e_shnum);
  const auto table = std::ranges::find(sections, SHT_DYNSYM, &ElfW(Shdr)::sh_type);
  if (table == sections.end()) give_up("a provider has no table of symbols");
  const char* names = &image[sections[table->sh_link].sh_offset];
  const auto symbols =
      table_in<ElfW(Sym)>(image, table->sh_offset, table->sh_size / sizeof(ElfW(Sym)));
  for (auto& symbol : symbols) {
    const char* name = names + symbol.st_name;
    if (symbol.st_shndx != SHN_UNDEF || !std::string_view(name).starts_with("fi_")) continue;
    // An older provider has shorter structures than the newest functions would read.
    const char* version = version_of(&symbol - symbols.data(), image, sections);
    void* address = version != nullptr ? ::dlvsym(copy, name, version) : ::dlsym(copy, name);
    if (address == nullptr) continue;  // It is another library's.
    symbol.st_shndx = SHN_ABS;
    symbol.st_other = STV_HIDDEN;
    symbol.st_value = reinterpret_cast<uintptr_t>(address);
  }
}

std::filesystem::path file_of(void* library) {
  link_map* loaded = nullptr;
  if (::dlinfo(library, RTLD_DI_LINKMAP, &loaded) != 0) give_up(::dlerror());
  return loaded->l_name;
}

std::string image_of(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) give_up(fmt::format("cannot read {}", path.string()));
  return {std::istreambuf_iterator<char>(file), {}};
}

// Where libfabric would look. A leading @ only changes the order of preference.
std::vector<std::filesystem::path> files_of_providers(void* original) {
  const char* setting = ::getenv("FI_PROVIDER_PATH");
  std::string folders = setting != nullptr ? setting : "";
  if (folders.starts_with('@')) folders.erase(0, 1);
  if (folders.empty()) folders = file_of(original).parent_path() / "libfabric";
  std::vector<std::filesystem::path> files;
  std::istringstream list(folders);
  for (std::string folder; std::getline(list, folder, ':');) {
    std::error_code absent;
    for (const auto& file : std::filesystem::directory_iterator(folder, absent)) {
      if (file.path().native().ends_with("-fi.so")) files.push_back(file);
    }
  }
  return files;
}

// A debugger opens this path too, so it must not say "self". And the loader would return whatever
// it had once loaded by the same path, so the spelling is our own.
std::string path_of(const Fd& file) {
  std::error_code error;
  const std::filesystem::path process = std::filesystem::read_symlink("/proc/self", error);
  if (error) give_up("/proc is not mounted");
  return fmt::format("{}/fd/././{}", proc_folder_named(process), file.get());
}

// Returns its path. The file stays open for debuggers.
std::string store(const std::string& image, const char* name) {
  if (image.size() > file_size_limit_bytes()) give_up("the limit on file size (ulimit -f) is low");
  static auto& files = *new std::list<Fd>;
  Fd file(::memfd_create(name, MFD_CLOEXEC));
  if (!file || ::fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::write(file.get(), image.data(), image.size()) != std::ssize(image)) {
    throw_errno(LC_ERR_STARTUP, "copy libfabric");
  }
  return path_of(files.emplace_back(std::move(file)));
}

}  // namespace

void* open_private_copy(void* original) {
  if (void* copy = ::dlopen(kNameOfCopy, kHowToOpen | RTLD_NOLOAD)) return copy;
  std::string image = image_of(file_of(original));
  set_apart(image);
  void* copy = ::dlopen(store(image, "libfabric.so.1").c_str(), kHowToOpen);
  if (copy == nullptr) give_up(::dlerror());
  return copy;
}

PrivateProviders::PrivateProviders(void* original, void* copy) {
  try {
    for (const auto& provider : files_of_providers(original)) add(provider, copy);
  } catch (const std::filesystem::filesystem_error& error) {
    remove_folder();
    give_up(error.what());
  } catch (...) {
    remove_folder();
    throw;
  }
}

void PrivateProviders::add(const std::filesystem::path& provider, void* copy) {
  // The libraries that it needs may be found only from its own folder. This does not start it.
  if (::dlopen(provider.c_str(), kHowToOpen) == nullptr) return;
  std::string image = image_of(provider);
  set_apart(image);
  bind_to(copy, image);
  if (folder_.empty()) {
    std::string folder = std::filesystem::temp_directory_path() / "latecomer-XXXXXX";
    if (::mkdtemp(folder.data()) == nullptr) throw_errno(LC_ERR_STARTUP, "make " + folder);
    folder_ = folder;
  }
  const std::filesystem::path link = folder_ / provider.filename();
  if (!is_symlink(link))
    std::filesystem::create_symlink(store(image, link.filename().c_str()), link);
}

void PrivateProviders::remove_folder() {
  std::error_code ignored;
  if (!folder_.empty()) std::filesystem::remove_all(folder_, ignored);
}

}  // namespace lc::net::fabric
