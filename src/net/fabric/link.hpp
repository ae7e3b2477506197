#pragma once

// All that goes to and comes from one peer over a fabric, with no I/O of its own.
//
// Once traffic has settled, each frame is one operation of the card, and nothing answers it:
//
// 1. A head, with a short body if there is one, goes in a *packet*. Packets are numbered and taken
// in order, whatever order they come in.
// 2. A longer body is written, with its head behind it, into a *slot*: memory that the receiver has
// granted to this sender beforehand. The receiver copies it from there to its *place*, at once or
// later (net/landed.hpp).
//
// A body for which nothing has been granted, or that is too long, is *offered* in a packet. The
// receiver answers by granting a slot for one *stretch* of it after another, and slots for the next
// bodies (flow_rules.hpp). Other grants, and acknowledgements, ride as *notes* on whatever goes the
// other way.
//
// What is not sealed (seals.hpp) is ignored. If it was the peer's, its serial leaves a gap beyond
// which nothing is acknowledged, so the peer finds out. Each frame is kept until it has been
// acknowledged, so that it can still take the detour (transport_health.cpp).
//
// Packets are encrypted, but writes are not, and a new connection may lead to whoever has taken a
// dead peer's address. So writes then wait until the peer has acknowledged a new, empty packet.

#include <map>

#include "base/fifo.hpp"
#include "base/inplace_vector.hpp"
#include "net/fabric/grants.hpp"
#include "net/fabric/inbox.hpp"
#include "net/fabric/landings.hpp"
#include "net/fabric/outbox.hpp"
#include "net/fabric/seals.hpp"

namespace lc::net::fabric {

// What the links of one process share.
struct Station {
  explicit Station(Card& its_card) : card(its_card), mark_mask(card.data_mask()) {}

  uint64_t mark(Ticket ticket) const { return ticket & mark_mask; }
  // These two return whether anything was sent. The second is for a poll that has found nothing.
  bool retry_blocked() { return !blocked.empty() && retry_each(); }
  bool grant_slots_to_one();

  Card& card;
  const uint64_t mark_mask;
  JobRank self = 0;
  uint64_t backlog_bytes = 0;  // What the card has yet to read, of links that are in use.
  Fifo<Link*> blocked;         // Those that the card has told to try again.
  std::vector<Link*> short_of_slots;
  Registry registry{card};
  Grants grants{registry};
  Sendings sendings{registry};
  Landings landings;
  Seals seals;
  alignas(
      kCacheLineBytes) std::array<std::byte, kPacketBytes> packet;  // The one being put together.

 private:
  bool retry_each();
};

class Link {
 public:
  Link(Route route, Station& station)
      : station_(station),
        route_(route),
        own_password_(station.seals.password({station.self, route.peer})),
        peers_password_(station.seals.password({route.peer, station.self})),
        outbox_(station.sendings),
        inbox_(route.peer) {}

  JobRank peer() const { return route_.peer; }
  void prefetch() const { prefetch_lines_for_writing<kBusyLines>(this); }

  // ---- Sending: link_sending.cpp ----

  void send(ByteView head, Body&& body);
  // These two are as in Transport.
  void expect_body();
  void request_acknowledgement();
  void handle_written(Sending& write);
  void doubt_peer();
  // For a link that has been taken off the station's list of blocked ones. Returns whether the card
  // took anything.
  bool retry();
  // Likewise, for its list of those short of slots. Returns whether it still was.
  bool grant_slots_if_short();
  // Sends the acknowledgement that has found nothing to ride on, if there is one.
  void acknowledge();
  // A card may take seconds to notice that its last packet was lost, unless another follows it.
  void reveal_lost_packets() {
    if (blocked_packets_.empty()) send_notes();
  }
  // Every kStallCheckPeriod. Tidies up after traffic that has ceased.
  void tick();
  // Drops what has not been handed to the card, and half-filled places. The peer's grants stay, and
  // so do the outbox and the landings. A link that is closed is never used again.
  void close();
  // Gives up the frames that it has not sealed yet. The caller must empty the outbox. What has been
  // sealed still goes, so that the link may come to await nothing, and can then be used again.
  void set_aside();
  void use_again() { is_set_aside_ = false; }
  bool is_set_aside() const { return is_set_aside_; }

  FrameIds& ids() { return ids_; }
  Outbox& outbox() { return outbox_; }

  size_t queued_packets() const { return packets_beyond_limit_.size(); }
  bool awaits_peer() const;
  // In a row, at which the oldest frame had got no further.
  uint32_t stalled_ticks() const { return stalled_ticks_; }

  // ---- Receiving: link_receiving.cpp ----

  uint64_t peers_password() const { return peers_password_; }
  bool is_replay(const Header& header) const { return serials_taken_.contains(header.serial); }
  // These two return false if the peer has sent nonsense. The packet must be new, and its seal
  // sound. The slot must be one that this peer holds.
  [[nodiscard]] bool handle_packet(const Parsed& parsed, ByteView packet, Receiver& receiver);
  [[nodiscard]] bool handle_landed(uint32_t slot, Receiver& receiver);
  Inbox& inbox() { return inbox_; }

  // ---- Bodies that the receiver keeps: link_keeping.cpp ----

  Verdict settle(Landing landing, Checksum of_copy) noexcept;
  void end_landing(Landing landing) noexcept;
  // These two are for a landing that was due. The first sends, so it is not for a closed link.
  void follow_up(Landing landing);
  void use_second_copy(Landing landing, Receiver& receiver);
  // These three are as in Inbox, for what comes over the detour.
  Body place_from_detour(FrameId id, ByteView head, uint64_t body_bytes, Receiver& receiver);
  void deliver_from_detour(FrameId id, ByteView head, Body&& body, Receiver& receiver);
  void withdraw(FrameId id, ByteView head, Receiver& receiver);

 private:
  // The parts of a header that do not come from the link's state.
  struct Subject {
    Content content;
    uint32_t number = 0;
    FrameId frame = 0;
    Ticket ticket = kNoTicket;
    Checksum body_digest = 0;
    uint32_t body_bytes = 0;
  };
  struct WaitingFrame {
    Sending* frame;
    Body body;
  };
  struct OpenOffer {
    uint32_t number;
    Sending* frame;
    Body rest;
  };
  // For a body that the peer has offered.
  struct Place {
    uint32_t offer;
    FrameId id;
    Bytes head;
    uint64_t body_bytes;
    Body body;
    std::optional<Landing> landing;  // If the receiver keeps the body.
    uint64_t filled_bytes = 0;
    bool has_slot = false;
  };
  static constexpr size_t kBusyLines = 10;

  bool start_body(Sending& frame, Body& body);
  [[gnu::noinline]] void start_waiting_bodies();
  void write_stretch(const StretchGrant& grant);
  [[gnu::cold]] bool offer(Sending& frame, Body& body, bool for_slot);
  void write(Sending& sending, const SlotGrant& slot, const Subject& subject, ByteView head,
             ByteView body);
  void post_write(const Card::Write& write);
  bool may_write() const { return writes_at_card_ < kMostWritesAtCard && doubt_ == Doubt::kNone; }
  void challenge_peer();
  void note_answer();
  void send_numbered(Content content, FrameId id, ByteView head, ByteView rest);
  void send_packet(Subject subject, ByteView head, ByteView rest);
  template <typename Note>
  void send_note(const Note& note) {
    Composer packet(station_.packet.data());
    packet.add_note(note);
    send_notes(packet);
  }
  void send_notes() { send_notes(Composer(station_.packet.data())); }
  void send_notes(Composer packet);
  void add_notes(Composer& out, size_t most_bytes);
  void seal(Composer& out, const Subject& subject, ByteView head = {}, ByteView rest = {});
  void post_packet(ByteView packet);
  void note_blocked();
  void add_backlog(int64_t bytes);
  [[gnu::noinline]] void release_packets();
  void return_slots();

  void take_serial(const Header& header);
  bool take_notes(const Parsed& parsed);
  [[gnu::noinline]] bool take_rare_note(Tag tag, WireReader& in);
  bool take_slot(WireReader& in);
  bool take_in_order(const Parsed& parsed, ByteView packet, Receiver& receiver);
  bool take_content(const Parsed& parsed, Receiver& receiver);
  [[gnu::noinline]] void take_offer(const Header& header, Offer offer, ByteView head,
                                    Receiver& receiver);
  void grant_stretches();
  void forget_place(FrameId id);
  bool take_frame(const Parsed& trailer, ByteView landed, Receiver& receiver);
  [[gnu::noinline]] bool take_stretch(const Parsed& trailer, ByteView landed, Receiver& receiver);
  bool keep_stretch(const Header& trailer, ByteView landed, Place& place, Receiver& receiver);
  std::optional<Checksum> copy_out(const Header& header, ByteView landed, std::byte* to);
  void end_grant(const Header& header);
  void note_slot_used();

  bool ask_to_keep(const Header& trailer, ByteView head, Landed landed, Receiver& receiver);
  void note_new_mark(Landing landing);
  void look_again(Landing landing, Place* place);
  void finish_write(Landing landing) noexcept;
  bool keep_second_copy(FrameId id, ByteView head, const Body& body);
  bool owes_requested_acknowledgement() const {
    return serials_taken_told_ < last_serial_requested_ &&
           serials_to_acknowledge() >= last_serial_requested_;
  }
  uint64_t serials_to_acknowledge() const {
    return std::min(serials_taken_.without_gap(), withheld_serials_.least() - 1);
  }

  enum class Doubt : uint8_t { kNone, kNew, kChallenged };

  // What every frame touches comes first.
  Station& station_;
  Route route_;
  uint64_t own_password_;
  uint64_t peers_password_;
  uint32_t packets_sent_ = 0;  // Or numbered, at least.
  uint32_t packets_acknowledged_ = 0;
  uint32_t writes_at_card_ = 0;
  uint32_t bodies_expected_ = 0;
  uint32_t packets_taken_ = 0;
  uint32_t packets_taken_told_ = 0;
  Allowance allowance_;  // The peer's.
  bool is_blocked_ = false;
  bool is_short_ = false;
  bool is_set_aside_ = false;
  bool has_spoken_ = false;  // Since the last tick.
  uint8_t ticks_without_body_ = 0;
  Doubt doubt_ = Doubt::kNone;
  uint32_t stalled_ticks_ = 0;
  uint64_t serials_sent_ = 0;  // Or sealed, at least.
  uint64_t serials_acknowledged_ = 0;
  uint64_t last_serial_awaited_ = 0;  // Notes alone need no acknowledgement.
  uint64_t last_serial_owed_ = 0;     // The same, of the other direction.
  uint64_t serials_taken_told_ = 0;
  uint64_t last_serial_requested_ = 0;  // To be acknowledged as soon as it can be.
  WithheldSerials withheld_serials_;
  Serials serials_taken_;
  uint64_t backlog_bytes_ = 0;
  FrameIds ids_;
  Outbox outbox_;
  std::list<WaitingFrame> waiting_bodies_;
  std::list<Bytes> packets_beyond_limit_;
  std::list<Bytes> blocked_packets_;
  Fifo<Card::Write> blocked_writes_;
  Inbox inbox_;
  InplaceVector<SlotGrant, Allowance::kMostForPeer> slots_;  // At the peer.

  uint32_t challenge_ = 0;                   // The number of that packet.
  Bytes long_head_;                          // The parts so far.
  std::map<uint32_t, Bytes> early_packets_;  // By number.
  std::vector<OpenOffer> offers_;
  std::list<Place> places_;
};

}  // namespace lc::net::fabric
