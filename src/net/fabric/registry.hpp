#pragma once

// Registers memory with the card once, and remembers that for as long as the memory stays mapped.
//
// Only what is sent or granted is registered. A whole mapping would not do: ours are sparse, and
// registering allocates every page.

#include <list>

#include "base/flat_map.hpp"
#include "net/fabric/card.hpp"
#include "net/transport.hpp"

namespace lc::net::fabric {

class Registry {
  struct Entry;

 public:
  // Beyond this, what is not in use is forgotten.
  static constexpr uint64_t kMostBytes = 150 * kMiB;

  struct Unpin {
    Registry* registry;
    void operator()(Entry* entry) const { registry->unpin(*entry); }
  };
  // Keeps a registration. It must be dropped before the body's owner.
  using Pin = std::unique_ptr<Entry, Unpin>;

  explicit Registry(Card& card) : card_(card) {}

  // For `bytes`, which lie in `home`. Without one, the registration ends with the pin.
  Pin pin(std::span<std::byte> bytes, const Home* home, Access access) {
    Entry* const* known = home ? by_page_.find(page_of(bytes)) : nullptr;
    Entry& entry = known && (*known)->serves(bytes, access) ? **known : find(bytes, home, access);
    ++entry.pins;
    return {&entry, Unpin{this}};
  }
  // Lets go of the pages of memory that has been unmapped.
  void forget_unmapped();
  // Ends every registration, for a card that is closing. Pins may still be dropped.
  void close();
  uint64_t bytes() const { return bytes_; }

 private:
  struct Entry {
    bool serves(std::span<std::byte> some, Access wanted) const {
      return some.data() >= bytes.data() &&
             std::to_address(some.end()) <= std::to_address(bytes.end()) && access >= wanted &&
             !mapping.expired();
    }

    std::span<std::byte> bytes;
    std::weak_ptr<const void> mapping;  // Once that has gone, other pages may have the addresses.
    std::unique_ptr<Region> region;
    uint32_t pins = 0;
    Access access;
    bool has_home;
    std::list<Entry>::iterator position;
  };

  static uint32_t page_of(std::span<std::byte> bytes) {
    return reinterpret_cast<uintptr_t>(bytes.data()) / (4 * kKiB);
  }
  Entry& find(std::span<std::byte> bytes, const Home* home, Access access);
  Entry& add(std::span<std::byte> bytes, const Home* home, Access access);
  void unpin(Entry& entry) {
    if (--entry.pins == 0 && !entry.has_home) remove(entry);
  }
  void remove(Entry& entry);
  template <typename Predicate>
  void forget_if(Predicate unwanted);

  Card& card_;
  std::list<Entry> entries_;  // The newest first.
  FlatMap<Entry*> by_page_;   // A hint, for bodies that start there.
  uint64_t bytes_ = 0;
};

}  // namespace lc::net::fabric
