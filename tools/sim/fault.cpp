#include "sim/fault.hpp"

#include <fmt/format.h>

#include <regex>

#include "base/error.hpp"

namespace lc::sim {

Fault parse_fault(const std::string& text, const workload::Workload& workload) {
  const auto refuse = [&](std::string_view why) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("--fault {}: {}", text, why));
  };
  const std::regex form(R"((kill|pause|cut):(\d{1,9})(?:-(\d{1,9}))?)"
                        R"(@(\d{1,12}(?:\.\d+)?)(?:\+(\d{1,12}(?:\.\d+)?))?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) {
    refuse("expected kill:RANKS@US, pause:RANKS@US+US or cut:NODES@US[+US]");
  }
  Fault fault{parts[1] == "kill"    ? Fault::Kind::kKill
              : parts[1] == "pause" ? Fault::Kind::kPause
                                    : Fault::Kind::kCut};
  fault.first = std::stoul(parts[2]);
  fault.last = parts[3].matched ? std::stoul(parts[3]) : fault.first;
  fault.start = workload::from_us(std::stod(parts[4]));
  fault.end = parts[5].matched ? fault.start + workload::from_us(std::stod(parts[5])) : kNever;

  const bool of_nodes = fault.kind == Fault::Kind::kCut;
  const uint32_t count = of_nodes ? workload.nodes() : workload.ranks;
  if (fault.first > fault.last || fault.last >= count) {
    refuse(fmt::format("the {} are 0 to {}", of_nodes ? "nodes" : "ranks", count - 1));
  }
  if (fault.kind == Fault::Kind::kKill && fault.end != kNever) refuse("a kill has no length");
  if (fault.kind == Fault::Kind::kPause && fault.end == kNever) refuse("a pause needs a length");
  return fault;
}

}  // namespace lc::sim
