#pragma once

// The communicators that one progress engine serves. A turn looks only at those that are *awake*,
// so a call costs the same beside any number of idle ones.
//
// One that has long been idle is *parked*, unless it is the last: it tells its ranks which bell to
// ring (shm/bells.hpp), and is then polled once more. So either that poll sees a rank's entry, or
// the rank sees the bell. It wakes when that rings, or when somebody asks for it by its id.

#include <algorithm>
#include <memory>
#include <optional>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "shm/bells.hpp"

namespace lc::runtime {

template <typename Driver>
class Served {
 public:
  // Longer than the gaps between the calls of a step, and short enough that a program which goes
  // round many communicators has only a few awake.
  static constexpr uint32_t kPollsUntilParked = 256;

  explicit Served(shm::Bells& bells) : bells_(bells) {}

  size_t size() const { return all_.size(); }
  auto all() const { return std::views::transform(all_, driver_of); }
  auto awake() const { return std::views::transform(awake_, driver_of); }

  Driver& add(std::unique_ptr<Driver> driver) {
    const CommId id = driver->id();
    if (by_id_.contains(id)) throw Error(LC_ERR_RESOURCE, "its engine serves that id already");
    awake_.reserve(std::bit_ceil(size() + 1));
    all_.reserve(awake_.capacity());
    auto entry = std::make_unique<Entry>(std::move(driver), id, size());
    by_id_[id] = entry.get();
    return wake(*all_.emplace_back(std::move(entry)));
  }
  // The last one takes over the bell of each that goes, and so wakes.
  template <typename Predicate>
  void remove_if(Predicate goes) {
    for (size_t index = size(); index-- > 0;) {
      if (!goes(*all_[index]->driver)) continue;
      by_id_.erase(all_[index]->id);
      std::erase(awake_, all_[index].get());
      std::swap(all_[index], all_.back());
      all_.pop_back();
      if (index == size()) continue;
      all_[index]->bell = index;
      wake(*all_[index]);
    }
  }

  // Wakes it.
  Driver* find(CommId id) {
    for (Entry* entry : awake_) {
      if (entry->id == id) return entry->driver.get();
    }
    const auto found = by_id_.find(id);
    return found != by_id_.end() ? &wake(*found->second) : nullptr;
  }

  // Returns whether any has progressed.
  bool poll(Time now) {
    if (awake_.size() < size()) answer_bells();
    bool progressed = false;
    for (Entry* entry : awake_) progressed |= entry->driver->poll(now);
    return (awake_.size() > 1 && park_the_idle(now)) || progressed;
  }

 private:
  struct Entry {
    Entry(std::unique_ptr<Driver> its_driver, CommId its_id, uint32_t its_bell)
        : driver(std::move(its_driver)), id(its_id), bell(its_bell) {}

    std::unique_ptr<Driver> driver;
    CommId id;
    uint32_t bell;  // Its index in `all_`.
    uint32_t idle_polls = 0;
    bool is_awake = false;
  };

  static constexpr auto driver_of = [](const auto& entry) -> Driver& { return *entry->driver; };

  // Never allocates.
  Driver& wake(Entry& entry) {
    entry.idle_polls = 0;
    if (!std::exchange(entry.is_awake, true)) {
      entry.driver->set_bell(std::nullopt);
      awake_.push_back(&entry);
    }
    return *entry.driver;
  }

  void answer_bells() {
    bells_.answer_all([&](uint32_t bell) {
      for (size_t index = bell; index < size(); index += shm::Bells::kCount) wake(*all_[index]);
    });
  }

  // Returns whether a last poll has progressed.
  bool park_the_idle(Time now) {
    bool progressed = false;
    for (size_t index = awake_.size(); index-- > 0 && awake_.size() > 1;) {
      Entry& entry = *awake_[index];
      entry.idle_polls = entry.driver->is_idle() ? entry.idle_polls + 1 : 0;
      if (entry.idle_polls < kPollsUntilParked) continue;
      entry.driver->set_bell(entry.bell);
      entry.is_awake = false;
      awake_.erase(awake_.begin() + index);
      if (!entry.driver->poll(now) && entry.driver->is_idle()) continue;
      wake(entry);
      progressed = true;
    }
    return progressed;
  }

  shm::Bells& bells_;
  std::vector<Entry*> awake_;
  std::vector<std::unique_ptr<Entry>> all_;
  std::unordered_map<CommId, Entry*> by_id_;
};

}  // namespace lc::runtime
