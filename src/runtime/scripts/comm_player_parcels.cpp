// How a player's parcels leave, are passed on, and are sent again: see script/exchange_script.hpp.

#include "base/check.hpp"
#include "runtime/scripts/comm_player.hpp"

namespace lc::runtime {

using script::Route;
using Answer = script::Player::Admission::Answer;

// The first rank reads and relays frames for all, even if it has no peer on another node.
void CommPlayer::join_exchange(shm::Exchange* exchange, const script::Play& play) {
  exchanges_.join(exchange, play, player_);
  if (!shm::is_merged_by_node(group_->layout(), play.operation.call)) return;
  if (is_first_) last_with_frames_ = play.seq;
  if (exchange == nullptr || exchange->may_wait_for_node()) bell_.hold_for(play.seq);
}

// Or a crate.
void CommPlayer::record_parcel(const char* what, const script::Head& head, NodeId peer) {
  if (services_.paths.enabled())
    services_.paths.record({head.comm, head.seq, what, 0, peer, 1, head.content.bytes});
}

// While datagrams rest, their senders do not all dial their peers.
void CommPlayer::send_parcel(script::Head head, const script::Body& body,
                             std::span<const script::Send> sends) {
  record_parcel("sent_halo", head, sends[0].to);
  if (takes_datagram(head))
    return services_.datagrams->send(receiver_on(sends[0].to, *group_, head), head, body.bytes);
  if (services_.datagrams && services_.datagrams->fits(head))
    head.label = script::detour_label(head.label);
  if (is_short_parcel(head) && route_of(head) == Route::kDirect) last_with_frames_ = head.seq;
  reliably_.send(head, body, sends);
}

void CommPlayer::note_routed(const script::Head& head) {
  if (!is_first_) return bell_.note_letter(head.seq);
  if (is_short_parcel(head)) last_with_frames_ = head.seq;
}

// It needs nothing of this node's ranks, and no node commits before it has arrived.
bool CommPlayer::passes_on(const script::Head& head, const script::Body& body) {
  if (route_of(head) == Route::kDirect || head.goal == group_->info.node()) return false;
  if (!is_first_ || head.goal >= group_->layout().node_count())
    throw Error(LC_ERR_FAILED, "a parcel for no other node was to be passed on");
  const script::Send send{head.goal, script::Urgency::kHalo};
  if (!memory_.ledger().frozen()) reliably_.send(head, body, {&send, 1});
  return true;
}

bool CommPlayer::land(const script::Head& head, shm::Address crate) noexcept {
  bool has_landed = true;
  or_complain([&] {
    if (passes_on(head, {{}, shm::place_of(crate)})) return;
    has_landed = exchanges_.land(head, crate);
    if (has_landed) record_parcel("received_halo", head, head.label.origin);
  });
  return has_landed;
}

// A request from a stranger, or from another call, is treated as that one's lost parcel would be.
bool CommPlayer::take_from_crates() {
  const std::span<const shm::Docks::Parcel> parcels = exchanges_.collect();
  for (const shm::Docks::Parcel& parcel : parcels) {
    const bool is_from_peer = exchanges_.is_from_peer(parcel.head);
    const bool asks = parcel.is_request || parcel.route == Route::kByFirstRanks ||
                      parcel.route == Route::kByRelays;
    if (is_from_peer && asks && services_.datagrams) send_parcel_again(parcel);
    if (is_from_peer && parcel.is_request) continue;
    script::Player::Admission admission = admit(parcel.head);
    admission.outcome.place = shm::place_of(parcel.place);
    if (admission.answer == Answer::kWanted) player_.finish(admission.claim, admission.outcome);
  }
  return !parcels.empty();
}

// As in note_frame, a filter may be dropping all datagrams.
void CommPlayer::send_parcel_again(const shm::Docks::Parcel& request) {
  std::optional<Exchanges::Repeat> repeat = exchanges_.repeat_for(request.head);
  if (!repeat || !services_.datagrams->fits(repeat->head)) return;
  if (request.is_request && request.head.votes != 0 && repeat->was_sent)
    rest_datagrams(request.head.seq);
  repeat->head.label = script::detour_label(repeat->head.label);
  reliably_.send(repeat->head, repeat->body, repeat->sends);
}

// Returns whether to look again.
bool CommPlayer::look_at_parcels() noexcept {
  bool is_unsettled = false;
  or_complain([&] {
    receive_early();  // A crate may have waited for room in the dock, and other ranks for it.
    take_from_crates();
    join_posted();
    if (const std::optional<script::Head> head = exchanges_.find_unexpected_crate())
      LC_CHECK(admit(*head).answer != Answer::kWanted);
    is_unsettled = services_.datagrams && exchanges_.look_for_losses(reliably_);
    is_unsettled |= bell_.look();
  });
  return is_unsettled;
}

}  // namespace lc::runtime
