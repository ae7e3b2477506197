#include "bootstrap/identity.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>

#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

uint64_t digest(std::string_view text) {
  const net::Mac hash = net::compute_mac({}, "identity", {std::as_bytes(std::span(text))});
  return WireReader(hash).get<uint64_t>();
}

// Machines that were restored from one snapshot share a boot id, so the name counts too.
std::string machine() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id + " " + host_name();
}

uint64_t namespace_id(const std::string& kind) {
  struct stat status {};
  ::stat(("/proc/thread-self/ns/" + kind).c_str(), &status);
  return status.st_ino;
}

// The kernel shows a process's descriptors to those with the same credentials, unless it has
// changed its own (a set-uid program, say): then it must be a node by itself.
std::string access_group() {
  const bool open_to_peers =
      ::prctl(PR_GET_DUMPABLE) == 1 && ::access("/proc/thread-self/fd", R_OK) == 0;
  return fmt::format("{} {} {} {} {}", namespace_id("pid"), namespace_id("user"), ::geteuid(),
                     ::getegid(), open_to_peers ? 0 : ::getpid());
}

}  // namespace

Identity own_identity(const Settings& settings) {
  const std::string network = fmt::format("{} {}", machine(), namespace_id("net"));
  const std::string wish = settings.node.empty() ? network : machine() + " named " + settings.node;
  return {.node = digest(access_group() + " " + wish), .network = digest(network)};
}

std::string host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

}  // namespace lc::bootstrap
