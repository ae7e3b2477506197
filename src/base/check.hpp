#pragma once

namespace lc {

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace lc

// Asserts an invariant in every build: stopping is better than a wrong sum. Never for wire input.
#define LC_CHECK(condition)                                                                   \
  (__builtin_expect(!(condition), 0) ? ::lc::invariant_broken(#condition, __FILE__, __LINE__) \
                                     : void())
