#include "net/fabric/port.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_rma.h>

#include <algorithm>

#include "base/error.hpp"
#include "net/poller.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kPacketsPerSlab = 64;
constexpr size_t kPostedReceives = 128;
constexpr size_t kCompletionQueueEntries = 4096;
constexpr size_t kCompletionsPerProgress = 64;
// Some providers leave their descriptor readable for ever, and an idle process would spin on it.
// An honest one may wake us for each Ethernet packet of a pull.
constexpr int kMaxWakesWithoutCompletion = 1000;

void require(ssize_t status, const char* action) {
  if (status == 0) return;
  throw Error(LC_ERR_RESOURCE, fmt::format("libfabric cannot {}: {}", action,
                                           library().strerror(static_cast<int>(-status))));
}

// `open` is given the place for the new object, and returns a status.
template <typename T, typename Open>
int open_into(Object<T>& object, Open open) {
  T* opened = nullptr;
  const int status = open(&opened);
  if (status == 0) object.reset(opened);
  return status;
}

}  // namespace

Port::Port(const std::string& provider, uint32_t ip, Client& client)
    : client_(client), info_(find_provider(provider, ip)) {
  fi_av_attr routes{.type = FI_AV_UNSPEC};
  const auto fabric = [&](auto** out) {
    return library().fabric(info_->fabric_attr, out, nullptr);
  };
  const auto domain = [&](auto** out) {
    return fi_domain(fabric_.get(), info_.get(), out, nullptr);
  };
  const auto table = [&](auto** out) { return fi_av_open(domain_.get(), &routes, out, nullptr); };
  const auto endpoint = [&](auto** out) {
    return fi_endpoint(domain_.get(), info_.get(), out, nullptr);
  };
  require(open_into(fabric_, fabric), "open the fabric");
  require(open_into(domain_, domain), "open the domain");
  require(open_into(routes_, table), "open an address vector");
  open_completion_queue();
  require(open_into(endpoint_, endpoint), "open an endpoint");
  require(fi_ep_bind(endpoint_.get(), &routes_->fid, 0), "bind the address vector");
  require(fi_ep_bind(endpoint_.get(), &completions_->fid, FI_TRANSMIT | FI_RECV), "bind a queue");
  require(fi_enable(endpoint_.get()), "enable the endpoint");
  post_receives();
}

// An endpoint cannot close while registrations are bound to it. Their memory still outlives it.
Port::~Port() {
  if (!has_mode(FI_MR_ENDPOINT)) return;
  for (Region& slab : slabs_) slab.registration.reset();
  for (auto& [where, region] : exposed_) region.registration.reset();
  for (Operation& operation : operations_) operation.target.registration.reset();
}

void Port::open_completion_queue() {
  fi_cq_attr wanted{
      .size = kCompletionQueueEntries, .format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_FD};
  const auto queue = [&](auto** out) { return fi_cq_open(domain_.get(), &wanted, out, nullptr); };
  if (open_into(completions_, queue) == 0) {
    if (fi_control(&completions_->fid, FI_GETWAIT, &wait_fd_) != 0) wait_fd_ = -1;
    return;
  }
  wanted.wait_obj = FI_WAIT_NONE;
  require(open_into(completions_, queue), "open a completion queue");
}

Bytes Port::address() const {
  Bytes name(FI_NAME_MAX);
  size_t bytes = name.size();
  require(fi_getname(&endpoint_->fid, name.data(), &bytes), "name the endpoint");
  name.resize(bytes);
  return name;
}

int Port::register_region(Region& region, uint64_t access) {
  // Where the choice is ours, a key is one that a stranger would have to guess.
  const size_t key_bits = 8 * std::clamp<size_t>(info_->domain_attr->mr_key_size, 1, 8);
  const Mac secret = compute_quick_mac(key_seed_, bytes_of(++keys_made_));
  const uint64_t key = WireReader(secret).get<uint64_t>() >> (64 - key_bits);
  const std::span<std::byte> bytes = region.memory.bytes;
  int status = open_into(region.registration, [&](auto** out) {
    return fi_mr_reg(domain_.get(), bytes.data(), bytes.size(), access, 0, key, 0, out, nullptr);
  });
  if (status != 0 || !has_mode(FI_MR_ENDPOINT)) return status;
  status = fi_mr_bind(region.registration.get(), &endpoint_->fid, 0);
  return status != 0 ? status : fi_mr_enable(region.registration.get());
}

int Port::register_locally(Region& region, uint64_t access) {
  return has_mode(FI_MR_LOCAL) ? register_region(region, access) : 0;
}

// The pool grows to the most that was ever under way, which the links' windows bound.
Port::Operation& Port::take_idle() {
  if (idle_.empty()) {
    auto memory = std::make_shared<Bytes>(kPacketsPerSlab * kPacketBytes);
    Region& slab = slabs_.emplace_back(Region{{*memory, memory}});
    require(register_locally(slab, FI_SEND | FI_RECV), "register memory (see ulimit -l)");
    for (size_t i = 0; i < kPacketsPerSlab; ++i) {
      idle_.push_back(&operations_.emplace_back(
          Operation{.buffer = slab.memory.bytes.subspan(i * kPacketBytes, kPacketBytes),
                    .descriptor = slab.descriptor()}));
    }
  }
  Operation& operation = *idle_.back();
  idle_.pop_back();
  return operation;
}

void Port::release(Operation& operation) {
  operation.target.registration.reset();
  operation.target.memory = {};
  idle_.push_back(&operation);
}

std::optional<fi_addr_t> Port::route_to(JobRank peer) {
  if (const auto known = route_of_.find(peer); known != route_of_.end()) return known->second;
  const Bytes name = client_.address_of(peer);
  fi_addr_t route = FI_ADDR_NOTAVAIL;
  if (name.size() != address().size() ||
      fi_av_insert(routes_.get(), name.data(), 1, &route, 0, nullptr) != 1) {
    client_.on_failed(peer, "the peer uses another transport or provider");
    return std::nullopt;
  }
  return route_of_[peer] = route;
}

bool Port::post(JobRank to, ByteView packet) {
  const std::optional<fi_addr_t> route = route_to(to);
  if (!route) return false;
  Operation& send = take_idle();
  send.kind = Operation::Kind::kSend;
  send.channel = {to};
  copy_bytes(packet, send.buffer.data());
  const ssize_t status =
      fi_send(endpoint_.get(), send.buffer.data(), packet.size(), send.descriptor, *route, &send);
  return started(send, status, "send");
}

// This provider crashes if its endpoint is closed in the middle of a read. In libfabric 1.18 the
// one called net took its name.
bool Port::can_pull() const {
  return provider() != "tcp;ofi_rxm" || FI_VERSION_GE(library().version(), FI_VERSION(1, 18));
}

std::optional<Offer> Port::expose(ChannelId to, uint64_t packet_number, Body body) {
  const auto address = reinterpret_cast<uintptr_t>(body.bytes.data());
  Region region{std::move(body)};
  if (const int status = register_region(region, FI_REMOTE_READ); status != 0) {
    fail(to.peer, "register memory (see ulimit -l)", status);
    return std::nullopt;
  }
  const Offer offer{has_mode(FI_MR_VIRT_ADDR) ? address : 0, fi_mr_key(region.registration.get()),
                    region.memory.bytes.size()};
  exposed_.emplace(std::pair(to.packed(), packet_number), std::move(region));
  return offer;
}

void Port::withdraw(ChannelId to, uint64_t packet_number) {
  exposed_.erase({to.packed(), packet_number});
}

bool Port::pull(ChannelId from, const Offer& offer, Body into) {
  const std::optional<fi_addr_t> route = route_to(from.peer);
  if (!route) return false;
  Operation& read = take_idle();
  read.kind = Operation::Kind::kPull;
  read.channel = from;
  read.target.memory = std::move(into);
  if (const int status = register_locally(read.target, FI_READ); status != 0) {
    return started(read, status, "register memory (see ulimit -l)");
  }
  const ssize_t status = fi_read(endpoint_.get(), read.target.memory.bytes.data(), offer.bytes,
                                 read.target.descriptor(), *route, offer.address, offer.key, &read);
  return started(read, status, "read");
}

bool Port::started(Operation& operation, ssize_t status, const char* action) {
  if (status == 0) return true;
  if (status != -FI_EAGAIN) fail(operation.channel.peer, action, status);
  release(operation);
  return false;
}

void Port::post_receives() {
  for (; receives_posted_ < kPostedReceives; ++receives_posted_) {
    Operation& receive = take_idle();
    receive.kind = Operation::Kind::kReceive;
    const ssize_t status = fi_recv(endpoint_.get(), receive.buffer.data(), receive.buffer.size(),
                                   receive.descriptor, FI_ADDR_UNSPEC, &receive);
    if (status == -FI_EAGAIN) return release(receive);
    require(status, "post a receive");
  }
}

bool Port::progress() {
  post_receives();
  std::array<fi_cq_msg_entry, kCompletionsPerProgress> entries;
  const ssize_t count = fi_cq_read(completions_.get(), entries.data(), entries.size());
  if (count == -FI_EAGAIN || count == 0) return false;
  wakes_since_completion_ = 0;
  if (count == -FI_EAVAIL) {
    complete_failed();
    return true;
  }
  if (count < 0) require(count, "read its completion queue");
  std::exception_ptr thrown;  // By the client. It must not cost other peers their packets.
  for (const fi_cq_msg_entry& entry : std::span(entries).first(count)) {
    Operation& operation = *static_cast<Operation*>(entry.op_context);
    try {
      complete(operation, entry.len);
    } catch (const std::exception&) {
      thrown = std::current_exception();
    }
    release(operation);
  }
  if (thrown) std::rethrow_exception(thrown);
  return true;
}

void Port::complete(Operation& operation, size_t bytes) {
  if (operation.kind == Operation::Kind::kReceive) {
    --receives_posted_;
    client_.on_packet(operation.buffer.first(std::min(bytes, kPacketBytes)));
  }
  if (operation.kind == Operation::Kind::kPull) client_.on_pulled(operation.channel);
}

// A failed receive names no peer, and a stranger can cause one. If it was a rank's packet, that
// rank will miss its acknowledgement.
void Port::complete_failed() {
  fi_cq_err_entry entry{};
  if (fi_cq_readerr(completions_.get(), &entry, 0) != 1 || entry.op_context == nullptr) return;
  Operation& operation = *static_cast<Operation*>(entry.op_context);
  if (operation.kind == Operation::Kind::kReceive) {
    --receives_posted_;
  } else {
    fail(operation.channel.peer, operation.kind == Operation::Kind::kSend ? "send" : "read",
         -entry.err);
  }
  release(operation);
}

bool Port::sleep(Duration timeout, int other_fd) {
  std::array watched{pollfd{other_fd, POLLIN}, pollfd{-1, POLLIN}};
  fid* queue = &completions_->fid;
  if (wait_fd_ < 0 || wakes_since_completion_ >= kMaxWakesWithoutCompletion) {
    timeout = std::min(timeout, kBlindSleep);
  } else if (timeout > Duration::zero()) {
    if (fi_trywait(fabric_.get(), &queue, 1) == -FI_EAGAIN) timeout = Duration::zero();
    watched[1].fd = wait_fd_;
  }
  const timespec span = to_timespec(timeout);
  ::ppoll(watched.data(), watched.size(), &span, nullptr);
  if (watched[1].revents != 0) ++wakes_since_completion_;
  return watched[0].revents != 0;
}

void Port::fail(JobRank peer, const char* action, ssize_t status) {
  client_.on_failed(
      peer, fmt::format("cannot {}: {}", action, library().strerror(static_cast<int>(-status))));
}

}  // namespace lc::net::fabric
