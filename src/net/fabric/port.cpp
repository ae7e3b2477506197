#include "net/fabric/port.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <sodium.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/cache.hpp"
#include "net/fabric/domain.hpp"
#include "net/fabric/operations.hpp"
#include "net/fabric/wire.hpp"
#include "net/poller.hpp"
#include "net/stale_reads.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kPacketsInSlab = 64;
constexpr size_t kPostedReceives = 128;
constexpr size_t kCompletionsPerProgress = 64;
// Some providers leave their descriptor readable for ever, and an idle process would spin on it.
// An honest one may wake us for each Ethernet packet of a write.
constexpr int kMaxWakesWithoutCompletion = 1000;

// How a write's data travels: with it, or in a packet of its own.
enum class DataGoes : uint8_t { kWithIt, kRightBehind, kOnceDelivered, kNowhere };

DataGoes how_data_goes(const Domain& domain) {
  if (domain.has_plain_writes()) return DataGoes::kOnceDelivered;
  // With one receive queue for all peers, verbs reports a write with data as a packet (1.16 to
  // 2.3). Its connections place a write before they deliver a packet that was sent later.
  if (domain.is_rxm_on_verbs()) return DataGoes::kRightBehind;
  // In 1.17, rxm over TCP crashes if a connection ends in the middle of a write with data.
  return domain.is_rxm() ? DataGoes::kOnceDelivered : DataGoes::kWithIt;
}

// A provider may send to whoever has taken a peer's address. This encrypts or decrypts what follows
// a packet's header. The nonce is the start of that: the packet's seal, and half of its password.
void apply_cipher(std::span<std::byte> packet, const JobKey& key) {
  if (packet.size() <= sizeof(Header)) return;
  auto* header = reinterpret_cast<unsigned char*>(packet.data());
  crypto_stream_chacha20_ietf_xor(header + sizeof(Header), header + sizeof(Header),
                                  packet.size() - sizeof(Header), header, key.data());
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
  void start(Client& client, uint64_t tag, const JobKey& key) override;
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
  struct SecondWrite {
    WriteOperation* operation;
    Source source;
    Target target;
  };
  struct Slab {
    Bytes bytes;
    std::unique_ptr<Region> region;
  };

  PacketOperation& begin(Operation::Kind kind, Route to);
  [[gnu::cold]] void add_slab();
  void end(PacketOperation& operation) { idle_.push_back(&operation); }
  DataGoes data_of(const WriteOperation& write) const {
    return write.is_silent ? DataGoes::kNowhere : data_goes_;
  }
  ssize_t post_write(WriteOperation& operation, Source first, Source second, Target target);
  [[gnu::noinline]] void write_second(WriteOperation& first, const Write& write);
  bool post_second(const SecondWrite& second);
  void end_write(WriteOperation& part, ssize_t status);
  bool accepted(ssize_t status, Route to, const char* action) {
    if (status != 0) report_refusal(status, to, action);
    return status == 0;
  }
  [[gnu::cold]] void report_refusal(ssize_t status, Route to, const char* action);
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
  bool has_plain_writes_ = domain_.has_plain_writes();
  DataGoes data_goes_ = how_data_goes(domain_);
  std::vector<std::pair<Route, uint64_t>> unsent_data_;
  std::vector<SecondWrite> unposted_writes_;
  // With rxm and rxd, a long packet keeps its receive until its sender has finished, so a stranger
  // could take them all.
  std::optional<uint64_t> tag_;
  JobKey key_{};
  Client* client_ = nullptr;
  std::vector<Slab> slabs_;
  std::deque<PacketOperation> operations_;
  std::vector<PacketOperation*> idle_;
  std::deque<WriteOperation> seconds_;
  std::vector<WriteOperation*> idle_seconds_;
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

void Port::start(Client& client, uint64_t tag, const JobKey& key) {
  client_ = &client;
  key_ = key;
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
PacketOperation& Port::begin(Operation::Kind kind, Route to) {
  if (idle_.empty()) add_slab();
  PacketOperation& operation = *idle_.back();
  idle_.pop_back();
  operation.kind = kind;
  operation.to = to;
  return operation;
}

void Port::add_slab() {
  Slab& slab = slabs_.emplace_back(Slab{Bytes(kPacketsInSlab * kPacketBytes)});
  slab.region = domain_.register_memory(slab.bytes, Access::kSource);
  for (size_t i = 0; i < kPacketsInSlab; ++i) {
    end(operations_.emplace_back(
        PacketOperation{{}, &slab.bytes[i * kPacketBytes], slab.region->descriptor}));
  }
}

bool Port::send(Route to, ByteView packet) {
  if (!domain_.is_enabled()) return accepted(-FI_EOPBADSTATE, to, "send");
  fid_ep* from = domain_.sender();
  PacketOperation& send = begin(Operation::Kind::kSend, to);
  copy_bytes(packet, send.packet);
  apply_cipher({send.packet, packet.size()}, key_);
  if (packet.size() <= most_injected_bytes_) {
    const ssize_t status = tag_ ? fi_tinject(from, send.packet, packet.size(), to.address, *tag_)
                                : fi_inject(from, send.packet, packet.size(), to.address);
    end(send);
    return accepted(status, to, "send");
  }
  const ssize_t status =
      tag_ ? fi_tsend(from, send.packet, packet.size(), send.descriptor, to.address, *tag_, &send)
           : fi_send(from, send.packet, packet.size(), send.descriptor, to.address, &send);
  if (status != 0) end(send);
  return accepted(status, to, "send");
}

bool Port::write(const Write& write) {
  auto& operation = *new (write.scratch->bytes.data()) WriteOperation;
  operation.to = write.to;
  operation.kind = Operation::Kind::kWrite;
  operation.is_silent = write.is_silent;
  operation.has_failed = false;
  operation.parts_left = 1;
  operation.data = write.data;
  const bool in_two = has_plain_writes_ && !write.sources[1].bytes.empty();
  if (in_two && idle_seconds_.empty()) idle_seconds_.push_back(&seconds_.emplace_back());
  const ssize_t status =
      post_write(operation, write.sources[0], in_two ? Source{} : write.sources[1], write.target);
  if (status != 0) return accepted(status, write.to, "write");
  if (in_two) {
    write_second(operation, write);
  } else if (data_of(operation) == DataGoes::kRightBehind &&
             !send(write.to, bytes_of(write.data))) {
    unsent_data_.emplace_back(write.to, write.data);
  }
  return true;
}

void Port::write_second(WriteOperation& first, const Write& write) {
  WriteOperation& operation = *idle_seconds_.back();
  idle_seconds_.pop_back();
  operation.to = write.to;
  operation.kind = Operation::Kind::kSecondWrite;
  operation.is_silent = write.is_silent;
  operation.first = &first;
  ++first.parts_left;
  const Target behind{write.target.address + write.sources[0].bytes.size(), write.target.key};
  const SecondWrite second{&operation, write.sources[1], behind};
  if (!post_second(second)) unposted_writes_.push_back(second);
}

ssize_t Port::post_write(WriteOperation& operation, Source first, Source second, Target target) {
  const auto piece_of = [](Source source) {
    return iovec{const_cast<std::byte*>(source.bytes.data()), source.bytes.size()};
  };
  const std::array pieces{piece_of(first), piece_of(second)};
  std::array descriptors{first.descriptor, second.descriptor};
  const fi_rma_iov whole{target.address, first.bytes.size() + second.bytes.size(), target.key};
  const fi_msg_rma message{.msg_iov = pieces.data(),
                           .desc = descriptors.data(),
                           .iov_count = second.bytes.empty() ? 1U : 2U,
                           .addr = operation.to.address,
                           .rma_iov = &whole,
                           .rma_iov_count = 1,
                           .context = &operation,
                           .data = operation.data};
  const uint64_t flags =
      (data_of(operation) == DataGoes::kWithIt ? FI_REMOTE_CQ_DATA : 0) |
      (data_of(operation) == DataGoes::kOnceDelivered ? FI_DELIVERY_COMPLETE : 0);
  return allowing_stale_reads(
      [&] { return fi_writemsg(domain_.sender(), &message, flags | FI_COMPLETION); });
}

// False means: try again later.
bool Port::post_second(const SecondWrite& second) {
  const ssize_t status = post_write(*second.operation, second.source, {}, second.target);
  if (status == -FI_EAGAIN) return false;
  if (status != 0) end_write(*second.operation, status);
  return true;
}

void Port::end_write(WriteOperation& part, ssize_t status) {
  const bool is_second = part.kind == Operation::Kind::kSecondWrite;
  WriteOperation& whole = is_second ? *part.first : part;
  if (is_second) idle_seconds_.push_back(&part);
  if (!accepted(status, whole.to, "write")) [[unlikely]] {
    whole.has_failed = true;
    std::erase_if(unsent_data_, [&](auto& each) { return each.first.peer == whole.to.peer; });
  }
  if (--whole.parts_left > 0) return;
  if (data_of(whole) == DataGoes::kOnceDelivered && !whole.has_failed)
    unsent_data_.emplace_back(whole.to, whole.data);
  client_->on_written(*std::launder(reinterpret_cast<Scratch*>(&whole)));
}

// A provider replaces a connection without a word, but says "later" while it does.
void Port::report_refusal(ssize_t status, Route to, const char* action) {
  if (status == -FI_EAGAIN) return client_->on_connecting(to.peer);
  client_->on_failed(to.peer, fmt::format("cannot {}: {}", action, describe_status(status)));
}

void Port::post_receives(Receives& receives, std::optional<uint64_t> tag) {
  for (; receives.posted < receives.wanted; ++receives.posted) {
    PacketOperation& receive = begin(Operation::Kind::kReceive, {});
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
  // A software provider goes on with its writes meanwhile.
  const ssize_t count = allowing_stale_reads(
      [&] { return fi_cq_read(domain_.completions(), entries.data(), entries.size()); });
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
  if (entry.op_context == nullptr) return;
  if ((entry.flags & FI_RECV) == 0)
    return prefetch_lines_for_writing<2>(&static_cast<Operation*>(entry.op_context)->to);
  prefetch(static_cast<PacketOperation*>(entry.op_context)->packet, std::min(entry.len, kKiB));
}

void Port::complete(const fi_cq_data_entry& entry) {
  if ((entry.flags & FI_REMOTE_WRITE) != 0) return client_->on_landed(entry.data);
  if (entry.op_context == nullptr) return;
  Operation& any = *static_cast<Operation*>(entry.op_context);
  if (any.is_write()) return end_write(static_cast<WriteOperation&>(any), 0);
  auto& operation = static_cast<PacketOperation&>(any);
  if (operation.kind == Operation::Kind::kReceive) {
    --operation.among->posted;
    const std::span packet(operation.packet, std::min(entry.len, kPacketBytes));
    apply_cipher(packet, key_);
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
  Operation& any = *static_cast<Operation*>(entry.op_context);
  if (any.is_write()) return end_write(static_cast<WriteOperation&>(any), -entry.err);
  auto& operation = static_cast<PacketOperation&>(any);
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
    if (allowing_stale_reads([&] { return fi_trywait(domain_.fabric(), &queue, 1); }) == -FI_EAGAIN)
      timeout = Duration::zero();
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
