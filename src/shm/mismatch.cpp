#include "shm/mismatch.hpp"

namespace lc::shm {

using protocol::Operation;

protocol::Complaint mismatch_among(std::span<const Rank> ranks,
                                   std::span<const Operation> operations) {
  const auto support = [&](const Operation& some) { return std::ranges::count(operations, some); };
  const auto usual = std::ranges::max_element(operations, {}, support);
  const auto odd = std::ranges::find_if(operations, [&](auto& some) { return some != *usual; });
  const bool majority = 2 * support(*usual) > std::ssize(operations);

  protocol::Complaint complaint{LC_CAUSE_MISMATCH};
  for (size_t i = 0; i < ranks.size(); ++i) {
    if (!majority || operations[i] != *usual) complaint.blamed.push_back(ranks[i]);
  }
  complaint.detail = protocol::describe_mismatch(ranks[odd - operations.begin()], odd->call,
                                                 ranks[usual - operations.begin()], usual->call);
  return complaint;
}

}  // namespace lc::shm
