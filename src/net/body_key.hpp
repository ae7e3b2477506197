#pragma once

// All ranks of a job hash bodies with one key, whatever carries them. So a body's digest is made
// once, by whoever writes it, and is kept with it.

#include "base/digest.hpp"
#include "net/auth.hpp"
#include "net/transport.hpp"
#include "sum/work_timer.hpp"

namespace lc::net {

inline DigestKey body_key_of(const JobKey& job_key) {
  return DigestKey(bytes_of(derive_key(job_key, "bodies")));
}

// Reads the bytes only if the body came without its digest.
inline Checksum digest_to_send(const DigestKey& key, const Body& body) {
  if (body.checksum != nullptr && *body.checksum) return **body.checksum;
  const sum::WorkTimer timer(sum::TimedWork::kSeal, body.bytes.size());
  const Checksum digest = digest_of(key, body.bytes);
  if (body.checksum != nullptr) *body.checksum = digest;
  return digest;
}

}  // namespace lc::net
