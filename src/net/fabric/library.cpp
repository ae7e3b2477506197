#include "net/fabric/library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <list>
#include <map>
#include <mutex>
#include <vector>

#include "base/error.hpp"
#include "net/endpoint.hpp"
#include "net/fabric/card.hpp"
#include "net/fabric/private_copy.hpp"

namespace lc::net::fabric {
namespace {

constexpr uint32_t kApiVersion = FI_VERSION(1, 11);
// It reaches only this machine, so it is for tests, and never chosen unless it is named.
constexpr std::string_view kSharedMemory = "shm";

// Debian's libfabric brings in libinfinipath, which takes these signals over as it loads and turns
// them into exit(1).
class KeptSignals {
 public:
  KeptSignals() {
    for (const int signal : {SIGINT, SIGILL, SIGABRT, SIGBUS, SIGSEGV, SIGTERM})
      ::sigaction(signal, nullptr, &actions_[signal]);
  }
  KeptSignals(const KeptSignals&) = delete;
  ~KeptSignals() {
    for (const auto& [signal, action] : actions_) ::sigaction(signal, &action, nullptr);
  }

 private:
  std::map<int, struct sigaction> actions_;
};

template <typename Function>
void find_function(void* handle, const char* name, Function& function) {
  function = reinterpret_cast<Function>(::dlsym(handle, name));
  if (function == nullptr) throw Error(LC_ERR_STARTUP, fmt::format("libfabric lacks {}", name));
}

// Software providers neither cache registrations nor lock memory, and so need no settings.
bool machine_has_cards() {
  return ::access("/dev/infiniband", F_OK) == 0 || ::access("/dev/cxi0", F_OK) == 0;
}

// These are read once, when a provider is first asked for.
void start_providers_for_cards(const Library& loaded, const PrivateProviders& plugins) {
  // The cache hears of unmapped memory by patching the C library. That displaces UCX's patch, and
  // misses allocators that have a munmap of their own. The card would then use the old pages.
  const TemporaryVariable no_cache("FI_MR_CACHE_MAX_COUNT", "0", /*overrides=*/true);
  const TemporaryVariable own_plugins("FI_PROVIDER_PATH", plugins.path(), /*overrides=*/true);
  // A longer packet would be fetched by a remote read, or go in segments. rxm 1.17 loops for ever
  // if a connection ends between two of those.
  const TemporaryVariable buffer_bytes("FI_OFI_RXM_BUFFER_SIZE",
                                       std::to_string(kPacketBytes).c_str(), /*overrides=*/true);
  // For all peers together. rxm locks its buffers 1,024 at a time, and needs some to spare.
  const TemporaryVariable receives("FI_OFI_RXM_MSG_RX_SIZE", "896");
  const TemporaryVariable sends_for_peer("FI_OFI_RXM_MSG_TX_SIZE", "64");
  fi_info* providers = nullptr;
  if (loaded.getinfo(kApiVersion, nullptr, nullptr, FI_PROV_ATTR_ONLY, nullptr, &providers) == 0)
    loaded.freeinfo(providers);
}

Library load() {
  const KeptSignals kept;
  void* original = ::dlopen("libfabric.so.1", RTLD_NOW | RTLD_LOCAL);
  if (original == nullptr) {
    throw Error(LC_ERR_STARTUP, fmt::format("cannot load libfabric: {}", ::dlerror()));
  }
  const bool has_cards = machine_has_cards();
  void* handle = has_cards ? open_private_copy(original) : original;
  Library loaded{};
  find_function(handle, "fi_getinfo", loaded.getinfo);
  find_function(handle, "fi_dupinfo", loaded.dupinfo);
  find_function(handle, "fi_freeinfo", loaded.freeinfo);
  find_function(handle, "fi_fabric", loaded.fabric);
  find_function(handle, "fi_strerror", loaded.strerror);
  if (has_cards) start_providers_for_cards(loaded, PrivateProviders(original, handle));
  return loaded;
}

enum class Writes : uint8_t { kPlain, kWithTwoSourcesAndData };

// No ordering is asked for.
Info requirements(const std::string& provider, Writes writes) {
  Info hints(library().dupinfo(nullptr));
  if (!hints) throw std::bad_alloc();
  hints->caps = FI_MSG | FI_TAGGED | FI_SEND | FI_RECV | FI_RMA | FI_WRITE | FI_REMOTE_WRITE;
  if (provider != kSharedMemory) hints->caps |= FI_LOCAL_COMM | FI_REMOTE_COMM;
  if (writes != Writes::kPlain) {
    hints->tx_attr->iov_limit = 2;
    hints->domain_attr->cq_data_size = sizeof(uint32_t);
  }
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
  hints->domain_attr->resource_mgmt = FI_RM_ENABLED;
  hints->domain_attr->mr_mode =
      FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY | FI_MR_ENDPOINT;
  if (provider.empty()) return hints;
  hints->fabric_attr->prov_name = ::strdup(provider.c_str());
  // Without a name, any provider would match.
  if (hints->fabric_attr->prov_name == nullptr) throw std::bad_alloc();
  return hints;
}

// The best match, or none. With a `source`, it must listen at that address.
Info query(const std::string& provider, Writes writes, const char* source = nullptr) {
  fi_info* best = nullptr;
  const int status =
      library().getinfo(kApiVersion, source, nullptr, source != nullptr ? FI_SOURCE : 0,
                        requirements(provider, writes).get(), &best);
  return Info(status == 0 ? best : nullptr);
}

// Of the providers that have only plain writes, only Slingshot's is chosen without being named.
// Others, such as ucx, would come before verbs.
std::pair<Info, Writes> best_provider(const std::string& name) {
  Info best = name.empty() ? query("cxi", Writes::kPlain) : nullptr;
  if (best) return {std::move(best), Writes::kPlain};
  best = query(name, Writes::kWithTwoSourcesAndData);
  if (best || name.empty()) return {std::move(best), Writes::kWithTwoSourcesAndData};
  return {query(name, Writes::kPlain), Writes::kPlain};
}

// efa turns a write with two sources into packets, and psm3 misplaces the second (2.1 to 2.8).
bool mishandles_two_sources(std::string_view provider) {
  return provider == "efa" || provider == "psm3";
}

// To add a name, setenv would free the list that the program's other threads may be reading. So a
// longer list takes its place, and none is ever freed.
void add_to_environment(const char* name, const char* value) {
  struct Addition {
    std::string entry;
    std::vector<char*> list;
  };
  static std::mutex mutex;
  static auto& additions = *new std::list<Addition>;
  const std::lock_guard lock(mutex);
  Addition& added = additions.emplace_back(Addition{.entry = fmt::format("{}={}", name, value)});
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry)
    added.list.push_back(*entry);
  added.list.insert(added.list.end(), {added.entry.data(), nullptr});
  std::atomic_ref(environ).store(added.list.data());
}

}  // namespace

TemporaryVariable::TemporaryVariable(const char* name, const char* value, bool overrides)
    : name_(name) {
  if (const char* before = ::getenv(name)) before_ = before;
  if (!before_) add_to_environment(name, value);
  if (before_ && overrides) ::setenv(name, value, 1);
}

TemporaryVariable::~TemporaryVariable() {
  before_ ? ::setenv(name_, before_->c_str(), 1) : ::unsetenv(name_);
}

const Library& library() {
  static const Library loaded = load();
  return loaded;
}

Info find_provider(const std::string& name, uint32_t ip) {
  auto [best, writes] = best_provider(name);
  if (!best) {
    throw Error(LC_ERR_STARTUP,
                fmt::format("libfabric has no provider {}with reliable datagrams and remote writes",
                            name.empty() ? "" : "'" + name + "' "));
  }
  if (std::string_view(best->fabric_attr->prov_name) == "sockets") {
    throw Error(LC_ERR_STARTUP,
                "libfabric's sockets provider blocks for seconds on a cut link: use net or tcp");
  }
  if (std::string_view(best->fabric_attr->prov_name) == "udp;ofi_rxd") {
    throw Error(
        LC_ERR_STARTUP,
        "libfabric's udp;ofi_rxd provider crashes on a stray or damaged packet: use net or tcp");
  }
  if (name == kSharedMemory) return std::move(best);
  const std::string endpoint = to_string({ip, 0});
  Info at_ip =
      query(best->fabric_attr->prov_name, writes, endpoint.substr(0, endpoint.find(':')).c_str());
  Info chosen = std::move(at_ip ? at_ip : best);
  if (writes == Writes::kPlain || mishandles_two_sources(chosen->fabric_attr->prov_name))
    chosen->tx_attr->iov_limit = 1;
  return chosen;
}

}  // namespace lc::net::fabric
