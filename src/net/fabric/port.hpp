#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>

#include <deque>
#include <unordered_map>

#include "net/fabric/library.hpp"
#include "net/fabric/link.hpp"

namespace lc::net::fabric {

// A process's libfabric endpoint, with its packet buffers and its registered memory.
//
// A body is registered only while it is offered or pulled. Registering a whole mapping once would
// pin, and so allocate, every page of a sparse one; the hardware providers cache registrations.
class Port final : public Carrier {
 public:
  // For when the provider must be called again, and no descriptor will say so.
  static constexpr Duration kBlindSleep = std::chrono::microseconds(500);

  // Its methods must not call the port's `progress`.
  class Client {
   public:
    virtual ~Client() = default;
    virtual Bytes address_of(JobRank peer) = 0;
    virtual void on_packet(ByteView packet) = 0;
    virtual void on_pulled(ChannelId from) = 0;
    virtual void on_failed(JobRank peer, const std::string& why) = 0;
  };

  Port(const std::string& provider, uint32_t ip, Client& client);
  ~Port() override;

  Bytes address() const;
  std::string_view provider() const { return info_->fabric_attr->prov_name; }

  bool post(JobRank to, ByteView packet) override;
  bool can_pull() const override;
  std::optional<Offer> expose(ChannelId to, uint64_t packet_number, Body body) override;
  void withdraw(ChannelId to, uint64_t packet_number) override;
  bool pull(ChannelId from, const Offer& offer, Body into) override;

  // Returns whether anything completed.
  bool progress();
  // Returns at once if `progress` has work. Sleeps only briefly if the provider cannot say when it
  // has. Returns whether `other_fd` is readable, which ends the sleep too.
  bool sleep(Duration timeout, int other_fd);

 private:
  // Memory that the hardware may touch. The registration ends before the owner is dropped.
  struct Region {
    Body memory;
    Object<fid_mr> registration;

    void* descriptor() const { return registration ? fi_mr_desc(registration.get()) : nullptr; }
  };
  // Something that the provider is doing for us, or could be.
  struct Operation {
    fi_context2 context;  // First, so that a completion's context is the operation.
    enum class Kind { kSend, kReceive, kPull } kind;
    ChannelId channel;
    std::span<std::byte> buffer;  // For sends and receives, in one of `slabs_`.
    void* descriptor;
    Region target;  // For pulls.
  };

  void open_completion_queue();
  int register_region(Region& region, uint64_t access);
  int register_locally(Region& region, uint64_t access);
  Operation& take_idle();
  void release(Operation& operation);
  std::optional<fi_addr_t> route_to(JobRank peer);
  bool started(Operation& operation, ssize_t status, const char* action);
  void post_receives();
  void complete(Operation& operation, size_t bytes);
  void complete_failed();
  void fail(JobRank peer, const char* action, ssize_t status);
  bool has_mode(int mode) const { return (info_->domain_attr->mr_mode & mode) != 0; }

  Client& client_;
  Info info_;
  Object<fid_fabric> fabric_;
  Object<fid_domain> domain_;
  Object<fid_av> routes_;
  Object<fid_cq> completions_;
  int wait_fd_ = -1;
  int wakes_since_completion_ = 0;

  std::vector<Region> slabs_;
  std::deque<Operation> operations_;
  std::vector<Operation*> idle_;
  size_t receives_posted_ = 0;
  std::map<std::pair<uint64_t, uint64_t>, Region> exposed_;  // By channel and packet.
  std::unordered_map<JobRank, fi_addr_t> route_of_;
  JobKey key_seed_ = random_key();
  uint64_t keys_made_ = 0;

  // Last, so that it closes first: from then on nothing touches the memory above.
  Object<fid_ep> endpoint_;
};

}  // namespace lc::net::fabric
