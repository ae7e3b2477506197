#include "net/deferred_io.hpp"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <thread>

#include "net/io_board.hpp"

#include "base/x.hpp"
namespace lc::net {

void DeferredIo::prepare_write(int socket, std::span<const iovec> pieces,
                               std::span<const FilePlace> places, ByteView movable) {
  const auto may_move = [&](const iovec& piece) {
    const auto* first = static_cast<const std::byte*>(piece.iov_base);
    return !std::less()(first, movable.data()) &&
           std::less()(first, movable.data() + movable.size());
  };
  size_t bytes = 0;
  for (const iovec& piece : pieces) bytes += may_move(piece) ? piece.iov_len : 0;
  own_bytes_.resize(bytes);
  pieces_.assign(pieces.begin(), pieces.end());
  places_.assign(places.begin(), places.end());

  std::byte* copy = own_bytes_.data();
  for (iovec& piece : pieces_) {
    if (!may_move(piece)) continue;
    piece.iov_base = std::memcpy(copy, piece.iov_base, piece.iov_len);
    copy += piece.iov_len;
  }
  prepare(socket, /*writes=*/true);
}

void DeferredIo::prepare_read(int socket, std::span<std::byte> room, ByteView body) {
  const bool completes = room.data() + room.size() == body.data() + body.size();
  own_bytes_.resize(completes ? kScratchBytes : 0);
  pieces_ = {{room.data(), room.size()}, {own_bytes_.data(), own_bytes_.size()}};
  completed_body_ = completes ? body : ByteView();
  prepare(socket, /*writes=*/false);
}

void DeferredIo::prepare(int socket, bool writes) {
  socket_ = socket;
  outcome_ = {.wrote = writes};
  for (const iovec& piece : pieces_) outcome_.offered_bytes += piece.iov_len;
  done_.store(false, std::memory_order_relaxed);
}

void DeferredIo::run() noexcept {
  XSpan x(outcome_.wrote ? 'W' : 'R');
  msghdr message{.msg_iov = pieces_.data(), .msg_iovlen = pieces_.size()};
  outcome_.result =
      outcome_.wrote ? write_pieces(socket_, pieces_, places_, 0) : ::recvmsg(socket_, &message, 0);
  outcome_.error = errno;
  const bool filled = outcome_.result >= static_cast<ssize_t>(pieces_.front().iov_len);
  if (!outcome_.wrote && filled && !completed_body_.empty())
    outcome_.body_checksum = digest_of(body_key_, completed_body_);
  done_.store(true, std::memory_order_release);
}

DeferredIo::Outcome DeferredIo::await() const {
  // It may be that no other thread would ever take it from its board.
  while (!done()) {
    if (board_ == nullptr || !board_->run_next()) std::this_thread::yield();
  }
  return outcome_;
}

}  // namespace lc::net
