#pragma once

#include <stdexcept>
#include <string>

#include "latecomer/latecomer.h"

namespace lc {

// An expected failure on its way to the user. The C API turns it into a status and a text.
class Error : public std::runtime_error {
 public:
  Error(lc_status status, const std::string& text) : std::runtime_error(text), status_(status) {}
  lc_status status() const { return status_; }

 private:
  lc_status status_;
};

// Throws "cannot <action>: <errno's text>".
[[noreturn]] void throw_errno(lc_status status, const std::string& action);

}  // namespace lc
