#include "net/fabric/port.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/cache.hpp"
#include "net/fabric/domain.hpp"
#include "net/poller.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kPacketsInSlab = 64;
constexpr size_t kPostedReceives = 128;
constexpr size_t kCompletionsPerProgress = 64;
// Some providers leave their descriptor readable for ever, and an idle process would spin on it.
// An honest one may wake us for each Ethernet packet of a write.
constexpr int kMaxWakesWithoutCompletion = 1000;

// How a write's data travels: with it, or in a packet of its own.
enum class DataGoes : uint8_t { kWithIt, kRightBehind, kOnceDelivered };

DataGoes how_data_goes(const Domain& domain) {
  if (domain.has_plain_writes()) return DataGoes::kOnceDelivered;
  // With one receive queue for all peers, verbs reports a write with data as a packet (1.16 to
  // 2.3). Its connections place a write before they deliver a packet that was sent later.
  if (domain.is_rxm_on_verbs()) return DataGoes::kRightBehind;
  // In 1.17, rxm over TCP crashes if a connection ends in the middle of a write with data.
  return domain.is_rxm() ? DataGoes::kOnceDelivered : DataGoes::kWithIt;
}

class Port final : public Card {
 public:
  Port(const std::string& provider, uint32_t ip);
  ~Port() override { close(); }

  std::string_view name() const override { return domain_.info().fabric_attr->prov_name; }
  bool is_hardware() const override;
  uint64_t data_mask() const override {
    return domain_.info().domain_attr->cq_data_size >= sizeof(uint64_t) ? UINT64_MAX : UINT32_MAX;
  }
  Bytes address() const override { return domain_.address(); }
  void start(Client& client, uint64_t tag) override;
  std::optional<Route> route_to(JobRank peer, ByteView address) override;
  std::unique_ptr<Region> register_memory(std::span<std::byte> bytes, Access access) override {
    return domain_.register_memory(bytes, access);
  }
  bool send(Route to, ByteView packet) override;
  bool write(const Write& write) override;
  bool progress() override;
  bool sleep(Duration timeout, int other_fd) override;
  void close() override;
  bool binds_regions() const override { return domain_.binds_memory_to_endpoint(); }

 private:
  struct Receives {
    bool is_short() const { return posted < wanted; }

    size_t wanted = 0;
    size_t posted = 0;
  };
  // Something that the provider is doing for us, or could be.
  struct Operation {
    enum class Kind : uint8_t { kSend, kReceive, kWrite };

    fi_context2 context;  // First, so that a completion's context is the operation.
    Kind kind;
    Route to;
    uint32_t write_id;
    uint64_t write_data;
    Operation* twin;  // The plain write of the other source, until that has ended.
    bool has_failed;
    std::byte* packet;  // Writes have none.
    void* descriptor;
    Receives* among;
  };
  struct SecondWrite {
    Operation* operation;
    Source source;
    Target target;
  };
  struct Slab {
    Bytes bytes;
    std::unique_ptr<Region> region;
  };

  Operation& begin(Operation::Kind kind, Route to);
  void add_slab();
  void end(Operation& operation) {
    (operation.packet ? idle_with_packet_ : idle_).push_back(&operation);
  }
  Operation& begin_write(const Write& write);
  ssize_t post_write(Operation& operation, std::span<const Source> sources, Target target);
  bool post_second(const SecondWrite& second);
  void end_write(Operation& operation, ssize_t status);
  bool accepted(ssize_t status, Route to, const char* action) {
    if (status != 0 && status != -FI_EAGAIN) report_failure(status, to, action);
    return status == 0;
  }
  [[gnu::cold]] void report_failure(ssize_t status, Route to, const char* action);
  void post_receives() {
    if (for_ranks_.is_short()) post_receives(for_ranks_, tag_);
    if (for_strangers_.is_short()) post_receives(for_strangers_, std::nullopt);
  }
  void post_receives(Receives& receives, std::optional<uint64_t> tag);
  void send_unsent_data();
  void prefetch_for(const fi_cq_data_entry& entry);
  void complete(const fi_cq_data_entry& entry);
  void complete_failed();

  Domain domain_;
  size_t most_injected_bytes_;
  DataGoes data_goes_ = how_data_goes(domain_);
  std::vector<std::pair<Route, uint64_t>> unsent_data_;
  std::vector<SecondWrite> unposted_writes_;
  // With rxm and rxd, a long packet keeps its receive until its sender has finished, so a stranger
  // could take them all.
  std::optional<uint64_t> tag_;
  Client* client_ = nullptr;
  std::vector<Slab> slabs_;
  std::deque<Operation> operations_;
  std::vector<Operation*> idle_;
  std::vector<Operation*> idle_with_packet_;
  Receives for_ranks_{kPostedReceives};
  Receives for_strangers_;  // Or the provider would hoard all that has no tag.
  int wakes_since_completion_ = 0;
};

Port::Port(const std::string& provider, uint32_t ip)
    : domain_(provider, ip), most_injected_bytes_(domain_.info().tx_attr->inject_size) {}

// The last never leaves memory.
bool Port::is_hardware() const {
  const std::string_view core = domain_.core_provider();
  return core == "verbs" || core == "efa" || core == "cxi" || core == "shm";
}

void Port::start(Client& client, uint64_t tag) {
  client_ = &client;
  if (domain_.is_rxm() || name().ends_with(";ofi_rxd")) tag_ = tag;
  // In libfabric 1.17, these two crash if a packet is too long for its receive.
  const bool is_frail = name() == "net;ofi_rxm" || domain_.is_rxm_on_verbs();
  if (tag_ && !is_frail) for_strangers_.wanted = kPacketsInSlab;
  domain_.enable();
  post_receives();
}

void Port::close() {
  if (binds_regions()) {
    for (Slab& slab : slabs_) slab.region.reset();
  }
  domain_.close_endpoint();
}

std::optional<Route> Port::route_to(JobRank peer, ByteView address) {
  const bool is_text = domain_.info().addr_format == FI_ADDR_STR;
  const bool plausible = is_text ? !address.empty() && address.back() == std::byte{0}
                                 : address.size() == domain_.address().size();
  Route route{.peer = peer};
  if (!plausible ||
      fi_av_insert(domain_.routes(), address.data(), 1, &route.address, 0, nullptr) != 1)
    return std::nullopt;
  return route;
}

// The pools grow to the most that was ever under way, which the links' limits bound.
Port::Operation& Port::begin(Operation::Kind kind, Route to) {
  const bool is_write = kind == Operation::Kind::kWrite;
  std::vector<Operation*>& idle = is_write ? idle_ : idle_with_packet_;
  if (idle.empty()) is_write ? end(operations_.emplace_back()) : add_slab();
  Operation& operation = *idle.back();
  idle.pop_back();
  operation.kind = kind;
  operation.to = to;
  return operation;
}

void Port::add_slab() {
  Slab& slab = slabs_.emplace_back(Slab{Bytes(kPacketsInSlab * kPacketBytes)});
  slab.region = domain_.register_memory(slab.bytes, Access::kSource);
  for (size_t i = 0; i < kPacketsInSlab; ++i) {
    end(operations_.emplace_back(
        Operation{.packet = &slab.bytes[i * kPacketBytes], .descriptor = slab.region->descriptor}));
  }
}

bool Port::send(Route to, ByteView packet) {
  if (!domain_.is_enabled()) return accepted(-FI_EOPBADSTATE, to, "send");
  fid_ep* from = domain_.sender();
  if (packet.size() <= most_injected_bytes_) {
    return accepted(tag_ ? fi_tinject(from, packet.data(), packet.size(), to.address, *tag_)
                         : fi_inject(from, packet.data(), packet.size(), to.address),
                    to, "send");
  }
  Operation& send = begin(Operation::Kind::kSend, to);
  copy_bytes(packet, send.packet);
  const ssize_t status =
      tag_ ? fi_tsend(from, send.packet, packet.size(), send.descriptor, to.address, *tag_, &send)
           : fi_send(from, send.packet, packet.size(), send.descriptor, to.address, &send);
  if (status != 0) end(send);
  return accepted(status, to, "send");
}

bool Port::write(const Write& write) {
  const size_t sources = write.sources[1].bytes.empty() ? 1 : 2;
  const size_t at_once = domain_.has_plain_writes() ? 1 : sources;
  Operation& operation = begin_write(write);
  const ssize_t status =
      post_write(operation, std::span(write.sources).first(at_once), write.target);
  if (status != 0) {
    end(operation);
  } else if (at_once < sources) {
    operation.twin = &begin_write(write);
    operation.twin->twin = &operation;
    const Target behind{write.target.address + write.sources[0].bytes.size(), write.target.key};
    const SecondWrite second{operation.twin, write.sources[1], behind};
    if (!post_second(second)) unposted_writes_.push_back(second);
  } else if (data_goes_ == DataGoes::kRightBehind && !send(write.to, bytes_of(write.data))) {
    unsent_data_.emplace_back(write.to, write.data);
  }
  return accepted(status, write.to, "write");
}

Port::Operation& Port::begin_write(const Write& write) {
  Operation& operation = begin(Operation::Kind::kWrite, write.to);
  operation.write_id = write.id;
  operation.write_data = write.data;
  operation.twin = nullptr;
  operation.has_failed = false;
  return operation;
}

ssize_t Port::post_write(Operation& operation, std::span<const Source> sources, Target target) {
  std::array<iovec, 2> pieces{};
  std::array<void*, 2> descriptors{};
  fi_rma_iov whole{target.address, 0, target.key};
  for (size_t i = 0; i < sources.size(); ++i) {
    pieces[i] = {const_cast<std::byte*>(sources[i].bytes.data()), sources[i].bytes.size()};
    descriptors[i] = sources[i].descriptor;
    whole.len += sources[i].bytes.size();
  }
  const fi_msg_rma message{.msg_iov = pieces.data(),
                           .desc = descriptors.data(),
                           .iov_count = sources.size(),
                           .addr = operation.to.address,
                           .rma_iov = &whole,
                           .rma_iov_count = 1,
                           .context = &operation,
                           .data = operation.write_data};
  const uint64_t flags = (data_goes_ == DataGoes::kWithIt ? FI_REMOTE_CQ_DATA : 0) |
                         (data_goes_ == DataGoes::kOnceDelivered ? FI_DELIVERY_COMPLETE : 0);
  return fi_writemsg(domain_.sender(), &message, flags | FI_COMPLETION);
}

// False means: try again later.
bool Port::post_second(const SecondWrite& second) {
  const ssize_t status = post_write(*second.operation, {&second.source, 1}, second.target);
  if (status == -FI_EAGAIN) return false;
  if (status != 0) end_write(*second.operation, status);
  return true;
}

// Of twins, the one that ends last speaks for both.
void Port::end_write(Operation& operation, ssize_t status) {
  if (!accepted(status, operation.to, "write")) {
    operation.has_failed = true;
    std::erase_if(unsent_data_, [&](auto& each) { return each.first.peer == operation.to.peer; });
  }
  if (operation.twin != nullptr) {
    operation.twin->twin = nullptr;
    operation.twin->has_failed = operation.has_failed;
  } else {
    if (data_goes_ == DataGoes::kOnceDelivered && !operation.has_failed)
      unsent_data_.emplace_back(operation.to, operation.write_data);
    client_->on_written(operation.write_id);
  }
  end(operation);
}

void Port::report_failure(ssize_t status, Route to, const char* action) {
  client_->on_failed(to.peer, fmt::format("cannot {}: {}", action, describe_status(status)));
}

void Port::post_receives(Receives& receives, std::optional<uint64_t> tag) {
  for (; receives.posted < receives.wanted; ++receives.posted) {
    Operation& receive = begin(Operation::Kind::kReceive, {});
    receive.among = &receives;
    fid_ep* at = domain_.endpoint();
    const ssize_t status = tag ? fi_trecv(at, receive.packet, kPacketBytes, receive.descriptor,
                                          FI_ADDR_UNSPEC, *tag, 0, &receive)
                               : fi_recv(at, receive.packet, kPacketBytes, receive.descriptor,
                                         FI_ADDR_UNSPEC, &receive);
    if (status == -FI_EAGAIN) return end(receive);
    require(status, "post a receive");
  }
}

void Port::send_unsent_data() {
  std::erase_if(unsent_data_, [&](auto& each) { return send(each.first, bytes_of(each.second)); });
}

bool Port::progress() {
  if (!domain_.is_enabled()) return false;
  post_receives();
  if (!unposted_writes_.empty())
    std::erase_if(unposted_writes_, [&](const SecondWrite& each) { return post_second(each); });
  if (!unsent_data_.empty()) send_unsent_data();
  std::array<fi_cq_data_entry, kCompletionsPerProgress> entries;
  const ssize_t count = fi_cq_read(domain_.completions(), entries.data(), entries.size());
  if (count == -FI_EAGAIN || count == 0) return false;
  wakes_since_completion_ = 0;
  if (count == -FI_EAVAIL) {
    complete_failed();
    return true;
  }
  if (count < 0) require(count, "read its completion queue");
  const auto batch = std::span(entries).first(count);
  for (const fi_cq_data_entry& entry : batch) prefetch_for(entry);
  for (const fi_cq_data_entry& entry : batch) complete(entry);
  if (!unsent_data_.empty()) send_unsent_data();
  return true;
}

// What the card has written is in no cache of this core.
void Port::prefetch_for(const fi_cq_data_entry& entry) {
  if ((entry.flags & FI_REMOTE_WRITE) != 0) return client_->prefetch_landed(entry.data);
  if ((entry.flags & FI_RECV) != 0 && entry.op_context != nullptr)
    prefetch(static_cast<Operation*>(entry.op_context)->packet, std::min(entry.len, kKiB));
}

void Port::complete(const fi_cq_data_entry& entry) {
  if ((entry.flags & FI_REMOTE_WRITE) != 0) return client_->on_landed(entry.data);
  if (entry.op_context == nullptr) return;
  Operation& operation = *static_cast<Operation*>(entry.op_context);
  if (operation.kind == Operation::Kind::kWrite) return end_write(operation, 0);
  if (operation.kind == Operation::Kind::kReceive) {
    --operation.among->posted;
    const ByteView packet(operation.packet, std::min(entry.len, kPacketBytes));
    const bool is_data = data_goes_ != DataGoes::kWithIt && packet.size() == sizeof(uint64_t);
    is_data ? client_->on_landed(WireReader(packet).get<uint64_t>()) : client_->on_packet(packet);
  }
  end(operation);
}

// A failed receive names no peer, and a stranger can cause one. Nor does a packet that was
// injected. If it was a rank's, that rank will miss its acknowledgement.
void Port::complete_failed() {
  fi_cq_err_entry entry{};
  if (fi_cq_readerr(domain_.completions(), &entry, 0) != 1 || entry.op_context == nullptr) return;
  Operation& operation = *static_cast<Operation*>(entry.op_context);
  if (operation.kind == Operation::Kind::kWrite) return end_write(operation, -entry.err);
  if (operation.kind == Operation::Kind::kReceive) {
    --operation.among->posted;
  } else {
    accepted(-entry.err, operation.to, "send");
  }
  end(operation);
}

bool Port::sleep(Duration timeout, int other_fd) {
  std::array watched{pollfd{other_fd, POLLIN}, pollfd{-1, POLLIN}};
  fid* queue = &domain_.completions()->fid;
  if (!domain_.is_enabled() || domain_.wait_fd() < 0 || !unsent_data_.empty() ||
      !unposted_writes_.empty() || wakes_since_completion_ >= kMaxWakesWithoutCompletion) {
    timeout = std::min(timeout, kBlindSleep);
  } else {
    if (fi_trywait(domain_.fabric(), &queue, 1) == -FI_EAGAIN) timeout = Duration::zero();
    watched[1].fd = domain_.wait_fd();
  }
  const timespec span = to_timespec(timeout);
  ::ppoll(watched.data(), watched.size(), &span, nullptr);
  if (watched[1].revents != 0) ++wakes_since_completion_;
  return watched[0].revents != 0;
}

}  // namespace

std::unique_ptr<Card> open_port(const std::string& provider, uint32_t ip) {
  return std::make_unique<Port>(provider, ip);
}

}  // namespace lc::net::fabric
