#pragma once

#include <cfenv>
#include <cstdint>

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace lc {

// While it lives, no floating-point exception traps on this thread, or on threads that it starts.
// Afterwards the program has its own traps and exception flags back. The rounding mode is left
// alone, since the program's callbacks run meanwhile: sums have sum::DefaultFloatEnvironment.
class MaskedFloatTraps {
 public:
  MaskedFloatTraps(const MaskedFloatTraps&) = delete;
  MaskedFloatTraps& operator=(const MaskedFloatTraps&) = delete;

#ifdef __x86_64__
  // Saving the whole environment costs as much as a small collective, so that is left to programs
  // that have traps. For the others it is enough to read the registers.
  MaskedFloatTraps() {
    uint16_t x87_control = 0;
    asm volatile("fnstcw %0" : "=m"(x87_control));
    has_traps_ = (x87_control & (sse_ >> kSseMaskShift) & kExceptions) != kExceptions;
    if (has_traps_) std::feholdexcept(&callers_);
  }
  ~MaskedFloatTraps() {
    if (has_traps_) {
      std::fesetenv(&callers_);
      return;
    }
    if (const int raised = x87_flags() & ~x87_flags_) std::feclearexcept(raised);
    if (_mm_getcsr() != sse_) _mm_setcsr(sse_);
  }

 private:
  static constexpr unsigned kExceptions = 0x3f;
  static constexpr int kSseMaskShift = 7;

  static int x87_flags() {
    uint16_t status = 0;
    asm volatile("fnstsw %0" : "=a"(status));
    return status & FE_ALL_EXCEPT;
  }

  unsigned sse_ = _mm_getcsr();
  int x87_flags_ = x87_flags();
  bool has_traps_;
#else
  MaskedFloatTraps() { std::feholdexcept(&callers_); }
  ~MaskedFloatTraps() { std::fesetenv(&callers_); }

 private:
#endif
  std::fenv_t callers_;
};

}  // namespace lc
