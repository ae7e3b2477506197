#include <fmt/format.h>

#include "runtime/api_support.hpp"
#include "runtime/wording.hpp"

namespace lc::runtime {

namespace {

thread_local std::string last_error;

void set_last_error(const char* function, lc_comm* comm, std::string_view text) {
  const std::string who =
      comm ? name_self(*unwrap(comm).process(), unwrap(comm).group()) + ": " : "";
  last_error = fmt::format("{}{}: {}", who, function, text);
}

}  // namespace

lc_status report_exception(const char* function, lc_comm* comm) noexcept {
  try {
    throw;
  } catch (const Error& error) {
    if (error.status() == LC_ERR_FAILED) {
      last_error = error.what();  // It names the rank and the call already.
    } else {
      set_last_error(function, comm, error.what());
    }
    return error.status();
  } catch (const std::exception& error) {
    set_last_error(function, comm, error.what());
    return LC_ERR_RESOURCE;
  }
}

}  // namespace lc::runtime

const char* lc_last_error() { return lc::runtime::last_error.c_str(); }

const char* lc_status_name(lc_status status) {
  switch (status) {
    case LC_OK:
      return "LC_OK";
    case LC_ERR_ARGUMENT:
      return "LC_ERR_ARGUMENT";
    case LC_ERR_FAILED:
      return "LC_ERR_FAILED";
    case LC_ERR_STARTUP:
      return "LC_ERR_STARTUP";
    case LC_ERR_RESOURCE:
      return "LC_ERR_RESOURCE";
    case LC_ERR_NO_QUORUM:
      return "LC_ERR_NO_QUORUM";
    case LC_READY:
      return "LC_READY";
    case LC_PENDING:
      return "LC_PENDING";
  }
  return "an unknown status";
}
