#pragma once

// The objects of the stand-in libfabric. Each starts with the structure that the caller is given.

#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>

#include "rig/endpoint.hpp"

namespace lc::rig {

struct EndpointObject : fid_ep {
  Endpoint endpoint;
  bool completes_selectively = false;
  uint64_t default_flags = 0;
};

// Its descriptor is its address.
struct RegionObject : fid_mr {
  MappedFile file;
};

// For one endpoint.
struct QueueObject : fid_cq {
  size_t entry_bytes = 0;
  Endpoint* endpoint = nullptr;
};

// Sets the operations that move data or report on it.
void offer_transfers(EndpointObject& object);
void offer_completions(QueueObject& object);

}  // namespace lc::rig
