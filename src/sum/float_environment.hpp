#pragma once

#ifdef __x86_64__
#include <xmmintrin.h>
#else
#include <cfenv>
#endif

namespace lc::sum {

// While it lives: rounding to nearest-even, subnormals honoured, no traps. Afterwards the caller
// has its own modes and exception flags back. Compilers move arithmetic across a change of mode, so
// the arithmetic must be in a function that is not inlined here.
class DefaultFloatEnvironment {
 public:
  DefaultFloatEnvironment(const DefaultFloatEnvironment&) = delete;
  DefaultFloatEnvironment& operator=(const DefaultFloatEnvironment&) = delete;

#ifdef __x86_64__
  // <cfenv> would also save the x87 unit's state, which costs more than a small reduction.
  DefaultFloatEnvironment() {
    if ((callers_ & ~kExceptionFlags) != kDefaultModes) _mm_setcsr(kDefaultModes);
  }
  ~DefaultFloatEnvironment() { _mm_setcsr(callers_); }

 private:
  static constexpr unsigned kExceptionFlags = 0x3f;
  static constexpr unsigned kDefaultModes = 0x1f80;
  unsigned callers_ = _mm_getcsr();
#else
  DefaultFloatEnvironment() {
    std::fegetenv(&callers_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultFloatEnvironment() { std::fesetenv(&callers_); }

 private:
  std::fenv_t callers_;
#endif
};

}  // namespace lc::sum
