#include "protocol/recovery/bundle.hpp"

#include <algorithm>

namespace lc::protocol::recovery {

namespace {

constexpr size_t kLongestRun = UINT8_MAX;

void put_difference(WireWriter& out, ByteView message, ByteView before) {
  const size_t common = std::min(message.size(), before.size());
  const auto same = [&](size_t at) { return at < common && message[at] == before[at]; };
  out.put(static_cast<uint16_t>(message.size()));
  for (size_t at = 0; at < message.size();) {
    const size_t kept_from = at;
    while (same(at) && at - kept_from < kLongestRun) ++at;
    const size_t new_from = at;
    // A new pair of runs costs two bytes.
    while (at < message.size() && at - new_from < kLongestRun && !(same(at) && same(at + 1))) ++at;
    out.put(static_cast<uint8_t>(new_from - kept_from), static_cast<uint8_t>(at - new_from));
    out.put_raw(message.subspan(new_from, at - new_from));
  }
}

Bytes get_difference(WireReader& in, ByteView before) {
  const size_t length = in.get<uint16_t>();
  Bytes message;
  message.reserve(std::min(length, before.size() + in.rest().size()));
  while (message.size() < length && in.ok()) {
    const size_t kept = in.get<uint8_t>();
    const ByteView fresh = in.get_raw(in.get<uint8_t>());
    if (kept > 0 && message.size() + kept > before.size()) break;
    if (kept > 0) std::ranges::copy(before.subspan(message.size(), kept), back_inserter(message));
    message.insert(message.end(), fresh.begin(), fresh.end());
  }
  if (message.size() != length) in.fail();
  return message;
}

}  // namespace

Bytes pack_bundle(std::span<const ByteView>& rest, size_t most_bytes) {
  Bytes bundle;
  for (ByteView before; !rest.empty(); rest = rest.subspan(1)) {
    const size_t bytes = bundle.size();
    WireWriter out(bundle);
    put_difference(out, rest.front(), before);
    before = rest.front();
    if (bundle.size() <= most_bytes) continue;
    bundle.resize(bytes);
    break;
  }
  return bundle;
}

std::vector<Bytes> unpack_bundle(ByteView bundle) {
  std::vector<Bytes> messages;
  WireReader in(bundle);
  while (in.ok() && !in.finished())
    messages.push_back(get_difference(in, messages.empty() ? ByteView() : messages.back()));
  return in.ok() ? std::move(messages) : std::vector<Bytes>();
}

}  // namespace lc::protocol::recovery
