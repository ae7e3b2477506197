#include "baselines/baselines.hpp"

#include <bit>

#include "baselines/fixed_schedule.hpp"

namespace lc::baselines {

namespace {

using protocol::Algorithm;
using protocol::Routing;
using protocol::Schedule;

// A pipeline needs about as many pieces as it has rounds, even if they are smaller than usual.
uint64_t pipeline_pieces(uint32_t nodes, uint64_t bytes, uint32_t piece_bytes) {
  constexpr uint64_t kSmallestPieceDivisor = 8;
  const uint64_t rounds = std::bit_width(nodes - 1);
  const uint64_t affordable = bytes * kSmallestPieceDivisor / piece_bytes;
  return std::max<uint64_t>(ceil_div(bytes, piece_bytes),
                            std::bit_floor(std::min(rounds, affordable)));
}

class BinomialRouting final : public Routing {
  uint64_t piece_count(uint32_t nodes, uint64_t bytes, uint32_t piece_bytes) const override {
    return pipeline_pieces(nodes, bytes, piece_bytes);
  }
  uint32_t order_mask(uint32_t /*nodes*/, uint32_t /*pieces*/, NodeId /*node*/) const override {
    return 0;
  }
  std::unique_ptr<Schedule> make_schedule(OpContext& context) const override {
    return std::make_unique<FixedSchedule>(context, [&](uint32_t /*piece*/) {
      return binomial_path(context.layout().node_count(), context.self());
    });
  }
};

class ButterflyRouting final : public Routing {
 public:
  constexpr explicit ButterflyRouting(bool halves) : halves_(halves) {}

 private:
  // The load is level only over whole periods.
  uint64_t piece_count(uint32_t nodes, uint64_t bytes, uint32_t piece_bytes) const override {
    const uint64_t pieces = pipeline_pieces(nodes, bytes, piece_bytes);
    return pieces > 1 ? round_up(pieces, butterfly(nodes, pieces).period()) : pieces;
  }
  // A node begins with the pieces that have the most hops to go.
  uint32_t order_mask(uint32_t nodes, uint32_t pieces, NodeId node) const override {
    const Butterfly paths = butterfly(nodes, pieces);
    return paths.home_piece(node) ^ (paths.period() - 1);
  }
  std::unique_ptr<Schedule> make_schedule(OpContext& context) const override {
    const Butterfly paths =
        butterfly(context.layout().node_count(), context.operation().piece_count());
    return std::make_unique<FixedSchedule>(
        context, [&](uint32_t piece) { return paths.path(context.self(), piece); });
  }

  Butterfly butterfly(uint32_t nodes, uint32_t pieces) const {
    return {nodes, halves_ ? pieces : 1};
  }

  bool halves_;
};

constexpr BinomialRouting kBinomialRouting;
constexpr ButterflyRouting kDoublingRouting(false);
constexpr ButterflyRouting kHalvingRouting(true);

}  // namespace

constexpr Algorithm kGrid{"grid", Algorithm::Mode::kFixedAndPlain};
constexpr Algorithm kGridAgreed{"grid-agreed", Algorithm::Mode::kFixed};
constexpr Algorithm kBinomial{"binomial", Algorithm::Mode::kFixedAndPlain, &kBinomialRouting};
constexpr Algorithm kDoubling{"doubling", Algorithm::Mode::kFixedAndPlain, &kDoublingRouting};
constexpr Algorithm kHalving{"halving", Algorithm::Mode::kFixedAndPlain, &kHalvingRouting};

const Algorithm& named(std::string_view name) {
  const auto* found = std::ranges::find(kAll, name, &Algorithm::name);
  return found == kAll.end() ? Algorithm::kLatecomer : **found;
}

}  // namespace lc::baselines
