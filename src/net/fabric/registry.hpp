#pragma once

// Registers memory with the card once, and remembers that for as long as the memory stays mapped.
//
// Only what is sent or granted is registered. A whole mapping would not do: ours are sparse, and
// registering allocates every page.

#include <functional>
#include <list>

#include "base/cache.hpp"
#include "base/flat_map.hpp"
#include "net/fabric/card.hpp"
#include "net/transport.hpp"

namespace lc::net::fabric {

class Registry {
 public:
  struct Entry;

  // For a node. Beyond this, what is not in use is forgotten.
  static constexpr uint64_t kMostBytes = 150 * kMiB;

  struct Unpin {
    Registry* registry;
    void operator()(Entry* entry) const { registry->unpin(*entry); }
  };
  // Keeps a registration. It must be dropped before the body's owner.
  using Pin = std::unique_ptr<Entry, Unpin>;

  explicit Registry(Card& card) : card_(card) {}

  // With so many processes in all, or as many as before if that is more.
  void share_limit(uint32_t processes) { processes_ = std::max(processes_, processes); }

  // For bytes without a home. The registration ends with the pin.
  Pin pin(std::span<std::byte> bytes, Access access) { return pin(add(bytes, nullptr, access)); }
  Pin pin(Entry& entry) {
    ++entry.pins;
    return {&entry, Unpin{this}};
  }
  // For bytes that lie in `home`. Dropping a pin would cost each write a cache miss, so the caller
  // pins what it still uses only when its hook is called.
  //
  // A lookup costs two misses in a row. But a result is sent to many peers in turn, and a step
  // sends the same pieces in much the same order as the one before last.
  Entry& find_source(std::span<std::byte> bytes, const Home& home) {
    if (last_source_ != nullptr && last_source_->serves(bytes)) return *last_source_;
    Entry& entry = guess_ != nullptr && guess_->serves(bytes) ? *guess_ : find(bytes, home);
    if (last_source_ != nullptr && &entry != guess_) last_source_->next = &entry;
    guess_ = entry.next;
    return *(last_source_ = &entry);
  }
  void before_forgetting(std::function<void()> hook) { before_forgetting_ = std::move(hook); }
  void prefetch_next_source() const {
    if (last_source_ != nullptr) prefetch_lines<1>(last_source_);
    if (guess_ != nullptr) prefetch_lines<1>(guess_);
  }
  // Lets go of the pages of memory that has been unmapped.
  void forget_unmapped();
  // Ends every registration, for a card that is closing. Pins may still be dropped.
  void close();

  // The first cache line has all that a write needs.
  struct alignas(kCacheLineBytes) Entry {
    bool serves(std::span<std::byte> some) const {
      return some.data() >= bytes.data() &&
             std::to_address(some.end()) <= std::to_address(bytes.end()) && !mapping.expired();
    }
    Target target_of(const std::byte* data) const { return region->target_of(data); }
    // Until the last pin goes. False if the memory has no home.
    bool keep_mapped() {
      kept = mapping.lock();
      is_kept = true;
      return has_home;
    }

    std::span<std::byte> bytes;
    std::weak_ptr<const void> mapping;  // Once that has gone, other pages may have the addresses.
    void* descriptor = nullptr;
    Entry* next = nullptr;  // The one that was wanted after this, the last time.
    uint32_t pins = 0;
    bool has_home;
    bool is_kept = false;
    uint32_t page = 0;  // In `by_page_`.
    std::shared_ptr<const void> kept;
    std::unique_ptr<Region> region;
    std::list<Entry>::iterator position;
  };

 private:
  static uint32_t page_of(const std::byte* data) {
    return reinterpret_cast<uintptr_t>(data) / (4 * kKiB);
  }
  Entry& find(std::span<std::byte> bytes, const Home& home);
  Entry& add(std::span<std::byte> bytes, const Home* home, Access access);
  void unpin(Entry& entry) {
    if (--entry.pins == 0 && (!entry.has_home || entry.is_kept)) let_go(entry);
  }
  void let_go(Entry& entry);
  template <typename Predicate>
  void forget_if(Predicate unwanted);

  Card& card_;
  std::list<Entry> entries_;  // The newest first.
  FlatMap<Entry*> by_page_;   // The newest for a body that starts there.
  Entry* last_source_ = nullptr;
  Entry* guess_ = nullptr;  // Its `next`.
  std::function<void()> before_forgetting_;
  std::vector<std::weak_ptr<const void>> mappings_;  // Of the entries, each once.
  uint64_t bytes_ = 0;
  uint32_t processes_ = 1;
};

}  // namespace lc::net::fabric
