#pragma once

#include <rdma/fabric.h>

#include <memory>
#include <optional>
#include <string>

namespace lc::net::fabric {

// What we use of the functions that libfabric exports. The rest of its API is inline.
struct Library {
  decltype(&fi_getinfo) getinfo;
  decltype(&fi_dupinfo) dupinfo;
  decltype(&fi_freeinfo) freeinfo;
  decltype(&fi_fabric) fabric;
  decltype(&fi_strerror) strerror;
};

// Sets a variable of the environment while it lasts. Some of libfabric can be told in no other way.
class TemporaryVariable {
 public:
  TemporaryVariable(const char* name, const char* value, bool overrides = false);
  TemporaryVariable(const TemporaryVariable&) = delete;
  ~TemporaryVariable();

 private:
  const char* name_;
  std::optional<std::string> before_;
};

// Loads libfabric on first use, for good. Throws if it is not installed.
const Library& library();

struct FreeInfo {
  void operator()(fi_info* info) const { library().freeinfo(info); }
};
using Info = std::unique_ptr<fi_info, FreeInfo>;

struct CloseObject {
  template <typename T>
  void operator()(T* object) const {
    fi_close(&object->fid);
  }
};
template <typename T>
using Object = std::unique_ptr<T, CloseObject>;

// The best provider of that name (any, if empty) that can do what we need, on the interface that
// has `ip` if it has such a one. Throws if there is none. If its `iov_limit` is 1, it is to be
// given only *plain* writes: with one source, and no data.
Info find_provider(const std::string& name, uint32_t ip);

}  // namespace lc::net::fabric
