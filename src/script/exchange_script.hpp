#pragma once

// The script of an *exchange*, in which ranks send each other blocks of bytes. Only a rank knows
// its own lists. So unlike any other, this script is one rank's, and has a board of its own.
//
// A rank's *peers* are those that it sends to or receives from. It sends each of them one parcel
// (parcel.hpp), even with no block in it, and expects one from each. A rank that gets a parcel from
// a stranger answers with an empty body. So whoever lists another learns that rank's side of the
// lists, and any mismatch shows at a rank whose node has not acknowledged. That needs no clock, and
// nothing of the agreement.
//
// Its parcels for several ranks of one node may travel as one crate (crate.hpp). One of those
// ranks, or the node's first, reads it for all (shm/dock.hpp). Only the sender chooses that, and
// the Route.
//
// A datagram is sent again only if it is asked for. A rank that has sent to a peer directly asks
// once, when it has lacked that one's parcel for a while. A rank that has not sent directly never
// asks, since its peers seldom use datagrams. So its own parcel counts as its request.
//
// Peers on the rank's own node read each other's parcels where they lie, and have no rows.
// journal/halo-script.md has the reasons.

#include "base/small_limits.hpp"
#include "script/play.hpp"

namespace lc::script {

// A parcel up to this long travels as the agreement's messages do: in a datagram, or else in a
// frame's head. A longer one is a body, like a piece.
inline constexpr uint64_t kShortParcelBytes = scaled(4 * kKiB) + 256;

// All but the first lead from the first rank of the sender's node to that of the receiver's, and
// are reliable.
enum class Route : uint8_t {
  kDirect,
  kByFirstRanks,
  kByRelays,  // And by those of other nodes: see relays.hpp.
  kDetour,    // Likewise, for what would have gone directly. It counts as no request.
};

// One message of a rank.
struct Shipment {
  Rank reader;
  bool is_crate = false;
  Route route = Route::kDirect;
  // A crate without bytes, for the ranks whose parcels are missing. Its head has a vote if all
  // ranks of its node have entered, so that no datagram can lie unread in a late one's socket.
  bool is_request = false;

  bool operator==(const Shipment&) const = default;
};

// `peers` are on other nodes. Row i is a fold that seals the i-th shipment, and sends it.
Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers,
                       std::span<const Shipment> shipments);
// Without crates.
Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers);
// The row that the i-th peer's parcel fills.
inline RowId incoming_row(const Script& script, size_t peer) {
  return script.last_row() - script.messages().size() + peer;
}

// A parcel's label has the local indices of its two ranks, in place of a piece and a stage.
Label parcel_label(const protocol::Layout& layout, Rank from, Rank to);
Label shipment_label(const protocol::Layout& layout, Rank from, const Shipment& shipment);
// Of one that would have gone directly.
Label detour_label(Label label);
uint32_t sender_of(Label label);
uint32_t receiver_of(Label label);
bool is_crate(const Head& head);
bool is_request(const Head& head);
// Any other message goes directly.
Route route_of(const Head& head);
inline bool is_for_dock(const Head& head) {
  return is_crate(head) || route_of(head) != Route::kDirect;
}

// To a carrier, a crate is a parcel for its reader.
inline bool is_parcel(const Head& head) { return head.label.topic == Topic::kExchange; }
inline bool is_short_parcel(const Head& head) {
  return is_parcel(head) && head.content.bytes <= kShortParcelBytes;
}

}  // namespace lc::script
