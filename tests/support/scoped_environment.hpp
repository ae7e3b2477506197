#pragma once

#include <cstdlib>
#include <initializer_list>
#include <string>
#include <utility>
#include <vector>

namespace lc::testing {

// Sets variables, and unsets them at the end of its scope.
class ScopedEnvironment {
 public:
  ScopedEnvironment(std::initializer_list<std::pair<std::string, std::string>> variables)
      : variables_(variables) {
    for (const auto& [name, value] : variables_) setenv(name.c_str(), value.c_str(), 1);
  }
  ScopedEnvironment(const ScopedEnvironment&) = delete;
  ~ScopedEnvironment() {
    for (const auto& variable : variables_) unsetenv(variable.first.c_str());
  }

 private:
  std::vector<std::pair<std::string, std::string>> variables_;
};

}  // namespace lc::testing
