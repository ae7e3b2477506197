#include "base/xp.hpp"
#include "runtime/scripts/piece_stager.hpp"

#include <x86intrin.h>
#include <sys/mman.h>
#include "base/clock.hpp"
#include "runtime/domains.hpp"

namespace lc::runtime {

using Kind = script::Staging::Step::Kind;

namespace {
struct Stats { uint64_t steps, groups, members, gave_up, late, hist[12]; int index = -1;
  void print() { if (index != 1 || !steps) return;
    printf("# grp %.0f %.0f %.0f %.0f\n# hist", 100.*groups/steps, 100.*members/steps, 1000.*gave_up/steps, 1000.*late/steps);
    for (auto h : hist) printf(" %lu", h*10); { printf("\n"); } fflush(stdout); } } stats;
volatile uint64_t* probe(shm::CommMemory& memory, uint32_t writer, uint32_t reader, uint32_t k) {
  const size_t n = memory.local_ranks(), pairs = std::bit_ceil(n * n), pair = (writer * n + reader) * (421 + 178 * k) % pairs;
  const size_t bytes = 3 * pairs * 2176 + 4096;
  std::atomic<shm::Address>& area = memory.rank_state(0).handover;
  if (shm::Address none{}; area.load() == none) area.compare_exchange_strong(none, memory.file().take(bytes));
  return reinterpret_cast<uint64_t*>(memory.at(area.load(), bytes).data() + ((pair ^ pair >> 3) * 3 + k) * 2176);
}
}
PieceStager::PieceStager(const Group& group, Play play)
    : group_(group),
      memory_(*group.memory),
      play_(std::move(play)),
      sums_(memory_, group.info),
      rooms_(memory_, shm::Rooms::kPieceBlockBytes) {}

// A shorter input stays in the caches anyway, and ranks that share a core would flush each other's
// rings.
script::Neighbours PieceStager::neighbours_for(const protocol::Operation& operation) const {
  const auto cache_of = [&](uint32_t index) {
    return memory_.local_process(index)->cache().load();
  };
  const uint32_t own = group_.local_index();
  script::Neighbours near;
  if (operation.bytes() < scaled(kMiB) || group_.info.ranks_to_a_core > 1 ||
      cache_of(own) == kUnknownCache)
    return near;
  for (uint32_t index = 0; index < std::min(memory_.local_ranks(), script::kMostEarlyRanks);
       ++index)
    near[index] = index != own && cache_of(index) == cache_of(own);
  return near;
}

void PieceStager::prepare(Seq seq, const protocol::Operation& operation, bool is_private,
                          Seq over) {
  ring_ = {};
  static int calls = 0;
  if (operation.bytes() == 4 * kMiB) ++calls;
  if (operation.bytes() == 4 * kMiB && calls == 30) stats.print();
  if (XP(huge, 0) && operation.bytes() == 4 * kMiB && (calls == 3 || calls == 5 || calls == 7)) {
    int failed = 0;
    for (uint64_t at = 2 * kMiB; at < memory_.file().taken() + 2 * kMiB; at += 2 * kMiB) {
      if (calls == 3 && at / (2 * kMiB) % memory_.local_ranks() != group_.local_index()) continue;
      std::byte* page = memory_.at({shm::Address::kBlocks, 0, at}, 2 * kMiB).data();
      (void)*(volatile std::byte*)page;
      int tries = 0;
      while (::madvise(page, 2 * kMiB, 25) != 0 && ++tries < 3) continue;
      failed += tries == 3;
    }
    if (calls == 7 && group_.info.rank == 1 && failed) printf("# huge %d0 %lu0\n", failed, memory_.file().taken() >> 21), fflush(stdout);
  }
  if (XP(timed, 0) && operation.bytes() >= kMiB) {
    for (uint32_t reader = 0; reader < memory_.local_ranks(); ++reader)
      for (uint32_t k = 0; k < 3; ++k) *probe(memory_, group_.local_index(), reader, k) = seq << 1;
    stats.index = group_.local_index();
  } else if (!is_private || neighbours_for(operation).none()) return;
  if (!rings_) rings_ = std::make_unique<shm::BlockPool>();
  const uint32_t depth = script::Presums::most_ring_depth(operation.piece_count());
  ring_ = rings_->lend(memory_.file(), shm::offset_of_piece(operation, depth), seq, over).address;
}

void PieceStager::describe_input(shm::Entry& entry, bool is_private, Time now) const {
  entry.ring = ring_;
  script::Neighbours near = neighbours_for(entry.operation);
  static const double ticks_a_ns = [] {
    const uint64_t ticks = __rdtsc(); const Time began = monotonic_now();
    while (monotonic_now() < began + Duration(200000)) continue;
    return double(__rdtsc() - ticks) / (monotonic_now() - began).count(); }();
  for (uint32_t rank = 0; XP(timed, 0) && entry.operation.bytes() >= kMiB && rank < memory_.local_ranks(); ++rank) {
    if (rank == entry.local_index) continue;
    volatile uint64_t* lines[3];
    for (int k = 0; k < 3; ++k) { lines[k] = probe(memory_, rank, entry.local_index, k); 
      if (XP(timed, 0) > 1) *(volatile uint64_t*)((uintptr_t)lines[k] ^ 0x840); }
    _mm_lfence(); const uint64_t began = __rdtsc(); _mm_lfence();
    uint64_t value = 0;
    for (int k = 0; k < 3; ++k) value = lines[k][value & 1];
    _mm_lfence();
    const double ns = (__rdtsc() - began) / ticks_a_ns;
    if (value != *probe(memory_, entry.local_index, entry.local_index, 0)) continue;
    ++stats.hist[std::min(11, int(ns / 60))];
    near[rank] = ns < XP(near, 210);
  }
  entry.giver.reset(entry.local_index, now, near,
                    is_private ? 0 : entry.operation.piece_count());
}

void PieceStager::stage(Seq seq, uint32_t ticket, const std::byte* input, CachePath cache_path,
                        const std::function<void()>& announce) {
  shm::Entry& entry = memory_.entry(seq, ticket);
  const protocol::Operation& operation = entry.operation;
  const protocol::PieceOrder order(operation, group_.layout().node_count(), group_.info.node());
  script::Staging staging(entry.giver, operation.piece_count(), ring_ != shm::Address{},
                          script::Staging::patience(operation.bytes()) * XP(wait, 1));
  shm::Entries entries(memory_, seq);
  std::optional<shm::Folds> folds;
  for (;;) {
    if (!folds && entry.giver.passed.load() < operation.piece_count() && entries.count() > ticket)
      folds.emplace(memory_, group_.info, seq, sums_, rooms_);
    const Time now = monotonic_now();
    const script::Staging::Step step = staging.next(folds ? &folds->presums() : nullptr, now);
    if (step.kind == Kind::kEnd && folds && folds->presums().find_groups(now)) {
      ++stats.steps; stats.groups += folds->presums().group_count();
      for (uint32_t g = 0; g < folds->presums().group_count(); ++g) stats.members += folds->presums().members(g).size();
      stats.gave_up += entry.giver.ring_end.load() != script::Giver::kNone;
      stats.late += entry.giver.ring_from.load() == script::Giver::kNone ? 0 : entry.giver.ring_from.load();
    }
    if (step.kind == Kind::kEnd) return;
    if (step.kind == Kind::kWait) {
      if (!play_(now)) relax();
      continue;
    }
    if (step.kind == Kind::kPresum) {
      folds->make_presum({*folds->presums().own_group(), step.position}, input);
      play_(now);  // Its row may be ready, and other nodes wait for that.
    } else {
      const uint32_t piece = order.piece_at(step.position);
      const uint64_t offset = shm::offset_of_piece(operation, piece);
      const ByteView bytes(input + offset,
                           operation.piece(piece).count * operation.element_bytes());
      const bool in_ring = step.kind == Kind::kStageInRing;
      const shm::Address place =
          in_ring ? ring_ + shm::offset_of_piece(operation, step.ring_slot) : entry.input + offset;
      const sum::WorkTimer timer(sum::TimedWork::kStage, bytes.size());
      copy_lines(memory_.at(place, bytes.size()).data(), bytes,
                 in_ring ? CachePath::kThroughCache : cache_path);
      staging.publish(step);
    }
    announce();
  }
}

}  // namespace lc::runtime
