#pragma once

// Where in the program a collective comes from. The ranks compare that by a maximum of a few words,
// which is in flight beside the collective. Its *kind* must always be the same: the library sees
// only the calls that it is made of, and those may begin like another's.
//
// While every rank keeps the order of the text, places need not be alike: one rank may issue from a
// callback what another issues itself. A rank that has left that order (see gate.hpp) *insists* on
// its place, and any other place is then a mismatch. Only the program's own collectives on a rank
// that has kept the order match anything. Labels could not do this, since they must be the same on
// all ranks.
//
// That leaves a callback that fails, where another rank has none and issues its collectives itself.
// So from a failure up to the program's next collective, the ranks must also have added the same
// callbacks in that group.
//
// A name holds a count, which a spare callback on some ranks shifts. That is harmless only while
// callbacks keep their order. Nothing orders those of the program's own futures, so a collective
// that passes one is refused.

#include <array>
#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <utility>

namespace lc::pytorch {

inline int64_t digest_of(const std::string& text) {
  return static_cast<int64_t>(std::hash<std::string>()(text) >> 4);
}

enum class Numbers { kUnknown, kReal, kComplex };

// What is known of a collective at the line that asks for it.
struct Origin {
  std::optional<int64_t> callback;  // The name of the one that asks, unless the program does.
  std::optional<int64_t> added;     // For the program's: the callbacks since its last collective.
  bool insists = false;             // Even if this rank has kept the order.
  bool passes = false;  // An earlier callback, so that its name may be another's on other ranks.
  Numbers numbers = Numbers::kUnknown;
  bool follows_a_message = false;  // This rank has sent one since its last collective.
};

class Place {
 public:
  Place() = default;
  Place(const Origin& origin, bool follows_failure) {
    constexpr int64_t kAnything = INT64_MIN;
    const int64_t name = origin.callback.value_or(0);
    const bool is_named = origin.callback || origin.insists;
    words_ = {origin.insists,  is_named ? name : kAnything, is_named ? -name : kAnything,
              follows_failure, origin.added.value_or(0),    -origin.added.value_or(0),
              origin.passes};
    words_[kReal] = origin.numbers == Numbers::kReal;
    words_[kComplex] = origin.numbers == Numbers::kComplex;
    words_[kMessage] = origin.follows_a_message;
  }

  void set_kind(const std::string& kind) {
    words_[kKind] = digest_of(kind);
    words_[kKind + 1] = -words_[kKind];
  }

  // To be replaced by the maximum over all ranks, who then have the same answers below.
  auto& words() { return words_; }

  bool kinds_differ() const { return differ_at(kKind); }
  bool numbers_differ() const { return words_[kReal] && words_[kComplex]; }
  bool callbacks_differ() const { return differ_at(kAdded); }
  bool anyone_passes() const { return words_[kPasses] != 0; }
  bool follows_a_message() const { return words_[kMessage] != 0; }
  bool differs() const {
    return (words_[kInsists] && differ_at(kName)) || (words_[kFollowsFailure] && differ_at(kAdded));
  }

 private:
  // A digest is followed by its negative, whose maximum tells the lowest.
  enum Word {
    kInsists = 0,
    kName = 1,
    kFollowsFailure = 3,
    kAdded = 4,
    kPasses = 6,
    kKind = 7,
    kReal = 9,
    kComplex = 10,
    kMessage = 11
  };

  bool differ_at(Word word) const { return words_[word] != -words_[word + 1]; }

  std::array<int64_t, kMessage + 1> words_{};
};

// What may have taken this rank out of the text's order, in one group.
class Disturbances {
 public:
  void note_added(const std::string& function) {
    added_ = digest_of(std::to_string(added_) + function);
  }
  int64_t take_added() { return std::exchange(added_, kNoneAdded); }

  void note_turn_brought_forward() { is_out_of_order_ = true; }
  // Of any group. On other ranks it may go on, and issue behind any number of later collectives.
  void note_failed_callback() { may_lack_collectives_ = true; }
  void note_own_failure() {
    follows_failure_ = true;
    failed_among_unlike_ |= has_passed_unlike_;
  }
  // A callback has waited past a collective before which the ranks had added different ones.
  void note_passing_unlike() { has_passed_unlike_ = true; }

  // For each collective as it is issued. One of the program's own, in its turn, restores the order.
  Place place_of(Origin origin, bool callback_is_running) {
    if (origin.added && !callback_is_running) has_passed_unlike_ = false;
    if (origin.added && failed_among_unlike_) origin.added = matching_none();
    origin.insists |= is_out_of_order_ || may_lack_collectives_;
    const Place place(origin, follows_failure_);
    if (!origin.callback && !callback_is_running) is_out_of_order_ = follows_failure_ = false;
    return place;
  }

 private:
  static int64_t matching_none() {
    std::random_device random;
    return std::uniform_int_distribution<int64_t>(1)(random);
  }

  static constexpr int64_t kNoneAdded = 1;  // Zero is for a collective from a callback.

  int64_t added_ = kNoneAdded;
  bool is_out_of_order_ = false;
  bool may_lack_collectives_ = false;
  bool follows_failure_ = false;  // Of one of the group's callbacks, since the program's last call.
  bool has_passed_unlike_ = false;
  bool failed_among_unlike_ = false;
};

}  // namespace lc::pytorch
