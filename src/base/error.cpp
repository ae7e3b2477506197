#include "base/error.hpp"

#include <cerrno>
#include <system_error>

namespace lc {

void throw_errno(lc_status status, const std::string& action) {
  const int code = errno;
  throw Error(status, "cannot " + action + ": " + std::generic_category().message(code) +
                          (code == EMFILE ? " (see ulimit -n)" : ""));
}

}  // namespace lc
