#include "net/fabric/domain.hpp"

#include <fmt/format.h>
#include <linux/filter.h>
#include <poll.h>
#include <rdma/fi_cm.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/folder.hpp"
#include "base/limits.hpp"
#include "net/socket.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kCompletionQueueEntries = 4096;
// What the registry may hold, and the provider's own buffers. docs/networks.md has the sum.
constexpr uint64_t kMostLockedBytes = 256 * kMiB;

struct Registration final : Region {
  Object<fid_mr> object;
};

// `open` is given the place for the new object, and returns a status.
template <typename T, typename Open>
int open_into(Object<T>& object, Open open) {
  T* opened = nullptr;
  const int status = open(&opened);
  if (status == 0) object.reset(opened);
  return status;
}

// A peer may still hold keys for an endpoint that has closed, and a card may give out the same keys
// again. So a process never listens at the same address twice.
bool is_new(const Bytes& address) {
  static std::mutex mutex;
  static std::set<Bytes> used;
  const std::lock_guard lock(mutex);
  return used.insert(address).second;
}

Bytes name_of(fid_ep& endpoint) {
  Bytes name(4 * kKiB);  // Some providers exceed FI_NAME_MAX.
  size_t bytes = name.size();
  require(fi_getname(&endpoint.fid, name.data(), &bytes), "name the endpoint");
  return {name.begin(), name.begin() + bytes};
}

// libfabric offers no way to its listening socket, so that is found by its address. A filter drops
// all new calls. Those that came first are taken away before the provider, which is passive, looks.
void shut_out_callers(ByteView name) {
  sockaddr_in address{};
  std::memcpy(&address, name.data(), std::min(name.size(), sizeof address));
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  for (const std::string& entry : names_in("/proc/thread-self/fd")) {
    const int fd = parse_number<int>(entry).value_or(-1);
    int listens = 0;
    socklen_t size = sizeof listens;
    ::getsockopt(fd, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size);
    if (listens == 0 || local_endpoint(fd) != from_sockaddr(address)) continue;
    if (::setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) break;
    for (pollfd waiting{fd, POLLIN}; ::poll(&waiting, 1, 0) > 0 && accept_tcp(fd);) continue;
    return;
  }
  throw Error(LC_ERR_STARTUP, "cannot keep strangers from the port that libfabric sends from");
}

std::string advice_on_locked_memory() {
  const uint64_t limit_bytes = locked_memory_limit_bytes();
  if (limit_bytes == kUnlimited) return "";
  return fmt::format(
      ". The limit on locked memory (ulimit -l) is {} MiB: raise it to {} MiB or to unlimited, or "
      "set LATECOMER_TRANSPORT=tcp",
      limit_bytes / kMiB, std::max(kMostLockedBytes, 2 * limit_bytes) / kMiB);
}

}  // namespace

std::string describe_status(ssize_t status) {
  return library().strerror(static_cast<int>(-status));
}

void require(ssize_t status, const char* action) {
  if (status == 0) return;
  throw Error(LC_ERR_RESOURCE,
              fmt::format("libfabric cannot {}: {}{}", action, describe_status(status),
                          status == -FI_ENOMEM ? advice_on_locked_memory() : ""));
}

Domain::Domain(const std::string& provider, uint32_t ip) {
  // Or one thread would change the variable while libfabric reads it for another.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  info_ = find_provider(provider, ip);
  // One receive queue for all peers. With one for each, rxm frees it when its connection ends, and
  // then crashes posting to it if a packet was still unread (1.17 to 2.3).
  std::optional<TemporaryVariable> shared_queue;
  if (is_rxm()) shared_queue.emplace("FI_OFI_RXM_USE_SRX", "1", /*overrides=*/true);
  fi_av_attr routes{.type = FI_AV_UNSPEC};
  const auto fabric = [&](auto** out) {
    return library().fabric(info_->fabric_attr, out, nullptr);
  };
  const auto domain = [&](auto** out) {
    return fi_domain(fabric_.get(), info_.get(), out, nullptr);
  };
  const auto table = [&](auto** out) { return fi_av_open(domain_.get(), &routes, out, nullptr); };
  require(open_into(fabric_, fabric), "open the fabric");
  require(open_into(domain_, domain), "open the domain");
  check_locked_memory_limit();
  require(open_into(routes_, table), "open an address vector");
  open_completion_queue();
  open_endpoint();
  for (std::vector<Object<fid_ep>> refused; has_mode(FI_MR_PROV_KEY) && !is_new(address());) {
    refused.push_back(std::move(endpoint_));
    open_endpoint();
  }
  if (core_provider() == "net" || core_provider() == "tcp") open_sender();
}

// These providers believe a caller that names a peer's port, and then send it what is for that
// peer. So all is sent from a second endpoint, which nobody can call. That also keeps two
// connections from crossing, after which `net` 1.17 may reset the one that won.
void Domain::open_sender() {
  sender_ = bound_endpoint();
  require(fi_enable(sender_.get()), "enable the endpoint");
  shut_out_callers(name_of(*sender_));
}

std::string_view Domain::core_provider() const {
  const std::string_view name = info_->fabric_attr->prov_name;
  return name.substr(0, name.find(';'));
}

bool Domain::is_rxm() const {
  return std::string_view(info_->fabric_attr->prov_name).ends_with(";ofi_rxm");
}

bool Domain::is_rxm_on_verbs() const {
  return std::string_view(info_->fabric_attr->prov_name) == "verbs;ofi_rxm";
}

// A privileged process may exceed its limit, so a low one is put to the test.
void Domain::check_locked_memory_limit() {
  const uint64_t limit_bytes = locked_memory_limit_bytes();
  if (!has_mode(FI_MR_ALLOCATED) || limit_bytes >= kMostLockedBytes) return;
  Bytes trial(limit_bytes + 1);
  Object<fid_mr> registration;
  if (try_to_register(registration, trial, FI_REMOTE_WRITE) == 0) return;
  throw Error(LC_ERR_STARTUP, fmt::format("libfabric's {} needs to lock more memory{}",
                                          core_provider(), advice_on_locked_memory()));
}

void Domain::open_completion_queue() {
  fi_cq_attr wanted{
      .size = kCompletionQueueEntries, .format = FI_CQ_FORMAT_DATA, .wait_obj = FI_WAIT_FD};
  const auto queue = [&](auto** out) { return fi_cq_open(domain_.get(), &wanted, out, nullptr); };
  if (open_into(completions_, queue) == 0) {
    if (fi_control(&completions_->fid, FI_GETWAIT, &wait_fd_) != 0) wait_fd_ = -1;
    return;
  }
  wanted.wait_obj = FI_WAIT_NONE;
  require(open_into(completions_, queue), "open a completion queue");
}

Object<fid_ep> Domain::bound_endpoint() {
  const auto endpoint = [&](auto** out) {
    return fi_endpoint(domain_.get(), info_.get(), out, nullptr);
  };
  Object<fid_ep> opened;
  require(open_into(opened, endpoint), "open an endpoint");
  require(fi_ep_bind(opened.get(), &routes_->fid, 0), "bind the address vector");
  require(fi_ep_bind(opened.get(), &completions_->fid, FI_TRANSMIT | FI_RECV), "bind a queue");
  return opened;
}

// Every rank needs an address, but few ever run an engine. Where the address is known before the
// endpoint is enabled, the others are spared its buffers.
void Domain::open_endpoint() {
  endpoint_ = bound_endpoint();
  enabled_ = false;
  if (!is_rxm_on_verbs()) enable();
}

void Domain::enable() {
  if (!enabled_) require(fi_enable(endpoint_.get()), "enable the endpoint");
  enabled_ = true;
}

Bytes Domain::address() const { return name_of(*endpoint_); }

std::unique_ptr<Region> Domain::register_memory(std::span<std::byte> bytes, Access access) {
  auto region = std::make_unique<Registration>();
  const bool is_target = access == Access::kSourceAndTarget;
  if (!is_target && !has_mode(FI_MR_LOCAL)) return region;
  // rxm opens what may be sent to remote reads, and verbs can send from any registered memory.
  const uint64_t for_packets = FI_RECV | (is_rxm_on_verbs() ? 0 : FI_SEND);
  const uint64_t uses = FI_WRITE | (is_target ? FI_REMOTE_WRITE : for_packets);
  require(try_to_register(region->object, bytes, uses), "register memory");
  if (binds_memory_to_endpoint()) {
    require(fi_mr_bind(region->object.get(), &endpoint_->fid, 0), "bind memory");
    require(fi_mr_enable(region->object.get()), "enable memory");
  }
  region->descriptor = fi_mr_desc(region->object.get());
  region->key = fi_mr_key(region->object.get());
  region->origin = has_mode(FI_MR_VIRT_ADDR) ? 0 : reinterpret_cast<uintptr_t>(bytes.data());
  return region;
}

// Where the choice is ours, a key is one that a stranger would have to guess.
int Domain::try_to_register(Object<fid_mr>& registration, std::span<std::byte> bytes,
                            uint64_t access) {
  const size_t key_bits = 8 * std::clamp<size_t>(info_->domain_attr->mr_key_size, 1, 8);
  const Mac secret = compute_quick_mac(key_seed_, bytes_of(++keys_made_));
  const uint64_t key = WireReader(secret).get<uint64_t>() >> (64 - key_bits);
  return open_into(registration, [&](auto** out) {
    return fi_mr_reg(domain_.get(), bytes.data(), bytes.size(), access, 0, key, 0, out, nullptr);
  });
}

}  // namespace lc::net::fabric
