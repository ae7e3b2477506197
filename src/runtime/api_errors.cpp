#include <fmt/format.h>

#include "base/out_of_memory.hpp"
#include "bootstrap/stage.hpp"
#include "runtime/api_support.hpp"
#include "runtime/failure_text.hpp"

namespace lc::runtime {

namespace {

template <typename... Values>
void write_last_error(fmt::format_string<Values...> format, Values&&... values) {
  ErrorText& text = last_error();
  *fmt::format_to_n(text.data(), text.size() - 1, format, std::forward<Values>(values)...).out = 0;
}

void set_last_error(const char* function, lc_comm* handle, const std::exception& error) {
  write_last_error("{}: {}", function, describe_briefly(error));
  if_memory_allows([&] {
    std::string who;
    if (handle) {
      const Communicator& comm = unwrap_inherited(handle);
      who = name_self(*comm.process(), comm.group()) + ": ";
    }
    write_last_error("{}{}: {}", who, function, lc::describe(error));
  });
}

}  // namespace

ErrorText& last_error() {
  thread_local ErrorText text{};
  return text;
}

lc_status report_exception(const char* function, lc_comm* comm) noexcept {
  try {
    throw;
  } catch (const Error& error) {
    if (error.status() == LC_ERR_STARTUP) bootstrap::note_loss(true);
    if (error.status() == LC_ERR_FAILED) {
      write_last_error("{}", error.what());  // It names the rank and the call already.
    } else {
      set_last_error(function, comm, error);
    }
    return error.status();
  } catch (const std::exception& error) {
    set_last_error(function, comm, error);
    return LC_ERR_RESOURCE;
  }
}

}  // namespace lc::runtime

const char* lc_last_error() { return lc::runtime::last_error().data(); }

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
    case LC_ERR_CHECKPOINT_LOST:
      return "LC_ERR_CHECKPOINT_LOST";
  }
  return "an unknown status";
}
