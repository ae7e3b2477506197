#include "bootstrap/listener.hpp"

#include <poll.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/error.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

// Room for every client to be on its way in at once, but never for strangers to take the
// descriptors that the rest of the process needs.
size_t stranger_limit(size_t expected_clients) {
  constexpr size_t kSpare = 256;
  rlimit open_files{};
  ::getrlimit(RLIMIT_NOFILE, &open_files);
  return std::clamp<size_t>(open_files.rlim_max / 2, 1, expected_clients + kSpare);
}

}  // namespace

Listener::Listener(Fd listener, const net::JobKey& key, size_t expected_clients)
    : listener_(std::move(listener)), key_(key), max_strangers_(stranger_limit(expected_clients)) {}

std::optional<Listener::Event> Listener::await_event(Time deadline) {
  while (true) {
    for (; !changed_.empty(); changed_.pop_back()) {
      if (auto event = listen_to(changed_.back())) return event;
    }
    if (!await_events({watcher_.fd(), listener_.get()}, POLLIN, deadline)) return std::nullopt;
    accept_callers();
    changed_ = watcher_.take_changed();
  }
}

// A few at a time, so that a flood of calls cannot keep us from those who are half way in.
void Listener::accept_callers() {
  for (int i = 0; i < 16; ++i) {
    Fd socket = net::accept_tcp(listener_.get());
    if (!socket && (errno == EMFILE || errno == ENFILE)) {
      if (i > 0) return;
      if (strangers_.empty()) throw_errno(LC_ERR_RESOURCE, "accept every member of the job");
      drop_oldest_stranger();
    }
    if (!socket) return;
    if (strangers_.size() >= max_strangers_) drop_oldest_stranger();
    const int fd = socket.get();
    watcher_.watch(fd);
    strangers_[++arrivals_] = fd;
    callers_.emplace(fd, Caller{Link(std::move(socket), Cipher::Role::kAnswerer, key_), arrivals_});
  }
}

void Listener::drop_oldest_stranger() {
  callers_.erase(strangers_.extract(strangers_.begin()).mapped());
}

std::optional<Listener::Event> Listener::listen_to(int fd) {
  const auto found = callers_.find(fd);
  if (found == callers_.end()) return std::nullopt;
  auto& [link, arrival] = found->second;
  auto message = link.receive();
  if (!message && link.state() == Link::State::kOpen) return std::nullopt;

  const bool was_stranger = strangers_.erase(arrival) > 0;
  if (message) return Event{fd, std::move(message)};
  if (link.state() == Link::State::kRefused) ++refusals_;
  has_met_another_version_ |= link.cipher().has_met_another_version();
  const bool was_reset = link.was_reset();
  callers_.erase(found);
  if (was_stranger) return std::nullopt;
  return Event{fd, std::nullopt, was_reset};
}

Link Listener::release(ClientId client) {
  return std::move(callers_.extract(client).mapped().link);
}

}  // namespace lc::bootstrap
