#pragma once

#include <memory>

#include "base/fd.hpp"
#include "bootstrap/cipher.hpp"
#include "bootstrap/messages.hpp"

namespace lc::bootstrap {

inline constexpr const char* kAnotherVersion =
    "the rendezvous has another version of Latecomer: install the same one on every machine";

// Messages over a stream socket. Each frame follows its length. Over a network the first frame
// each way is a Cipher's greeting and the rest are sealed. The caller must prove itself first, so
// that merely connecting earns nothing to test guesses of the secret against; an answerer that
// cannot open a message says so with an empty frame. One that can sends a sealed byte, which is its
// own proof. Later, that byte is a *pulse*, which only the other kernel need answer. Only functions
// that take a deadline block.
class Link {
 public:
  enum class State {
    kOpen,
    kClosed,   // By the other end, or by the network.
    kRefused,  // The ends hold different keys.
    kGarbled,  // The other end is some other program.
  };

  // What outlasts each reset. One end may take a mending for done that the other must repeat, so
  // none of it depends on how many there have been.
  struct Ends {
    net::Endpoint local;
    net::Endpoint remote;
    Cipher::Role role{};
    net::JobKey common_key{};  // Of all who call that port.
    net::JobKey key{};
    uint64_t sent = 0;  // Messages.
    uint64_t received = 0;
  };
  // A Vigil's notes, which go with the link from one stage of a start to the next.
  struct Silence {
    Time checked_at{0};
    Time pulsed_at{0};
    Time knocked_at{0};
    Duration length{0};
    bool is_rejected = false;
    std::vector<Fd> knocks;
  };

  // For a socket pair, which nobody else can reach.
  explicit Link(Fd socket) : socket_(std::move(socket)) {}
  Link(Fd socket, Cipher::Role role, const net::JobKey& key);

  int fd() const { return socket_.get(); }
  // Changes only in `receive`, after every message that did arrive has been returned.
  State state() const { return state_; }
  // The network can do that while both ends live. A process that dies with nothing unread closes.
  bool was_reset() const { return was_reset_; }

  // The rest of this group is for a link over a network, once it has been greeted.
  const Cipher& cipher() const { return *cipher_; }
  const Ends& ends() const { return ends_; }
  bool is_proven() const { return trusted_; }
  // From now on it keeps what it sends, until `confirm`, so that it can be mended (mender.hpp).
  void make_lasting();
  bool needs_mending() const { return is_lasting_ && state_ == State::kClosed && was_reset_; }
  bool is_confirmed() const { return unconfirmed_.empty(); }
  void confirm() { unconfirmed_.clear(); }
  // Takes the connection of `fresh`, and repeats all but so many messages. False if it cannot.
  bool continue_on(Link fresh, uint64_t delivered);
  // A firewall then does not forget it, and both ends learn of a reset within about a second.
  void keep_alive() const;
  void pulse();
  // Whether ICMP has returned one of its packets since the last call.
  bool take_rejection();
  Silence& silence() { return silence_; }

  // A caller must wait for this before it sends.
  bool await_greeting(Time deadline);
  void send(const Message& message);
  void send_encoded(const std::shared_ptr<const Bytes>& message);
  // It is written with the next message, or by one of the next two functions.
  void send_later(const Message& message);
  void write_some();
  // Also writes what `send` could not.
  std::optional<Message> receive();
  // The next `receive` returns it again.
  void put_back(Message message) { put_back_ = std::make_unique<Message>(std::move(message)); }
  // Nothing if the link ends or the deadline passes.
  std::optional<Message> await_message(Time deadline);
  // Waits until all that was sent has reached the other machine, so that closing loses nothing.
  void drain(Time deadline);
  // One step of that. Returns whether it is over.
  bool try_to_drain(Time deadline);
  bool is_drained() const;

 private:
  void send_frame(ByteView frame);
  void enqueue(const std::shared_ptr<const Bytes>& message);
  bool read_some();
  std::optional<ByteView> take_frame();
  std::optional<Message> handle_frame(ByteView frame);
  bool await_socket(Time deadline) const;

  Fd socket_;
  std::optional<Cipher> cipher_;
  State state_ = State::kOpen;
  bool was_reset_ = false;
  bool trusted_ = true;  // May send long frames. A stranger can make us hold only a short one.
  bool has_dropped_output_ = false;
  bool is_lasting_ = false;
  Ends ends_;
  std::vector<std::shared_ptr<const Bytes>> unconfirmed_;  // Several links share a table.
  Silence silence_;
  std::unique_ptr<Message> put_back_;
  Bytes incoming_;
  size_t consumed_bytes_ = 0;  // Of `incoming_`.
  Bytes outgoing_;
  size_t written_bytes_ = 0;  // Of `outgoing_`.
};

}  // namespace lc::bootstrap
