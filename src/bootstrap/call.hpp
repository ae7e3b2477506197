#pragma once

// A member's link to its host or its parent, while the tree forms.
//
// After a reset the member cannot know how far the other end has got. So it calls again, and
// repeats all that it has said. If that is refused, the other end has made the old link a part of
// the tree already, and waits for it to be mended.

#include <functional>

#include "bootstrap/vigil.hpp"

namespace lc::bootstrap {

class Call {
 public:
  // Without a vigil, a reset ends the call, and a cut is not noticed. `meanwhile` is called while
  // it calls again, and may throw.
  Call(
      Link link, const net::JobKey& key, const std::optional<Vigil>& vigil,
      std::function<void()> meanwhile = [] {});

  void send(const Message& message);
  // Waits for a Vigil's period at most.
  std::optional<Message> await_message(Time deadline);
  // Until the other end has taken the call and has all that was sent, or cannot. False at the
  // deadline.
  bool await_delivery(Time deadline);
  bool goes_on() const { return !is_cut_ && link_.state() == Link::State::kOpen; }
  bool is_cut() const { return is_cut_; }
  Link& link() { return link_; }

 private:
  bool call_again();
  bool mend_earlier_link();

  Link link_;
  std::optional<Link> earlier_;
  net::JobKey key_;
  std::optional<Vigil> vigil_;
  std::function<void()> meanwhile_;
  std::vector<Message> said_;
  bool is_cut_ = false;
};

}  // namespace lc::bootstrap
