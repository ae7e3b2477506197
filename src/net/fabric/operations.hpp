#pragma once

// A port's records of what its provider has under way.

#include <rdma/fabric.h>

#include "net/fabric/card.hpp"

namespace lc::net::fabric {

struct Receives {
  bool is_short() const { return posted < wanted; }

  size_t wanted = 0;
  size_t posted = 0;
};

// Something that the provider is doing for us, or could be.
struct Operation {
  enum class Kind : uint8_t { kSend, kReceive, kWrite, kSecondWrite };

  bool is_write() const { return kind >= Kind::kWrite; }

  fi_context2 context;  // First, so that a completion's context is the operation.
  Route to;
  Kind kind;
  bool is_silent;
  bool has_failed;     // These two are for a write,
  uint8_t parts_left;  // and count its second too.
};

struct PacketOperation : Operation {
  std::byte* packet;
  void* descriptor;
  Receives* among;
};

// It lies in the caller's scratch, unless it is the plain write of a second source.
struct WriteOperation : Operation {
  uint64_t data;
  WriteOperation* first;  // For such a second.
};

static_assert(sizeof(WriteOperation) <= sizeof(Card::Scratch));

}  // namespace lc::net::fabric
