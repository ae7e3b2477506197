#include "protocol/recovery/accusations.hpp"

#include <algorithm>

namespace lc::protocol::recovery {

bool Accusations::contains(NodeId accused, Side by) const {
  return std::ranges::binary_search(keys_, key_of(accused, by));
}

bool Accusations::insert(uint32_t key) {
  const auto at = std::ranges::lower_bound(keys_, key);
  if (at == keys_.end() ? keys_.size() == kMostKept : *at == key) return false;
  keys_.insert(at, key);
  if (keys_.size() > kMostKept) keys_.pop_back();
  return true;
}

bool Accusations::insert(const Accusations& others) {
  bool changed = false;
  for (const uint32_t key : others.keys_) changed |= insert(key);
  return changed;
}

std::vector<NodeId> Accusations::singled_out() const {
  std::vector<NodeId> nodes;
  for (size_t i = 1; i < keys_.size(); ++i) {
    if (keys_[i - 1] / 2 == keys_[i] / 2) nodes.push_back(keys_[i] / 2);
  }
  return nodes;
}

void Accusations::encode(WireWriter& out) const {
  out.put(static_cast<uint8_t>(keys_.size()));
  for (const uint32_t key : keys_) out.put(key);
}

std::optional<Accusations> Accusations::decode(WireReader& in) {
  const auto count = in.get<uint8_t>();
  Accusations accusations;
  for (uint32_t i = 0; i < count; ++i) accusations.insert(in.get<uint32_t>());
  if (!in.ok() || accusations.keys_.size() != count) return std::nullopt;
  return accusations;
}

}  // namespace lc::protocol::recovery
