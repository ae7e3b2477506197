#include "runtime/direct_reads.hpp"

#include <bit>
#include <ranges>

#include "base/x.hpp"
namespace lc::runtime {

using protocol::Mechanism;
using protocol::Operation;
using shm::Address;

namespace {
// A shorter input stays in the caches when it is staged.
constexpr uint64_t kLeastBytes = scaled(kMiB);
// Staging also keeps the link waiting for the slowest rank's copy (journal/direct-reads.md).
constexpr double kStagingWeightBetweenNodes = 1.25;
}  // namespace

// On shared cores, a trial would time the turns of others.
DirectReads::DirectReads(const Group& group, bool core_for_each_rank)
    : group_(group),
      memory_(*group.memory),
      possible_(
          memory_.local_ranks() > 1 &&
          (core_for_each_rank || !memory_.ledger().mechanisms().allows(Mechanism::kReadTrials))) {}

std::optional<size_t> DirectReads::length_class(const Operation& operation) const {
  if (!possible_ || operation.call.kind != protocol::Kind::kAllreduce ||
      operation.bytes() < kLeastBytes || !operation.is_bulk() ||
      !memory_.ledger().mechanisms().allows(Mechanism::kDirectReads))
    return std::nullopt;
  return std::min<size_t>(std::bit_width(operation.bytes() / kLeastBytes), trials_.size()) - 1;
}

void DirectReads::note_entry(const Operation& operation) {
  if (has_probed_ || !length_class(operation)) return;
  has_probed_ = true;
  const auto is_readable = [&](uint32_t index) {
    return memory_.local_process(index)->private_memory().is_readable();
  };
  if (std::ranges::all_of(std::views::iota(0U, memory_.local_ranks()), is_readable))
    ++memory_.header().direct_reads.readers;
}

std::optional<Address> DirectReads::offer(const Operation& operation, ByteView input) {
  const std::optional<size_t> length = length_class(operation);
  const shm::DirectReadHints& hints = memory_.header().direct_reads;
  protocol::Mechanisms& mechanisms = memory_.ledger().mechanisms();
  if (!length || hints.readers.load() < memory_.local_ranks()) return std::nullopt;
  if (mechanisms.allows(Mechanism::kReadTrials) && !hints.wanted[*length].load())
    return std::nullopt;
  const auto first = reinterpret_cast<uintptr_t>(input.data());
  if (first + input.size() > Address::kMostOffset ||
      !memory_.local_process(group_.local_index())->private_memory().lets_others_read(input))
    return std::nullopt;
  mechanisms.count(Mechanism::kDirectReads);
  return Address{Address::kPrivate, group_.local_index(), first};
}

bool DirectReads::wants_timing(const Operation& operation) const {
  const std::optional<size_t> length = length_class(operation);
  const shm::DirectReadHints& hints = memory_.header().direct_reads;
  return length && hints.readers.load() == memory_.local_ranks() &&

         memory_.ledger().mechanisms().try_use(Mechanism::kReadTrials);
}

void DirectReads::note_success(const Posted& posted) {
  if (group_.local_index() > 0 || posted.exchanged) return;
  const std::optional<size_t> length = length_class(posted.operation);
  const shm::Slot& slot = memory_.slot(posted.seq);
  if (!length || !slot.is_timed) return;
  const auto inputs_in = [&](Address::Area area) {
    return std::ranges::count_if(std::views::iota(0U, memory_.local_ranks()), [&](uint32_t ticket) {
      return memory_.entry(posted.seq, ticket).input.area == area;
    });
  };
  const bool direct = inputs_in(Address::kPrivate) > inputs_in(Address::kBlocks);
  const double weight = direct || group_.info.single_node() ? 1 : kStagingWeightBetweenNodes;
  engine::ReadTrial& trial = trials_[*length];
  if (X(SAY) && group_.info.rank == 0) fprintf(stderr, "@%c%.0f\n", direct ? 100 : 115, slot.work_ns.load() / 1e5 / memory_.local_ranks());
  trial.note(direct, weight * slot.work_ns.load() / posted.operation.bytes());
  std::atomic<bool>& wanted = memory_.header().direct_reads.wanted[*length];
  if (wanted.load() != trial.wants_direct()) wanted = trial.wants_direct();
}

}  // namespace lc::runtime
