#pragma once

// Every node must make the same plans, and some are worked out in doubles. So the library computes
// with the default rounding and with subnormals, whatever modes the program has chosen.

#include <cfenv>
#include <optional>

namespace lc::runtime {

// Sets this thread's modes while it lives.
class FloatModes {
 public:
  // For a call of the library.
  static FloatModes of_library() {
    ::fegetmode(&programs().emplace());
    return {*programs(), FE_DFL_MODE};  // NOLINT(performance-no-int-to-ptr)
  }
  // For a callback within one.
  static FloatModes of_program() {
    femode_t own{};
    ::fegetmode(&own);
    return {own, programs() ? &*programs() : &own};
  }

  FloatModes(const FloatModes&) = delete;
  FloatModes& operator=(const FloatModes&) = delete;
  ~FloatModes() { ::fesetmode(&before_); }

 private:
  FloatModes(femode_t before, const femode_t* wanted) : before_(before) { ::fesetmode(wanted); }

  static std::optional<femode_t>& programs() {
    thread_local std::optional<femode_t> modes;
    return modes;
  }

  femode_t before_;
};

}  // namespace lc::runtime
