#include "base/limits.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include "base/types.hpp"

namespace lc {

namespace {

uint64_t soft_limit(auto resource) {
  rlimit limit{};
  const bool limited = ::getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  return limited ? limit.rlim_cur : kUnlimited;
}

}  // namespace

uint64_t file_size_limit_bytes() { return soft_limit(RLIMIT_FSIZE); }

uint64_t address_space_limit_bytes() { return soft_limit(RLIMIT_AS); }

uint64_t open_files_limit() { return soft_limit(RLIMIT_NOFILE); }

uint64_t locked_memory_limit_bytes() { return soft_limit(RLIMIT_MEMLOCK); }

std::string mention_address_space_limit() {
  const uint64_t limit_bytes = address_space_limit_bytes();
  if (limit_bytes == kUnlimited) return "";
  return fmt::format(" within the limit on address space (ulimit -v) of {} MiB",
                     limit_bytes / kMiB);
}

}  // namespace lc
