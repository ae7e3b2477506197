#pragma once

#include "base/fd.hpp"
#include "bootstrap/cipher.hpp"
#include "bootstrap/messages.hpp"

namespace lc::bootstrap {

// Messages over a stream socket. Each frame follows its length. Over a network the first frame
// each way is a Cipher's greeting and the rest are sealed. The caller must prove itself first, so
// that merely connecting earns nothing to test guesses of the secret against; an answerer that
// cannot open a message says so with an empty frame. One that can sends a sealed byte, which is its
// own proof. Only functions that take a deadline block.
class Link {
 public:
  enum class State {
    kOpen,
    kClosed,   // By the other end, or by the network.
    kRefused,  // The ends hold different keys.
    kGarbled,  // The other end is some other program.
  };

  // For a socket pair, which nobody else can reach.
  explicit Link(Fd socket) : socket_(std::move(socket)) {}
  Link(Fd socket, Cipher::Role role, const net::JobKey& key);

  int fd() const { return socket_.get(); }
  // Changes only in `receive`, after every message that did arrive has been returned.
  State state() const { return state_; }
  // The network can do that while both ends live. A process that dies with nothing unread closes.
  bool was_reset() const { return was_reset_; }
  // These two are for a link over a network.
  const Cipher& cipher() const { return *cipher_; }
  // A firewall then does not forget it, and both ends learn of a reset within about a second.
  void keep_alive() const;

  // A caller must wait for this before it sends.
  bool await_greeting(Time deadline);
  void send(const Message& message);
  void send_encoded(ByteView message);
  // Also writes what `send` could not.
  std::optional<Message> receive();
  // Nothing if the link ends or the deadline passes.
  std::optional<Message> await_message(Time deadline);
  // Waits until all that was sent has reached the other machine, so that closing loses nothing.
  void drain(Time deadline);
  // One step of that. Returns whether it is over.
  bool try_to_drain(Time deadline);
  bool is_drained() const;

 private:
  void send_frame(ByteView frame);
  void write_some();
  bool read_some();
  std::optional<ByteView> take_frame();
  std::optional<Message> handle_frame(ByteView frame);
  bool await_socket(Time deadline) const;

  Fd socket_;
  std::optional<Cipher> cipher_;
  State state_ = State::kOpen;
  bool was_reset_ = false;
  bool trusted_ = true;  // May send long frames. A stranger can make us hold only a short one.
  Bytes incoming_;
  size_t consumed_bytes_ = 0;  // Of `incoming_`.
  Bytes outgoing_;
  size_t written_bytes_ = 0;  // Of `outgoing_`.
};

}  // namespace lc::bootstrap
