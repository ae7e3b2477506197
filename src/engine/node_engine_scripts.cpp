// What a NodeEngine has to do with operations that the ranks play from scripts. It passes them by,
// follows the ledger, and tells the participant only of one that takes long.

#include <utility>

#include "engine/node_engine.hpp"

namespace lc::engine {

namespace {
constexpr Duration kSlowScript = std::chrono::milliseconds(20);
// A wait for a late machine should not keep waking this one.
constexpr Duration kLongScript = std::chrono::milliseconds(100);
}  // namespace

OpView* NodeEngine::find_next() {
  Seq seq = std::max({entered_, last_scripted_, node_.ledger.committed()}) + 1;
  for (; node_.memory.is_scripted(seq); ++seq) last_scripted_ = seq;
  return node_.memory.find(seq);
}

// Players move the ledger too, and the operations behind theirs wait for that.
bool NodeEngine::poll_ledger(Time now) {
  if (last_scripted_ <= ledger_seen_[2] || !busy()) return false;
  const protocol::Ledger::Promises promises = node_.ledger.promises();
  const std::array seen{promises.acked, promises.voted, node_.ledger.committed()};
  if (std::exchange(ledger_seen_, seen) == seen) return false;
  participant().handle_ledger_moved(now);
  return true;
}

void NodeEngine::watch_script(Time now) {
  const Seq seq = node_.ledger.committed() + 1;
  if (script_.seq != seq) {
    if (script_.is_told) participant().handle_ledger_moved(now);
    const bool has_script = seq <= last_scripted_ && node_.memory.is_scripted(seq);
    script_ = has_script ? ScriptWatch{seq, now, now + kSlowScript} : ScriptWatch{};
  }
  if (now < script_.next_look) return;
  script_.next_look = now + (now - script_.since < 2 * kLongScript ? kSlowScript : kLongScript);
  const std::optional<NodeMemory::ScriptedEntry> entry = node_.memory.look_at_scripted(seq);
  if (!entry) return;
  if (!std::exchange(script_.is_told, true))
    participant().handle_slow_script(now, seq, entry->operation, script_.since);
  if (entry->all_agree && !std::exchange(script_.arrived, true))
    participant().handle_arrival(now, seq, {});
}

}  // namespace lc::engine
