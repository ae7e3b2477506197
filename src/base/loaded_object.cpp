#include "base/loaded_object.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <exception>

#include "base/loader_walks.hpp"

namespace lc {

namespace {

// ELF does not say how many symbols there are. Each bucket of a GNU hash table names the first of a
// run of them, and an odd word in the chains marks a run's last.
std::span<LoadedObject::Symbol> in_gnu_hash(const uint32_t* table, LoadedObject::Symbol* symbols) {
  const uint32_t first = table[1];
  const size_t filter_words = size_t{table[2]} * 2;
  const std::span buckets(table + 4 + filter_words, table[0]);
  const uint32_t* chains = buckets.data() + buckets.size();
  uint32_t last = std::ranges::max(buckets);
  if (last < first) return {};
  while (chains[last - first] % 2 == 0) ++last;
  return {symbols + first, symbols + last + 1};
}

}  // namespace

// No exception passes the C library, which aborts if it lacks the memory for that.
void LoadedObject::for_each(const std::function<void(const LoadedObject&)>& visit) {
  std::exception_ptr thrown;
  auto step = [&](const dl_phdr_info& info) {
    try {
      visit(LoadedObject(info));
    } catch (...) {
      thrown = std::current_exception();
    }
    return thrown ? 1 : 0;
  };
  const auto lock = lock_for_walk();
  dl_iterate_phdr([](dl_phdr_info* info, size_t,
                     void* each) { return (*static_cast<decltype(step)*>(each))(*info); },
                  &step);
  if (thrown) std::rethrow_exception(thrown);
}

std::vector<std::string> LoadedObject::paths_of(bool (*is_wanted)(const LoadedObject&)) {
  std::vector<std::string> paths;
  for_each([&](const LoadedObject& object) {
    if (is_wanted(object)) paths.emplace_back(object.path());
  });
  return paths;
}

std::vector<LoadedObject> LoadedObject::all() {
  std::vector<LoadedObject> objects;
  for_each([&](const LoadedObject& object) { objects.push_back(object); });
  return objects;
}

std::optional<LoadedObject> LoadedObject::holding(const void* address) {
  std::optional<LoadedObject> found;
  for_each([&](const LoadedObject& object) {
    if (!found && object.holds(address)) found = object;
  });
  return found;
}

// The linker has turned these offsets into addresses, unless it could not write them.
template <typename T>
T* LoadedObject::table(int64_t tag) const {
  const uint64_t entry = dynamic_entry(tag);
  if (entry == 0) return nullptr;
  return at<T>(entry < info_.dlpi_addr ? entry : entry - info_.dlpi_addr);
}

LoadedObject::LoadedObject(const dl_phdr_info& info)
    : info_(info), symbols_(table<Symbol>(DT_SYMTAB)), names_(table<char>(DT_STRTAB)) {}

std::span<LoadedObject::Symbol> LoadedObject::exported_symbols() const {
  if (const uint32_t* hash = table<uint32_t>(DT_GNU_HASH)) return in_gnu_hash(hash, symbols_);
  return {symbols_, table<uint32_t>(DT_HASH)[1]};
}

std::vector<LoadedObject::Reference> LoadedObject::references(bool with_own_symbols) const {
  std::vector<Reference> references;
  for (const auto& [start, bytes] : {std::pair(DT_RELA, DT_RELASZ), {DT_JMPREL, DT_PLTRELSZ}}) {
    const std::span all(table<Elf64_Rela>(start), dynamic_entry(bytes) / sizeof(Elf64_Rela));
    for (const Elf64_Rela& relocation : all) {
      const uint64_t index = ELF64_R_SYM(relocation.r_info);
      const bool is_word = relocation.r_offset % sizeof(void*) == 0;
      if (index != STN_UNDEF && (with_own_symbols || symbols_[index].st_shndx == SHN_UNDEF) &&
          is_word)
        references.push_back({symbols_[index], *at<void*>(relocation.r_offset)});
    }
  }
  return references;
}

bool LoadedObject::redefine(Symbol& symbol, void* address) const {
  return write(&symbol.st_value, offset_of(address));
}

bool LoadedObject::hide(Symbol& symbol) const { return write(&symbol.st_value, 0); }

bool LoadedObject::rebind(const Reference& reference, void* address) const {
  return write(&reference.target, reinterpret_cast<uintptr_t>(address));
}

const Elf64_Phdr* LoadedObject::segment_at(const void* address) const {
  for (const Elf64_Phdr& segment : segments()) {
    if (segment.p_type == PT_LOAD && offset_of(address) - segment.p_vaddr < segment.p_memsz)
      return &segment;
  }
  return nullptr;
}

std::span<const Elf64_Dyn> LoadedObject::dynamic_entries() const {
  for (const Elf64_Phdr& segment : segments()) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const Elf64_Dyn* first = at<Elf64_Dyn>(segment.p_vaddr);
    return {first, std::ranges::find(first, std::unreachable_sentinel, DT_NULL, &Elf64_Dyn::d_tag)};
  }
  return {};
}

std::vector<std::string_view> LoadedObject::needed() const {
  std::vector<std::string_view> names;
  for (const Elf64_Dyn& entry : dynamic_entries())
    if (entry.d_tag == DT_NEEDED) names.emplace_back(names_ + entry.d_un.d_val);
  return names;
}

uint64_t LoadedObject::dynamic_entry(int64_t tag) const {
  for (const Elf64_Dyn& entry : dynamic_entries())
    if (entry.d_tag == tag) return entry.d_un.d_val;
  return 0;
}

// After relocation, the linker protects the RELRO segment, up to its last whole page.
int LoadedObject::protection_at(const void* address) const {
  const uint64_t page_bytes = getpagesize();
  const uint64_t page = offset_of(address) / page_bytes;
  for (const Elf64_Phdr& segment : segments()) {
    if (segment.p_type == PT_GNU_RELRO && page >= segment.p_vaddr / page_bytes &&
        page < (segment.p_vaddr + segment.p_memsz) / page_bytes)
      return PROT_READ;
  }
  const uint32_t flags = segment_at(address)->p_flags;
  return PROT_READ | ((flags & PF_W) != 0 ? PROT_WRITE : 0) | ((flags & PF_X) != 0 ? PROT_EXEC : 0);
}

bool LoadedObject::write(void* word, uint64_t value) const {
  void* page = static_cast<char*>(word) - reinterpret_cast<uintptr_t>(word) % getpagesize();
  const int protection = protection_at(word);
  if (mprotect(page, getpagesize(), protection | PROT_WRITE) != 0) return false;
  std::memcpy(word, &value, sizeof value);
  mprotect(page, getpagesize(), protection);
  return true;
}

}  // namespace lc
