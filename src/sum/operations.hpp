#pragma once

// The reductions that need no more state than an element. Each lifts an element into a state,
// merges two states, and lowers a state into an element again. Apart from the baselines' plain
// floating-point sum, merging is associative and commutative to the last bit.

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstdint>
#include <functional>
#include <limits>

#include "sum/float16.hpp"

namespace lc::sum {

template <typename T, typename Merge>
struct Plain {
  using Element = T;
  static T lift(T element) { return element; }
  static T merge(T a, T b) { return static_cast<T>(Merge()(a, b)); }
  static T lower(T state) { return state; }
};

template <typename T, typename Merge>
struct Logical : Plain<T, Merge> {
  static T lift(T element) { return element != 0; }
};

// The minimum (Better is std::less<>) or the maximum (std::greater<>).
template <typename T, typename Better>
struct Extreme {
  using Element = T;
  static T lift(T element) { return element; }
  static T merge(T a, T b) { return Better()(b, a) ? b : a; }
  static T lower(T state) { return state; }
};

// Floats are compared as integer keys, in which -0 is less than +0 and every NaN is the one key
// that beats all others.
template <FloatElement T, typename Better>
struct Extreme<T, Better> {
  using Element = std::conditional_t<sizeof(T) == 8, int64_t,
                                     std::conditional_t<sizeof(T) == 4, int32_t, int16_t>>;
  using Key = Element;

  static Key lift(Element bits) { return (bits & kMagnitude) > kInfinity ? kNanKey : flip(bits); }
  static Key merge(Key a, Key b) { return Better()(b, a) ? b : a; }
  static Element lower(Key key) { return key == kNanKey ? kNan : flip(key); }

 private:
  static constexpr Key kMagnitude = std::numeric_limits<Key>::max();
  static constexpr Key kInfinity = std::bit_cast<Key>(std::numeric_limits<T>::infinity());
  static constexpr Key kNan = std::bit_cast<Key>(std::numeric_limits<T>::quiet_NaN());
  static constexpr Key kNanKey = Better()(0, 1) ? ~kMagnitude : kMagnitude;

  // Between sign-and-magnitude order and two's complement order, either way.
  static Key flip(Key bits) { return bits < 0 ? bits ^ kMagnitude : bits; }
};

template <typename T, typename Better>
struct ExtremeLocation {
  using Value = Extreme<T, Better>;
  using Word = typename Value::Element;
  // The index is read together with the padding after it, so that the padding can be cleared.
  struct Element {
    Word value;
    Word index;
  };

  static Element lift(Element pair) {
    return {Value::lift(pair.value), static_cast<int32_t>(pair.index)};
  }
  static Element merge(Element a, Element b) {
    const Word winner = Better()(b.value, a.value) ? b.index : a.index;
    return {Value::merge(a.value, b.value),
            a.value == b.value ? std::min(a.index, b.index) : winner};
  }
  static Element lower(Element pair) {
    return {Value::lower(pair.value), static_cast<Word>(static_cast<uint32_t>(pair.index))};
  }
};

// The index is a float too. As keys, indices have a total order, so ties fall the same way always.
template <std::floating_point T, typename Better>
struct ExtremePair : ExtremeLocation<T, Better> {
  using Element = typename ExtremeLocation<T, Better>::Element;
  using Value = Extreme<T, Better>;
  using Index = Extreme<T, std::less<>>;

  static Element lift(Element pair) { return {Value::lift(pair.value), Index::lift(pair.index)}; }
  static Element lower(Element pair) {
    return {Value::lower(pair.value), Index::lower(pair.index)};
  }
};

}  // namespace lc::sum
