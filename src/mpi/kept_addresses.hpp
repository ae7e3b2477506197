#pragma once

#include <map>
#include <string_view>

namespace lc::mpi {

struct Function {
  void* real;
  void* ours;
};

using Functions = std::map<std::string_view, Function>;

// Other libraries' constructors have run before the shim's, when dlsym still gave MPI's own
// functions. They may keep those in any page of variables or of anonymous memory that is in use.
void redirect_kept_addresses(const Functions& functions);

}  // namespace lc::mpi
