#include "rig/replay/peers.hpp"

#include "base/clock.hpp"
#include "runtime/scripts/slot_carrier.hpp"

namespace lc::replay {

namespace {

using runtime::SlotCarrier;
using script::Row;

// Counts the writes of a script's rows, of those that `is_counted`.
uint32_t count_sends(const Part& part, auto is_counted) {
  uint32_t sends = 0;
  for (const Row& row : part.script->rows())
    sends += is_counted(row) ? receivers_of(row).size() : 0;
  return sends;
}

class Peers {
 public:
  Peers(const Scene& scene, Stage& stage)
      : scene_(scene),
        stage_(stage),
        group_(scene.group_of(0)),
        keys_(SlotCarrier::keys_for(Scene::kJobKey, Scene::kComm)) {}

  void play(uint32_t step) {
    const uint32_t ranks = scene_.options.ranks;
    while (stage_.ranks_ready.load() < step * ranks) relax();
    const uint64_t bytes = slots::Area::bytes_for(ranks, SlotCarrier::kSetBytes);
    const slots::Area area(group_.memory->at(group_.memory->header().slot_area, bytes), ranks,
                           SlotCarrier::kSetBytes);
    rota_.enter(Scene::vector_seq(step));
    Line scalar;
    Line vector;
    if (step > 1)
      prepare(area, scene_.scalar, Scene::scalar_seq(step), scalar, &stage_.scalar_reports);
    prepare(area, scene_.pieces, Scene::vector_seq(step), vector, &stage_.addends);
    prepare(area, scene_.agreement, Scene::vector_seq(step), vector, &stage_.vector_reports);
    stage_.addends = stage_.scalar_reports = stage_.vector_reports = 0;
    stage_.step = step;
    while (!scalar.landings.empty() || !vector.landings.empty()) {
      land_next(scalar);
      land_next(vector);
    }
  }

 private:
  // It is due a `gap` after the one before has landed, and after `counter` has reached `count`.
  struct Landing {
    slots::Trailer trailer;
    std::byte* end;
    const std::atomic<uint32_t>* counter;
    uint32_t count;
    Duration gap;
  };
  struct Line {
    Fifo<Landing> landings;
    Time due = kNever;
  };

  void prepare(const slots::Area& area, const Part& part, Seq seq, Line& line,
               const std::atomic<uint32_t>* counter) const {
    const slots::Set set = rota_.set_of(seq, part.script->topic());
    std::vector<slots::Stream> streams =
        slots::streams_of(*part.script, part.operation, area.bytes_of(set));
    const Checksum tag = keys_.tag_of(Scene::kComm, part.operation);
    const uint32_t folds =
        count_sends(part, [](const Row& row) { return row.action == script::Action::kFold; });
    const uint32_t ups =
        count_sends(part, [](const Row& row) { return !row.yields_result() && row.votes == 0; });
    const uint32_t results = &part == &scene_.agreement
                                 ? count_sends(scene_.pieces, std::mem_fn(&Row::yields_result))
                                 : 0;
    uint32_t addends = 0;
    for (size_t id = 0; const Row& row : part.script->rows()) {
      Bytes body = part.outcomes[id++];
      if (!row.is_message() || row.is_spare()) continue;
      const bool comes_down = row.yields_result() || row.votes != 0;
      slots::Gist gist =
          slots::Gist::of({.seq = seq,
                           .label = row.label,
                           .ranks = row.ranks,
                           .votes = row.votes,
                           .content = {static_cast<uint32_t>(body.size()),
                                       comes_down ? sum::Form::kRaw : sum::Form::kPartial,
                                       digest_of(keys_.bodies, body)}});
      gist.from = row.from;
      if (slots::is_veiled({.operation = part.operation, .label = row.label})) {
        keys_.veil(gist, body, body.data());
        gist.digest ^= keys_.pad_of(gist);
      }
      slots::Stream& stream = *std::ranges::find_if(streams, [&](const slots::Stream& each) {
        return each.has_sender(row.from) && each.stage == row.label.stage;
      });
      std::byte* end = &area.sets()[area.start_of(set)] + stream.end_of(0);
      stream.offset += stream.slot_bytes;
      if (!body.empty())
        copy_lines(end - sizeof(slots::Trailer) - body.size(), body, CachePath::kToMemory);
      const Duration on_link(static_cast<int64_t>(body.size() / scene_.options.link_bytes_per_ns));
      line.landings.push({{keys_.seal_of(gist, tag, scene_.node), gist},
                          end,
                          counter,
                          comes_down ? ups + results : std::min(++addends, folds),
                          row.votes != 0 ? scene_.options.round_trip : on_link});
    }
  }

  // The whole cache line goes past the caches, as from a card.
  static void land_next(Line& line) {
    if (line.landings.empty()) return;
    const Landing& next = line.landings.front();
    if (line.due == kNever && next.counter->load() >= next.count)
      line.due = monotonic_now() + next.gap;
    if (line.due == kNever || monotonic_now() < line.due) return;
    std::byte* last_line = next.end - kCacheLineBytes;
    std::array<std::byte, kCacheLineBytes> bytes;
    std::memcpy(bytes.data(), last_line, bytes.size());
    std::memcpy(&bytes[bytes.size() - sizeof next.trailer], &next.trailer, sizeof next.trailer);
    copy_line(last_line, bytes.data(), CachePath::kToMemory);
    line.landings.drop_front();
    const bool follows_at_once = !line.landings.empty() && line.landings.front().counter->load() >=
                                                               line.landings.front().count;
    line.due = follows_at_once ? line.due + line.landings.front().gap : kNever;
    finish_stores(CachePath::kToMemory);
  }

  const Scene& scene_;
  Stage& stage_;
  runtime::Group group_;
  slots::Keys keys_;
  slots::Rota rota_;
};

}  // namespace

void play_peers(const Scene& scene, Stage& stage) {
  Peers peers(scene, stage);
  for (uint32_t step = 1; step <= scene.options.steps; ++step) peers.play(step);
}

}  // namespace lc::replay
