#include "bootstrap/ring_key.hpp"

#include <sodium.h>

#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

static_assert(sizeof(net::JobKey) == crypto_kx_PUBLICKEYBYTES);

void xor_into(net::JobKey& key, ByteView other) {
  for (size_t i = 0; i < key.size(); ++i) key[i] ^= std::to_integer<uint8_t>(other[i]);
}

}  // namespace

RingKey::RingKey(JobRank self) : self_(self) {
  crypto_kx_seed_keypair(public_key_.data(), private_key_.data(), net::random_key().data());
}

// A rank is the client of the next. With two ranks, that makes the two edges differ.
std::optional<net::JobKey> RingKey::meet(ByteView before, ByteView after) {
  const auto chars = [](ByteView key) { return reinterpret_cast<const uint8_t*>(key.data()); };
  net::JobKey shown{};
  net::JobKey unused{};
  if (before.size() != shown.size() || after.size() != shown.size() ||
      crypto_kx_server_session_keys(edge_.data(), unused.data(), public_key_.data(),
                                    private_key_.data(), chars(before)) != 0 ||
      crypto_kx_client_session_keys(unused.data(), shown.data(), public_key_.data(),
                                    private_key_.data(), chars(after)) != 0)
    return std::nullopt;
  xor_into(shown, net::bytes_of(edge_));
  return shown;
}

bool RingKey::follow(JobRank rank, ByteView shown) {
  if (shown.size() != edge_.size()) return false;
  if (rank < self_) xor_into(edge_, shown);
  return true;
}

}  // namespace lc::bootstrap
