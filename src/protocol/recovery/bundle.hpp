#pragma once

// Messages that share a datagram. One fault makes many communicators say nearly the same, so each
// message is written as its difference from the one before: its length, and then pairs of a run
// that is unchanged and a run that is spelled out.

#include <vector>

#include "base/wire.hpp"

namespace lc::protocol::recovery {

// Takes messages from the front of `rest` while they fit in `most_bytes`, and returns their bundle.
Bytes pack_bundle(std::span<const ByteView>& rest, size_t most_bytes);
// Returns none if the bundle is malformed.
std::vector<Bytes> unpack_bundle(ByteView bundle);

}  // namespace lc::protocol::recovery
