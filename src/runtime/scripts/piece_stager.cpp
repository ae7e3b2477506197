#include "runtime/scripts/piece_stager.hpp"

#include "base/clock.hpp"
#include "runtime/domains.hpp"
#include "runtime/scripts/staging_turns.hpp"

namespace lc::runtime {

using Kind = script::Staging::Step::Kind;

PieceStager::PieceStager(Process& process, const Group& group, CopyOut copy_out)
    : process_(process),
      group_(group),
      memory_(*group.memory),
      copy_out_(std::move(copy_out)),
      probes_(memory_, group.local_index()),
      sums_(memory_, group.info),
      rooms_(memory_, shm::Rooms::kPieceBlockBytes) {}

// A shorter input stays in the caches anyway, and ranks that share a core would flush each other's
// rings.
bool PieceStager::suits_groups(const protocol::Operation& operation) const {
  return operation.bytes() >= scaled(kMiB) && group_.info.ranks_to_a_core == 1 &&
         !operation.call.gathers();
}

script::Neighbours PieceStager::known_neighbours() const {
  const auto cache_of = [&](uint32_t index) {
    return memory_.local_process(index)->cache().load();
  };
  const uint32_t own = group_.local_index();
  script::Neighbours near;
  if (cache_of(own) == kUnknownCache) return near;
  for (uint32_t index = 0; index < std::min(memory_.local_ranks(), script::kMostEarlyRanks);
       ++index)
    near[index] = index != own && cache_of(index) == cache_of(own);
  return near;
}

// Pieces that go between nodes are too long for rings, without which probes would not pay.
void PieceStager::prepare(Seq seq, const protocol::Operation& operation, bool is_private,
                          Seq over) {
  ring_ = {};
  has_probed_ = false;
  if (!is_private || !suits_groups(operation)) return;
  has_probed_ = group_.info.single_node() && CacheProbes::suit(memory_.local_ranks()) &&
                memory_.local_process(group_.local_index())->cache().load() == kUnknownCache;
  if (!has_probed_ && known_neighbours().none()) return;
  if (has_probed_) probes_.write(seq);
  if (!rings_) rings_ = std::make_unique<shm::BlockPool>();
  const uint32_t depth = script::Presums::most_ring_depth(operation.piece_count());
  ring_ = rings_->lend(memory_.file(), shm::offset_of_piece(operation, depth), seq, over).address;
}

void PieceStager::describe_input(Seq seq, shm::Entry& entry, bool is_private, Time now) const {
  entry.ring = ring_;
  script::Neighbours near;
  if (suits_groups(entry.operation)) near = has_probed_ ? probes_.time(seq) : known_neighbours();
  entry.giver.reset(entry.local_index, now, near, is_private ? 0 : entry.operation.piece_count());
}

void PieceStager::stage(Seq seq, uint32_t ticket, const std::byte* input, CachePath cache_path,
                        const std::function<void()>& announce) {
  shm::Entry& entry = memory_.entry(seq, ticket);
  const protocol::Operation& operation = entry.operation;
  const protocol::PieceOrder order(operation, group_.layout().node_count(), group_.info.node());
  script::Staging staging(entry.giver, operation.piece_count(), ring_ != shm::Address{},
                          script::Staging::patience(operation.bytes()));
  StagingTurns turns(process_, group_, operation);
  shm::Entries entries(memory_, seq);
  std::optional<shm::Folds> folds;
  for (;; turns.serve_link()) {
    if (!folds && entry.giver.passed.load() < operation.piece_count() && entries.count() > ticket)
      folds.emplace(memory_, group_.info, seq, sums_, rooms_);
    const Time now = monotonic_now();
    const script::Staging::Step step = staging.next(folds ? &folds->presums() : nullptr, now);
    if (step.kind == Kind::kEnd) return;
    if (step.kind == Kind::kWait) {
      const bool has_played = turns.play(now);
      if (!copy_out_beside_ring(operation) && !has_played) relax();
      continue;
    }
    if (step.kind == Kind::kPresum) {
      folds->make_presum({*folds->presums().own_group(), step.position}, input);
      turns.play(now);  // Its row may be ready, and other nodes wait for that.
      copy_out_beside_ring(operation);
    } else {
      copy_piece(entry, order.piece_at(step.position), step, input, cache_path);
      staging.publish(step);
    }
    announce();
  }
}

void PieceStager::copy_piece(const shm::Entry& entry, uint32_t piece,
                             const script::Staging::Step& step, const std::byte* input,
                             CachePath cache_path) {
  const protocol::Operation& operation = entry.operation;
  const protocol::ElementRange part = operation.piece(piece) & entry.given;
  const uint64_t offset =
      part.count == 0 ? 0 : (part.first - entry.given.first) * operation.element_bytes();
  const ByteView bytes(input + offset, part.count * operation.element_bytes());
  const bool in_ring = step.kind == Kind::kStageInRing;
  const shm::Address place =
      in_ring ? ring_ + shm::offset_of_piece(operation, step.ring_slot) : entry.input + offset;
  const sum::WorkTimer timer(sum::TimedWork::kStage, bytes.size());
  copy_lines(memory_.at(place, bytes.size()).data(), bytes,
             in_ring ? CachePath::kThroughCache : cache_path);
}

// A ring leaves the way to memory free for the output. That may be the input too, but in an
// allreduce a piece of the result proves that its place there has been read.
bool PieceStager::copy_out_beside_ring(const protocol::Operation& operation) {
  if (ring_ == shm::Address{} || operation.call.kind != protocol::Kind::kAllreduce) return false;
  constexpr int kPiecesOfRound = 8;
  int pieces = 0;
  while (pieces < kPiecesOfRound && copy_out_()) ++pieces;
  return pieces > 0;
}

}  // namespace lc::runtime
