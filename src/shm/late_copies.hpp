#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "protocol/core/ledger.hpp"
#include "shm/address.hpp"

namespace lc::shm {

// Where one rank has staged its private inputs after a refused read: see runtime/lent_inputs.hpp.
struct LateCopies {
  struct Copy {
    Seq seq;
    uint64_t of;  // A private address.
    uint64_t bytes;
    Address at;
  };

  // Operations may share an input. The newest one's copy is kept longest.
  std::optional<Address> find(uint64_t address, uint64_t bytes) const {
    const Copy* newest = nullptr;
    for (const Copy& copy : by_slot) {
      const bool covers = address >= copy.of && address + bytes <= copy.of + copy.bytes;
      if (covers && (newest == nullptr || copy.seq > newest->seq)) newest = &copy;
    }
    return newest ? std::optional(newest->at + (address - newest->of)) : std::nullopt;
  }

  std::atomic<bool> made;  // Stored last, and once.
  std::array<Copy, protocol::kWindow> by_slot;
};

}  // namespace lc::shm
