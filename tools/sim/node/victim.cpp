#include "sim/node/victim.hpp"

#include "base/error.hpp"

namespace lc::sim {
namespace {

constexpr protocol::Call kCall{
    .count = 1, .kind = protocol::Kind::kAllreduce, .type = LC_FLOAT64, .op = LC_SUM};

ByteView bytes_of(const double& value) { return std::as_bytes(std::span(&value, 1)); }

Bytes partial_of(double value) {
  const sum::Operand input{sum::Form::kRaw, bytes_of(value)};
  Bytes partial(sum::partial_capacity_bytes(kCall.reduction(), 1, 1));
  partial.resize(
      sum::combine(kCall.reduction(), 1, {&input, 1}, sum::Form::kPartial, partial).value());
  return partial;
}

}  // namespace

Victim::Victim(World& world, NodeId self, protocol::Pacer& pacer)
    : world_(world),
      pacer_(pacer),
      operation_(plan_operation(kCall, 0, world.layout, world.scenario.choices.tuning)),
      partial_(partial_of(1)),
      participant_(world.layout, self, ledger_, *this, {}) {}

void Victim::handle_message(NodeId from, protocol::Message&& message) {
  participant_.handle_message(world_.now(), from, std::move(message));
}

void Victim::handle_timeout() {
  const Time now = world_.now();
  if (now < next_call_) return participant_.handle_timeout(now);
  called_ = now;
  next_call_ = kNever;
  const Seq seq = ledger_.committed() + 1;
  participant_.handle_entry(now, seq, operation_);
  participant_.handle_arrival(now, seq, partial_);
}

void Victim::send(NodeId to, protocol::Urgency urgency, protocol::Message&& message) {
  pacer_.push({world_.layout.ranks_on(to)[0], kId, urgency, std::move(message)});
}

void Victim::committed(Seq seq) {
  const double expected = world_.layout.node_count();
  world_.totals().wrong += !std::ranges::equal(ledger_.result(seq), bytes_of(expected));
  world_.totals().load.victim_calls.add(world_.now() - called_);
  next_call_ = world_.now() + *world_.scenario.play.victim_pause;
}

void Victim::complain(protocol::Complaint complaint) {
  throw Error(LC_ERR_ARGUMENT, "the victim gave up: " + complaint.detail);
}

}  // namespace lc::sim
