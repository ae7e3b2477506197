#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace lc::sim {

// What a stretch of time was spent on.
enum class Stage : uint8_t {
  kCompute,
  kCopy,          // Between the program's buffers and shared memory.
  kFold,          // Summing a node's own inputs.
  kSum,           // Summing what has come from other nodes.
  kHandoff,       // Between the threads of a node.
  kMessageCpu,    // Sending and receiving payloads, on a core.
  kLink,          // A node's link at work, on this message or on those before it.
  kQueue,         // Payloads in switch ports, or paused by them.
  kLatency,       // Payloads on their way.
  kControl,       // Messages without a payload, on cores and on their way.
  kControlQueue,  // The same, in switch ports.
  kTimer,         // Waiting for a timer.
};

inline constexpr auto kStageNames = std::to_array<std::string_view>(
    {"compute", "copy", "fold", "sum", "handoff", "message_cpu", "link", "queue", "latency",
     "control", "control_queue", "timer"});

inline std::string_view name_of(Stage stage) { return kStageNames[static_cast<size_t>(stage)]; }

}  // namespace lc::sim
