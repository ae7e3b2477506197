#pragma once

// Carries one communicator's messages as remote writes into slots (src/slots), as one process sees
// it. Every process reads slots and gives orders. That of the node's first rank also has the card
// and the poster. Nothing is set up before the first long operation, and from that one on the
// agreements go this way too.
//
// Posters send each other *notes*, as frames: their cards' addresses when one first has a message
// for the other, and for each plan a question and an answer about where a stream lies. Until then,
// and whenever the poster gives up on a write, messages go as frames too.
//
// Every method needs the mutex of the process's Players.

#include "bootstrap/roster.hpp"
#include "net/fabric/slot_endpoint.hpp"
#include "runtime/group.hpp"
#include "script/player.hpp"
#include "shm/path_log.hpp"
#include "slots/poster.hpp"
#include "slots/reader.hpp"

namespace lc::runtime {

// What a process's slot carriers share.
struct SlotFabric {
  // Each costs the locked memory and the connections that docs/networks.md states. Further
  // communicators send frames.
  static constexpr uint32_t kMostEndpoints = 8;

  // Null unless the job's transport is libfabric. Both must outlive it.
  static std::unique_ptr<SlotFabric> of(const Settings& settings, const bootstrap::Roster& roster);

  net::JobKey job_key;
  Duration patience;
  std::function<std::unique_ptr<net::fabric::Card>()> open_card;
  uint32_t most_endpoints = kMostEndpoints;  // Fewer where `ulimit -l` is low.
  std::atomic<uint32_t> endpoints = 0;
  std::atomic<uint32_t> posters_made = 0;
};

class SlotCarrier final : public script::Carrier, slots::Wire, net::fabric::SlotEndpoint::Client {
 public:
  // An operation of 4 MiB needs about 10, and up to 31 if nodes may step out.
  static constexpr uint64_t kSetBytes = scaled(32 * kMiB);

  static net::JobKey key_for(const net::JobKey& job_key, CommId id);
  static slots::Keys keys_for(const net::JobKey& job_key, CommId id);
  // Any node's, as its players would build it.
  static script::Script script_of(const protocol::Layout& layout, uint32_t agreement_radix,
                                  NodeId node, const protocol::Operation& operation,
                                  script::Topic topic);

  // `reliable` sends frames. All must outlive the carrier.
  SlotCarrier(const Group& group, SlotFabric& fabric, script::Carrier& reliable,
              shm::PathLog& paths);
  ~SlotCarrier() override;

  // Before the process's player joins any play. It may become the play's carrier.
  void join(script::Play& play);
  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override;
  // As Player::play, but it also takes messages from their slots.
  std::optional<script::Action> play(script::Player& player, script::Player::Reach reach);
  // After a row: whether to play the next at once. The caller's loop costs more than a row does.
  bool plays_on() { return area_ && !poster_ && ++rows_played_ % kRowsInARun != 0; }
  // Whether this process should leave the rows to the others, since the link would wait meanwhile.
  bool only_posts() const { return endpoint_ && engine::spares_driver(memory_.awake_ranks()); }

  // Nothing wakes anybody when a write lands or ends, so a thread that sleeps must look now and
  // then.
  bool needs_looks(bool plays_pieces) const;
  bool has_poster() const { return poster_ != nullptr; }
  // Whether the poster has a message that would stand still without its turns.
  bool owes_writes() const;

  // A turn of the poster and its card, if this process has those. With a software provider, the
  // others' writes land only meanwhile. Returns whether anything happened.
  bool post(Time now);

  // A note is a message of the operation zero, which no communicator has. Its stage is its kind.
  enum Note : uint8_t { kAddress, kQuestion, kAnswer, kDamage };
  static bool is_note(const script::Head& head) { return head.seq == 0; }
  // From the node `self`, whose script for that operation has these streams.
  static script::Head answer_to(const script::Head& question, NodeId self,
                                std::span<const slots::Stream> streams);
  void receive_note(const script::Head& head, ByteView body);

 private:
  static constexpr uint32_t kRowsInARun = 16;

  void attach();
  void open_endpoint();
  void tell_address(NodeId to);
  void ask_for_stream(NodeId to, const protocol::Operation& operation, uint8_t stage);
  void tell_of_damage(NodeId from);
  void answer(const script::Head& question);
  void send_note(NodeId to, const script::Head& head, const script::Body& body = {});
  bool read(script::Player& player, slots::Reader::Haste haste);

  Status write(const slots::Parcel& parcel, const slots::Trailer& trailer, uint64_t end) override;
  bool write_piece(const slots::Parcel& parcel, const slots::Trailer& trailer, uint64_t end);
  bool write_short(const slots::Parcel& parcel, const slots::Trailer& trailer, uint64_t end);
  void send_reliably(const slots::Parcel& parcel) override;
  void on_written(NodeId to, uint32_t body_bytes) override { poster_->on_written(to, body_bytes); }
  void on_failed(NodeId to) override { poster_->on_failed(to); }
  std::span<std::byte> body_of(const slots::Parcel& parcel) const;

  const Group& group_;
  shm::CommMemory& memory_;
  SlotFabric& fabric_;
  script::Carrier& reliable_;
  shm::PathLog& paths_;
  net::Home home_;
  uint32_t local_index_;

  slots::Rota rota_;
  bool has_pieces_ = false;  // In some operation that it has joined.
  uint32_t rows_played_ = 0;
  std::unique_ptr<const slots::Keys> keys_;
  std::optional<slots::Area> area_;
  std::optional<slots::Reader> reader_;
  std::unique_ptr<slots::Poster> poster_;
  std::unique_ptr<net::fabric::SlotEndpoint> endpoint_;
  shm::Address own_address_{};  // Of the card's address, in the node's memory.
  uint32_t own_address_bytes_ = 0;
  std::vector<bool> is_told_;  // By node.
  script::Cache<protocol::Operation, std::vector<slots::Stream>> own_streams_;
  // The latest short write, which the next may repeat to another node.
  std::pair<Seq, script::Label> veiled_message_{};
  std::array<std::byte, slots::kShortSlotBytes> veiled_{};
};

}  // namespace lc::runtime
