#include "bootstrap/call.hpp"

#include <poll.h>

#include <thread>

#include "base/clock.hpp"
#include "bootstrap/change_watcher.hpp"
#include "bootstrap/dial.hpp"
#include "bootstrap/mender.hpp"

namespace lc::bootstrap {

Call::Call(Link link, const net::JobKey& key, const std::optional<Vigil>& vigil,
           std::function<void()> meanwhile)
    : link_(std::move(link)), key_(key), vigil_(vigil), meanwhile_(std::move(meanwhile)) {
  if (vigil_) link_.make_lasting();
}

void Call::send(const Message& message) {
  said_.push_back(message);
  link_.send(message);
}

std::optional<Message> Call::await_message(Time deadline) {
  if (auto message = link_.await_message(std::min(deadline, monotonic_now() + Vigil::kPeriod)))
    return message;
  if (!vigil_ || is_cut_) return std::nullopt;
  if (link_.needs_mending()) {
    is_cut_ = !call_again();
  } else if (earlier_ && link_.state() == Link::State::kRefused) {
    is_cut_ = !mend_earlier_link();
  } else {
    is_cut_ = goes_on() && vigil_->is_cut(link_);
  }
  return std::nullopt;
}

bool Call::await_delivery(Time deadline) {
  while (vigil_ && goes_on() && !(link_.is_proven() && link_.is_drained())) {
    if (monotonic_now() >= deadline) return false;
    if (auto message = await_message(monotonic_now() + std::chrono::milliseconds(1))) {
      link_.put_back(std::move(*message));
      break;
    }
  }
  return true;
}

bool Call::call_again() {
  const Time deadline = monotonic_now() + vigil_->patience();
  const auto has_time = [&] {
    meanwhile_();
    return monotonic_now() < deadline;
  };
  do {
    std::this_thread::sleep_for(Vigil::kPeriod);
    net::Connecting attempt = connect_patiently(link_.ends().remote, 2 * Vigil::kPeriod, has_time);
    if (attempt.error != 0) continue;
    Link fresh(std::move(attempt.socket), Cipher::Role::kCaller, key_);
    if (!fresh.await_greeting(deadline)) continue;
    earlier_ = std::exchange(link_, std::move(fresh));
    link_.make_lasting();
    for (const Message& message : said_) link_.send(message);
    return true;
  } while (has_time());
  return false;
}

bool Call::mend_earlier_link() {
  link_ = *std::exchange(earlier_, std::nullopt);
  Mender mender(link_.ends());
  mender.hurry(vigil_->patience());
  while (!mender.has_ended()) await_events({mender.fd()}, POLLIN, kNever);
  return mender.mend(link_);
}

}  // namespace lc::bootstrap
