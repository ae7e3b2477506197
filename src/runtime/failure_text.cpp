#include "runtime/failure_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace lc::runtime {

namespace {

constexpr size_t kMostRunsNamed = 12;

std::string_view cause_text(lc_cause cause) {
  switch (cause) {
    case LC_CAUSE_MISMATCH:
      return "the calls differ on";
    case LC_CAUSE_DEADLINE:
      return "waited in vain for";
    case LC_CAUSE_ABORTED:
      return "aborted by";
    default:
      return "lost";
  }
}

std::string describe_reason(const Process& process, const Group& group,
                            const protocol::Outcome& outcome, bool in_doubt) {
  const protocol::Complaint& complaint = outcome.complaint;
  std::string why = fmt::format("{} {}", cause_text(complaint.cause),
                                name_ranks(process, group, complaint.blamed));
  if (outcome.agreed && complaint.cause == LC_CAUSE_LOST && complaint.blamed.empty())
    why = "no rank is to blame";
  if (!complaint.detail.empty()) why += fmt::format(" ({})", complaint.detail);
  std::string text =
      outcome.agreed ? why : "ranks were lost, with no verdict on which (see LATECOMER_TIMEOUT)";
  if (in_doubt) text += "; in doubt: ranks reached no quorum, and others may have succeeded";
  if (!outcome.agreed) text += ". This rank's own suspicion: " + why;
  return text;
}

}  // namespace

std::string name_ranks(const Process& process, const Group& group, std::span<const Rank> ranks) {
  const auto host = [&](Rank rank) -> const std::string& {
    return process.host_of(group.members[rank]);
  };
  std::vector<std::string> runs;
  size_t next = 0;
  while (next < ranks.size() && runs.size() < kMostRunsNamed) {
    const Rank first = ranks[next];
    Rank last = first;
    while (++next < ranks.size() && ranks[next] == last + 1 && host(last + 1) == host(first))
      ++last;
    runs.push_back(first == last ? fmt::format("rank {} on {}", first, host(first))
                                 : fmt::format("ranks {}-{} on {}", first, last, host(first)));
  }
  if (next < ranks.size()) runs.push_back(fmt::format("and {} more", ranks.size() - next));
  return runs.empty() ? "ranks unknown" : fmt::format("{}", fmt::join(runs, ", "));
}

std::string name_self(const Process& process, const Group& group) {
  return name_ranks(process, group, {&group.info.rank, 1});
}

std::string describe_failure(const Process& process, const Group& group, const Request& request,
                             const protocol::Outcome& outcome, bool in_doubt) {
  return fmt::format("{}: collective #{}, {}, failed: {}", name_self(process, group),
                     request.number, describe(request.call),
                     describe_reason(process, group, outcome, in_doubt));
}

std::string describe_failure(const Process& process, const Group& group,
                             const protocol::Outcome& outcome) {
  return fmt::format("{}: the communicator failed: {}", name_self(process, group),
                     describe_reason(process, group, outcome, false));
}

bool tells_of_farewell_and_free(std::string_view description) {
  const auto names = [&](const char* call) { return description.find(call) != std::string::npos; };
  return names("called comm_free") && names("called allgather(1 x float32_pair)");
}

std::string describe_wait(const Process& process, const Group& group) {
  const protocol::Ledger& ledger = group.memory->ledger();
  const Seq oldest = ledger.committed() + 1;
  const std::vector<Rank> absent = group.absent_ranks(oldest);
  if (!absent.empty()) return "waiting for " + name_ranks(process, group, absent);
  if (ledger.promises().acked >= oldest) return "this node is done, and waiting for the others";
  return "this node's ranks have all entered, and are waiting for data";
}

}  // namespace lc::runtime
