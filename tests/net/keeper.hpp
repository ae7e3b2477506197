#pragma once

// Keeps the bodies that land, as an engine does for its ranks, and takes them when it is told to.

#include <map>
#include <random>
#include <stdexcept>

#include "net/body_key.hpp"

namespace lc::net {

class Keeper {
 public:
  // The `owner` gives the places, and gets the frames.
  Keeper(Transport& transport, Receiver& owner, const JobKey& key)
      : transport_(transport), owner_(owner), key_(body_key_of(key)) {}

  bool on_landed(JobRank from, ByteView head, const Landed& landed) {
    require(frames_.contains(landed.landing) == (landed.offset > 0));
    if (landed.offset == 0) {
      Body place = owner_.place_body(from, head, landed.body_bytes);
      if (place.bytes.size() < landed.body_bytes) return false;
      place.bytes = place.bytes.first(landed.body_bytes);
      frames_[landed.landing] = {from, {head.begin(), head.end()}, std::move(place)};
    }
    unsettled.push_back(landed);
    if (after_landing) after_landing();
    return true;
  }
  void on_sent_again(Landing landing, ByteView body) {
    require(std::ranges::count(unsettled, landing, &Landed::landing) == 0);
    const std::span<std::byte> place = frames_.at(landing).place.bytes;
    require(body.size() <= place.size());
    ++sent_again;
    copy_bytes(body, place.last(body.size()).data());
    body.empty() ? forget(landing) : deliver(landing);
  }

  Checksum copy(const Landed& landed) {
    return copy_and_digest(key_, landed.bytes,
                           &frames_.at(landed.landing).place.bytes[landed.offset]);
  }
  Verdict take(size_t index = 0) {
    const Landed landed = unsettled.at(index);
    unsettled.erase(unsettled.begin() + static_cast<ptrdiff_t>(index));
    const Verdict verdict = transport_.settle(landed.landing, copy(landed));
    if (verdict == Verdict::kSound) deliver(landed.landing);
    return verdict;
  }
  // Returns whether any was waiting.
  bool take_some() {
    const bool has_any = !unsettled.empty();
    while (!unsettled.empty() && random_() % 3 != 0) take(random_() % unsettled.size());
    return has_any;
  }
  void discard(Landing landing) {
    transport_.discard(landing);
    std::erase_if(unsettled, [&](const Landed& each) { return each.landing == landing; });
    forget(landing);
  }

  std::vector<Landed> unsettled;  // In the order in which they landed.
  std::function<void()> after_landing;
  size_t sent_again = 0;

 private:
  struct KeptFrame {
    JobRank from;
    Bytes head;
    Body place;
  };

  static void require(bool holds) {
    if (!holds) throw std::logic_error("the transport has broken the rules of net/landed.hpp");
  }
  void forget(Landing landing) { frames_.erase(landing); }
  void deliver(Landing landing) {
    KeptFrame frame = std::move(frames_.at(landing));
    forget(landing);
    owner_.on_frame(frame.from, frame.head, std::move(frame.place));
  }

  Transport& transport_;
  Receiver& owner_;
  DigestKey key_;
  std::map<Landing, KeptFrame> frames_;
  std::minstd_rand random_{1};
};

}  // namespace lc::net
