#pragma once

// All that goes to and comes from one peer over a fabric, with no I/O of its own.
//
// Once traffic has settled, each frame is one operation of the card, and nothing answers it:
//
// 1. A head, with a short body if there is one, goes in a *packet*. Packets are numbered and taken
// in order, whatever order they come in.
// 2. A longer body is written, with its head behind it, into a *slot*: memory that the receiver has
// granted to this sender beforehand. It is used where it lands.
// 3. A part of a *window* is written straight into its final place, with no head.
//
// A body for which nothing has been granted is *offered* in a packet. The receiver answers by
// granting a *place* for it, and slots for the next ones (flow_rules.hpp). Other grants, and
// acknowledgements, ride as *notes* on whatever goes the other way. grants.hpp says why a write
// that comes late does no harm.

#include <map>

#include "net/fabric/grants.hpp"
#include "net/fabric/writes.hpp"

namespace lc::net::fabric {

// What the links of one process share.
struct Station {
  static constexpr size_t kWindowsKept = 16;  // Of each peer.

  explicit Station(Card& its_card) : card(its_card), checksums(!card.checks_end_to_end()) {}

  uint64_t password(JobRank from, JobRank to) const;
  // These two return whether anything was sent. The second is for a poll that has found nothing.
  bool retry_blocked();
  bool grant_slots_to_one();

  Card& card;
  const bool checksums;
  JobRank self = 0;
  JobKey key{};
  uint64_t backlog_bytes = 0;  // What the card has yet to read.
  std::vector<Link*> blocked;  // Those that the card has told to try again.
  std::vector<Link*> short_of_slots;
  // By window and then by link, because a result is sent to one peer after another.
  std::array<std::vector<WindowGrant>, kWindowsKept> windows_at_peers;
  Registry registry{card};
  Grants grants{registry};
  Writes writes{registry};
  alignas(
      kCacheLineBytes) std::array<std::byte, kPacketBytes> packet;  // The one being put together.
};

class Link {
 public:
  Link(Route route, Station& station);

  JobRank peer() const { return route_.peer; }
  void prefetch() const { prefetch_for_writing(this, kBusyBytes); }

  // ---- Sending: link_sending.cpp ----

  void send(ByteView head, Body&& body);
  // As in Transport.
  bool send_into_window(WindowId id, WindowPart part, Body& body);
  void expect_body();
  void handle_written(uint32_t id);
  // For a link that has been taken off the station's list of blocked ones. Returns whether the card
  // took anything.
  bool retry();
  // Likewise, for its list of those short of slots. Returns whether it still was.
  bool grant_slots_if_short();
  // Sends the acknowledgement that has found nothing to ride on, if there is one.
  void acknowledge();
  // Sends a numbered packet that holds nothing.
  void ask_for_acknowledgement() { send_packet(Content::kPartOfHead, {}, {}); }
  // A card may take seconds to notice that its last packet was lost, unless another follows it.
  void reveal_lost_packets() {
    if (blocked_packets_.empty()) send_notes();
  }
  // Every kStallCheckPeriod. Tidies up after traffic that has ceased.
  void tick();
  // After this, nothing more goes to the card.
  void fall_silent();
  // Asks the peer to do the same. It is called again and again, in case the card has no room.
  void say_goodbye();
  // Drops what has not been handed to the card. The peer's grants stay.
  void close();

  size_t queued_packets() const { return packets_beyond_limit_.size(); }
  bool awaits_peer() const;
  // Changes whenever the peer has acknowledged more.
  uint32_t acknowledged() const { return packets_acknowledged_ + writes_acknowledged_; }

  // ---- Receiving: link_receiving.cpp ----

  bool is_from_peer(const Header& header) const { return header.password == peers_password_; }
  // These return false if the peer has sent nonsense, or something was damaged. `data` has the mark
  // of a grant that this peer holds.
  [[nodiscard]] bool handle_packet(ByteView packet, Receiver& receiver);
  [[nodiscard]] bool handle_landed(uint64_t data, Receiver& receiver);

 private:
  struct WaitingFrame {
    Bytes head;
    Body body;
  };
  struct OpenOffer {
    uint32_t number;
    Body rest;
  };
  static constexpr size_t kBusyBytes = 4 * kCacheLineBytes;
  WindowGrant& window_at_peer(WindowId id) {
    return station_.windows_at_peers[(id.owner + id.number) % Station::kWindowsKept][index_];
  }

  bool start_body(ByteView head, Body& body);
  void start_waiting_bodies();
  void write_into_slot(ByteView head, Body&& body);
  bool write_into_place(const PlaceGrant& grant);
  void post_write(Writes::Pending& pending, Mark mark);
  void send_numbered(Content content, ByteView head, ByteView rest);
  void send_packet(Content content, ByteView head, ByteView rest);
  template <typename Note>
  void send_note(const Note& note) {
    Composer packet(station_.packet.data());
    packet.add_note(note);
    send_notes(packet);
  }
  void send_notes() { send_notes(Composer(station_.packet.data())); }
  void send_notes(Composer packet);
  void add_notes_and_header(Composer& out, size_t most_bytes, Content content, size_t head_bytes);
  Header header(Content content, size_t head_bytes) const;
  void seal(Composer& packet) const;
  void post_packet(ByteView packet);
  void note_blocked();
  void add_backlog(int64_t bytes);
  void release_packets();
  void return_slots();

  bool take_notes(const Parsed& parsed);
  bool take_note(Tag tag, WireReader& in);
  bool take_in_order(const Parsed& parsed, ByteView packet, Receiver& receiver);
  bool take_content(const Parsed& parsed, Receiver& receiver);
  void take_offer(uint32_t number, Offer offer, ByteView head, Receiver& receiver);
  bool take_slot(uint64_t data, Receiver& receiver);
  bool take_stretch(uint64_t data, Receiver& receiver);
  bool take_window_part(uint64_t data, Receiver& receiver);
  bool is_intact(uint64_t data, ByteView body, ByteView trailer,
                 std::optional<Checksum>* kept) const;

  // What every frame touches comes first.
  Station& station_;
  Route route_;
  uint32_t index_;             // Among the station's links.
  uint32_t packets_sent_ = 0;  // Or numbered, at least.
  uint32_t packets_acknowledged_ = 0;
  uint32_t writes_sent_ = 0;  // Likewise.
  uint32_t writes_acknowledged_ = 0;
  uint32_t writes_at_card_ = 0;
  uint32_t bodies_expected_ = 0;
  uint32_t packets_taken_ = 0;
  uint32_t writes_landed_ = 0;
  uint32_t packets_taken_told_ = 0;
  uint32_t writes_landed_told_ = 0;
  Allowance allowance_;  // The peer's.
  bool is_blocked_ = false;
  bool is_short_ = false;
  bool is_mute_ = false;
  bool owes_goodbye_ = false;
  bool has_spoken_ = false;  // Since the last tick.
  uint8_t ticks_without_body_ = 0;
  uint64_t windows_told_ = 0;
  uint64_t backlog_bytes_ = 0;
  uint64_t password_;
  uint64_t peers_password_;
  std::vector<SlotGrant> slots_;  // At the peer.
  std::list<WaitingFrame> waiting_bodies_;
  std::list<Bytes> packets_beyond_limit_;
  std::list<Bytes> blocked_packets_;
  std::list<uint32_t> blocked_writes_;

  std::vector<OpenOffer> offers_;
  std::map<uint32_t, Bytes> early_packets_;  // By number.
  Bytes long_head_;                          // The parts so far.
};

}  // namespace lc::net::fabric
