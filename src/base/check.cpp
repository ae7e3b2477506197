#include "base/check.hpp"

#include <cstdio>
#include <cstdlib>

namespace lc {

void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "latecomer: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace lc
