#pragma once

// The bodies that this process's receiver keeps (net/landed.hpp). Only opening a landing allocates,
// so that one can be settled anywhere. What may fail, or call the receiver, is left *due* for the
// next poll.

#include <algorithm>
#include <bit>
#include <utility>

#include "net/fabric/wire.hpp"

namespace lc::net::fabric {

class Link;

class Landings {
 public:
  enum class Stage : uint8_t { kEnded, kInSlot, kBetweenStretches, kDamaged };

  // What the transport has verified by itself. A frame that was withdrawn has no body.
  struct SecondCopy {
    Bytes head;
    Body body;
  };
  struct alignas(kCacheLineBytes) Entry {
    bool is_last() const { return offset + write_bytes == body_bytes; }
    bool has_slot() const { return stage == Stage::kInSlot || stage == Stage::kDamaged; }

    Link* link;
    FrameId frame;
    uint64_t body_bytes;
    std::unique_ptr<SecondCopy> second_copy;
    // These six are of the latest write, as its trailer was verified. The slot's may have changed.
    uint64_t serial;
    Checksum body_digest;
    uint64_t offset;  // In the body.
    uint32_t write_bytes;
    uint16_t slot;
    bool is_stretch : 1;

    bool has_new_mark : 1;
    bool is_due : 1;
    Stage stage = Stage::kEnded;
  };
  static_assert(sizeof(Entry) == kCacheLineBytes && kSlotBits <= 16);

  Landing open(Link& link, FrameId frame, uint64_t body_bytes) {
    if (free_.empty()) grow();
    const Landing landing = free_.back();
    free_.pop_back();
    Entry& entry = entries_[landing];
    entry.link = &link;
    entry.frame = frame;
    entry.body_bytes = body_bytes;
    entry.has_new_mark = false;
    return landing;
  }
  void prefetch_next() const {
    if (!free_.empty()) prefetch_lines_for_writing<1>(&entries_[free_.back()]);
  }
  // Valid until the next is opened.
  Entry& operator[](Landing landing) { return entries_[landing]; }
  const Entry& operator[](Landing landing) const { return entries_[landing]; }
  // The number of one that is due is used again only after that.
  void end(Landing landing) noexcept {
    entries_[landing].stage = Stage::kEnded;
    entries_[landing].second_copy.reset();
    if (!entries_[landing].is_due) free_.push_back(landing);
  }

  // This searches them all, and is for the detour.
  std::optional<Landing> find(const Link& link, FrameId frame) const {
    const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.stage != Stage::kEnded && entry.link == &link && entry.frame == frame;
    });
    if (found == entries_.end()) return std::nullopt;
    return found - entries_.begin();
  }

  void make_due(Landing landing) noexcept {
    if (!entries_[landing].is_due) due_.push_back(landing);
    entries_[landing].is_due = true;
  }
  bool has_due() const { return !due_.empty(); }
  Landing pop_due() {
    const Landing landing = due_.back();
    due_.pop_back();
    entries_[landing].is_due = false;
    if (entries_[landing].stage == Stage::kEnded) free_.push_back(landing);
    return landing;
  }

 private:
  [[gnu::cold]] void grow() {
    const size_t room = std::bit_ceil(entries_.size() + 1);
    free_.reserve(room);
    due_.reserve(room);
    entries_.push_back({});
    free_.push_back(entries_.size() - 1);
  }

  std::vector<Entry> entries_;
  std::vector<Landing> free_;
  std::vector<Landing> due_;
};

// The serials of one peer's landings that must not be acknowledged yet. They are few.
class WithheldSerials {
 public:
  // Everything before this may be.
  uint64_t least() const { return least_; }
  void add(uint64_t serial) {
    if (least_ != kNone) others_.push_back(std::max(least_, serial));
    least_ = std::min(least_, serial);
  }
  // If it is there.
  void remove(uint64_t serial) noexcept {
    if (others_.empty()) {
      least_ = serial == least_ ? kNone : least_;
      return;
    }
    const auto found =
        serial == least_ ? std::ranges::min_element(others_) : std::ranges::find(others_, serial);
    if (found == others_.end()) return;
    if (serial == least_) least_ = *found;
    *found = others_.back();
    others_.pop_back();
  }

 private:
  static constexpr uint64_t kNone = UINT64_MAX;

  uint64_t least_ = kNone;
  std::vector<uint64_t> others_;
};

}  // namespace lc::net::fabric
