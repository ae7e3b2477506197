#include "net/fabric/registry.hpp"

#include <unistd.h>

#include <algorithm>

namespace lc::net::fabric {
namespace {

// A card has room for only so many.
constexpr size_t kMostEntries = 8192;

// The card pins whole pages anyway, and the next body there may be a little longer.
std::span<std::byte> whole_pages(std::span<std::byte> bytes) {
  const uint64_t page_bytes = ::sysconf(_SC_PAGESIZE);
  const uint64_t lead = reinterpret_cast<uintptr_t>(bytes.data()) % page_bytes;
  return {bytes.data() - lead, round_up(lead + bytes.size(), page_bytes)};
}

}  // namespace

template <typename Predicate>
void Registry::forget_if(Predicate unwanted) {
  before_forgetting_();
  const size_t forgotten = entries_.remove_if([&](const Entry& entry) {
    const bool goes = entry.pins == 0 && unwanted(entry);
    if (goes) bytes_ -= entry.bytes.size();
    return goes;
  });
  if (forgotten == 0) return;
  by_page_ = {};
  last_source_ = guess_ = nullptr;
  for (Entry& entry : entries_) entry.next = nullptr;
  for (Entry& entry : entries_) {
    if (entry.has_home) by_page_.find_or_add(entry.page, &entry);
  }
}

void Registry::forget_unmapped() {
  if (std::erase_if(mappings_, [](const auto& mapping) { return mapping.expired(); }) > 0)
    forget_if([](const Entry& entry) { return entry.mapping.expired(); });
}

void Registry::close() {
  for (Entry& entry : entries_) entry.region.reset();
}

// Bodies are longer than a page, so two that start in the same one have the same place. The longer
// then serves both.
Registry::Entry& Registry::find(std::span<std::byte> bytes, const Home& home) {
  const uint32_t page = page_of(bytes.data());
  Entry* const* known = by_page_.find(page);
  if (known != nullptr && (*known)->serves(bytes)) return **known;
  Entry& entry = add(whole_pages(bytes), &home, Access::kSource);
  entry.page = page;
  by_page_.find_or_add(page) = &entry;
  return entry;
}

Registry::Entry& Registry::add(std::span<std::byte> bytes, const Home* home, Access access) {
  if (bytes_ + bytes.size() > kMostBytes / processes_ || entries_.size() >= kMostEntries)
    forget_if([](const Entry&) { return true; });
  const auto is_its_mapping = [home](const auto& some) {
    return !some.owner_before(home->mapping) && !home->mapping.owner_before(some);
  };
  if (home != nullptr && std::ranges::none_of(mappings_, is_its_mapping))
    mappings_.push_back(home->mapping);
  Entry& entry = entries_.emplace_front(Entry{
      .bytes = bytes, .has_home = home != nullptr, .region = card_.register_memory(bytes, access)});
  entry.descriptor = entry.region->descriptor;
  if (home != nullptr) entry.mapping = home->mapping;
  entry.position = entries_.begin();
  bytes_ += bytes.size();
  return entry;
}

void Registry::let_go(Entry& entry) {
  entry.is_kept = false;
  entry.kept.reset();
  if (entry.has_home) return;
  bytes_ -= entry.bytes.size();
  entries_.erase(entry.position);
}

}  // namespace lc::net::fabric
