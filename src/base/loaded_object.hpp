#pragma once

#include <link.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lc {

// The dynamic linker's tables of the program or of one shared library, as they lie in memory.
class LoadedObject {
 public:
  using Symbol = Elf64_Sym;
  // A word that the linker fills with the address of another object's symbol.
  struct Reference {
    const Symbol& symbol;
    void*& target;
  };

  // In the linker's order. Another thread's dlclose waits meanwhile, so `visit` must not call
  // dlopen or dlsym, and what it keeps must be a copy.
  static void for_each(const std::function<void(const LoadedObject&)>& visit);
  // Those for which that returns true.
  static std::vector<std::string> paths_of(bool (*is_wanted)(const LoadedObject&));
  // The first is the program. The others last only while the caller holds the linker's lock, as
  // a constructor does.
  static std::vector<LoadedObject> all();
  static std::optional<LoadedObject> holding(const void* address);

  const char* path() const { return info_.dlpi_name; }
  bool holds(const void* address) const { return segment_at(address) != nullptr; }
  std::string_view soname() const { return names_ + dynamic_entry(DT_SONAME); }
  // The libraries that it links, by soname or, if they have none, as the linker was given them.
  std::vector<std::string_view> needed() const;
  bool asks_to_be_first() const { return (dynamic_entry(DT_FLAGS_1) & DF_1_INITFIRST) != 0; }
  // How many objects the process had ever loaded when this one was found.
  uint64_t loads_so_far() const { return info_.dlpi_adds; }

  std::span<Symbol> exported_symbols() const;
  const char* name_of(const Symbol& symbol) const { return names_ + symbol.st_name; }
  void* address_of(const Symbol& symbol) const { return at<void>(symbol.st_value); }
  // Another object may also stand in for a symbol that this one defines.
  std::vector<Reference> references(bool with_own_symbols = false) const;

  // These return false if the system forbids the change. `address` may be in any object.
  bool redefine(Symbol& symbol, void* address) const;
  bool hide(Symbol& symbol) const;  // From all later searches.
  bool rebind(const Reference& reference, void* address) const;

 private:
  explicit LoadedObject(const dl_phdr_info& info);

  template <typename T>
  T* at(uint64_t offset) const {
    return reinterpret_cast<T*>(info_.dlpi_addr + offset);  // NOLINT(performance-no-int-to-ptr)
  }
  uint64_t offset_of(const void* address) const {
    return reinterpret_cast<uintptr_t>(address) - info_.dlpi_addr;
  }
  std::span<const Elf64_Phdr> segments() const { return {info_.dlpi_phdr, info_.dlpi_phnum}; }
  const Elf64_Phdr* segment_at(const void* address) const;
  std::span<const Elf64_Dyn> dynamic_entries() const;
  uint64_t dynamic_entry(int64_t tag) const;  // Zero if there is none.
  template <typename T>
  T* table(int64_t tag) const;
  // As the linker has left it. The object must hold `address`.
  int protection_at(const void* address) const;
  bool write(void* word, uint64_t value) const;

  dl_phdr_info info_;
  Symbol* symbols_;
  const char* names_;
};

}  // namespace lc
