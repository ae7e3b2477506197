// Everything that is decoded while a job starts. The first byte of the input picks the decoder.

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/check.hpp"
#include "base/error.hpp"
#include "bootstrap/allgather_tree.hpp"
#include "bootstrap/discovery.hpp"
#include "bootstrap/pmi_wire.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace {

using namespace lc;
using namespace lc::bootstrap;

// A socket from which `bytes`, and then the end of the stream, can be read.
Fd socket_with(ByteView bytes) {
  int fds[2];
  LC_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, fds) == 0);
  net::send_some(Fd(fds[1]).get(), bytes);
  return Fd(fds[0]);
}

void fuzz_message(ByteView input) {
  if (const auto message = from_bytes<Message>(input)) {
    LC_CHECK(std::ranges::equal(to_bytes(*message), input));
  }
}

void fuzz_stranger(ByteView input) {
  Link link(socket_with(input), Cipher::Role::kAnswerer, {});
  LC_CHECK(!link.receive());
  LC_CHECK(link.state() != Link::State::kOpen);
}

void fuzz_allgather_tree(ByteView input) {
  Tree above{.parent = Link(socket_with(input))};
  AllgatherTree(std::move(above), 2, "child").service();
  AllgatherTree root({}, 2, "root");
  root.add_leaf(Link(socket_with(input)));
  root.service();
}

void fuzz_pmi(ByteView input) {
  PmiSocket socket(socket_with(input));
  while (const auto line = socket.receive()) {
    LC_CHECK((*line)["cmd"].find_first_of(" \n") == std::string::npos);
  }
}

// As rank 1 would sign whatever is in its slot, so that the card behind the signature is decoded.
void sign_as_rank_one(std::span<std::byte> slot, const net::JobKey& key) {
  struct Signed {
    uint32_t terms = 0;
    net::Mac signature{};
    Bytes record;

    auto fields() { return std::tie(terms, signature, record); }
  };
  const size_t bytes = WireReader(slot).get<uint16_t>();
  slot = slot.subspan(sizeof(uint16_t));
  auto said = from_bytes<Signed>(slot.first(std::min(bytes, slot.size())));
  if (!said) return;
  const uint32_t one = 1;  // The round, and the rank.
  said->signature = net::compute_mac(
      key, "record",
      {net::bytes_of(one), net::bytes_of(one), net::bytes_of(said->terms), said->record});
  std::ranges::copy(to_bytes(*said), slot.begin());
}

// Rank 1's record is rank 0's, with the input laid over it.
void fuzz_records(ByteView input) {
  struct Other {
    ByteView rest;
    std::optional<net::JobKey> key;
  } rank_one{input, {}};
  lc_config config = LC_CONFIG_INIT;
  config.size = 2;
  config.allgather_context = &rank_one;
  config.allgather = [](const void* mine, void* all, size_t bytes, void* context) {
    auto& [rest, key] = *static_cast<Other*>(context);
    auto* other = static_cast<std::byte*>(all) + bytes;
    std::memcpy(all, mine, bytes);
    std::memcpy(other, mine, bytes);
    for (size_t i = 0; i < bytes && !rest.empty(); ++i, rest = rest.subspan(1)) other[i] ^= rest[0];
    if (key) sign_as_rank_one({other, bytes}, *key);
    return 0;
  };
  try {
    Discovery discovery(find_exchange(config, {}), {});
    rank_one.key = discovery.roster_so_far().key;
    const Roster roster = discovery.join({});
    LC_CHECK(roster.cards.size() == 2 && roster.node_of[1] < roster.hosts.size());
    LC_CHECK(roster.cards[1].transport.bytes <= roster.cards[1].transport.data.size());
  } catch (const Error&) {
    // As it should, mostly.
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr std::array kTargets = {fuzz_message, fuzz_stranger, fuzz_allgather_tree, fuzz_pmi,
                                   fuzz_records};
  if (size > 0) kTargets[data[0] % kTargets.size()](std::as_bytes(std::span(data + 1, size - 1)));
  return 0;
}
