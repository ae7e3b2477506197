#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>

#include "net/auth.hpp"
#include "net/fabric/card.hpp"
#include "net/fabric/library.hpp"

namespace lc::net::fabric {

// Throws "libfabric cannot <action>", unless `status` is 0.
void require(ssize_t status, const char* action);
std::string describe_status(ssize_t status);

// The libfabric objects behind one endpoint: how they are opened, and how memory is registered.
class Domain {
 public:
  Domain(const std::string& provider, uint32_t ip);

  const fi_info& info() const { return *info_; }
  // Without the layers that may be on top of it.
  std::string_view core_provider() const;
  bool is_rxm() const;
  bool is_rxm_on_verbs() const;
  bool has_plain_writes() const { return info_->tx_attr->iov_limit < 2; }
  Bytes address() const;
  // Before the endpoint is used. If this throws, using it would crash.
  void enable();
  bool is_enabled() const { return enabled_; }
  std::unique_ptr<Region> register_memory(std::span<std::byte> bytes, Access access);
  bool binds_memory_to_endpoint() const { return has_mode(FI_MR_ENDPOINT); }
  void close_endpoint() {
    sender_.reset();
    endpoint_.reset();
  }

  fid_fabric* fabric() const { return fabric_.get(); }
  fid_av* routes() const { return routes_.get(); }
  fid_cq* completions() const { return completions_.get(); }
  fid_ep* endpoint() const { return endpoint_.get(); }
  fid_ep* sender() const { return sender_ ? sender_.get() : endpoint(); }
  int wait_fd() const { return wait_fd_; }  // -1 if there is none.

 private:
  bool has_mode(int mode) const { return (info_->domain_attr->mr_mode & mode) != 0; }
  void open_completion_queue();
  Object<fid_ep> bound_endpoint();
  void open_endpoint();
  void open_sender();
  void check_locked_memory_limit();
  int try_to_register(Object<fid_mr>& registration, std::span<std::byte> bytes, uint64_t access);

  Info info_;
  Object<fid_fabric> fabric_;
  Object<fid_domain> domain_;
  Object<fid_av> routes_;
  Object<fid_cq> completions_;
  Object<fid_ep> endpoint_;
  Object<fid_ep> sender_;  // If the other one only receives.
  int wait_fd_ = -1;
  bool enabled_ = false;
  JobKey key_seed_ = random_key();
  uint64_t keys_made_ = 0;
};

}  // namespace lc::net::fabric
