#include "net/handshake.hpp"

namespace lc::net {
namespace {

constexpr uint64_t kMagic = 0x34'70'63'74'65'74'61'4c;  // "Latetcp4"

}  // namespace

// With a proxy between them the ends rightly differ a little.
bool has_sound_window_scales(int socket, const Challenge& challenge) {
  constexpr uint64_t kTolerance = 3;
  const WindowScales here = window_scales(socket);
  const WindowScales there = challenge.scales;
  return here.peers + kTolerance >= there.own && there.peers + kTolerance >= here.own;
}

Challenge Handshake::challenge() { return {kMagic, random_nonce()}; }

bool Handshake::is_authentic(const Challenge& challenge, const Hello& hello) const {
  return same_mac(hello.mac, hello_mac(challenge, hello));
}

std::optional<ChannelId> Handshake::check_hello(const Challenge& challenge,
                                                const Hello& hello) const {
  if (!is_authentic(challenge, hello)) return std::nullopt;
  if (hello.to != self_ || hello.from == self_ || hello.lane >= kReliableLanes.size()) {
    return std::nullopt;
  }
  return ChannelId{hello.from, kReliableLanes[hello.lane]};
}

bool Handshake::check_relay_request(const Challenge& challenge, const Hello& hello) const {
  return hello.via == self_ && hello.to != self_ && is_authentic(challenge, hello);
}

// The Hello's own MAC brings in the acceptor's nonce.
Welcome Handshake::welcome(const Hello& hello) const {
  return {compute_mac(key_, "tcp welcome", {bytes_of(hello)})};
}

std::optional<Hello> Handshake::hello(const Challenge& challenge, ChannelId channel,
                                      std::optional<JobRank> relay) const {
  if (challenge.magic != kMagic) return std::nullopt;
  Hello hello{self_, channel.peer, relay.value_or(channel.peer),
              static_cast<uint32_t>(channel.lane), random_nonce()};
  hello.mac = hello_mac(challenge, hello);
  return hello;
}

bool Handshake::check_welcome(const Hello& hello, const Welcome& answer) const {
  return same_mac(answer.mac, welcome(hello).mac);
}

Mac Handshake::hello_mac(const Challenge& challenge, const Hello& hello) const {
  return compute_mac(key_, "tcp hello",
                     {bytes_of(challenge), bytes_of(hello).first(offsetof(Hello, mac))});
}

}  // namespace lc::net
