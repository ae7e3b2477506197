#pragma once

#include <utility>

#include "base/check.hpp"
#include "base/types.hpp"

namespace lc::net {

// Goes along with a body, and tells its issuer when it is dropped. It holds all that the issuer
// needs to know then, since anything that it pointed to would be in no cache by that time.
class ReleaseToken {
 public:
  // The transport does not read this.
  struct Label {
    JobRank to;
    CommId comm;
    Seq seq;
    Time departure;
  };
  class Issuer {
   public:
    virtual void on_released(const Label& label) noexcept = 0;

   protected:
    ~Issuer() = default;
  };

  ReleaseToken() = default;
  ReleaseToken(Issuer& issuer, const Label& label) : issuer_(&issuer), label_(label) {}
  // Only a blank one may be copied.
  ReleaseToken(const ReleaseToken& other) { LC_CHECK(other.issuer_ == nullptr); }
  ReleaseToken(ReleaseToken&& other) noexcept
      : issuer_(std::exchange(other.issuer_, nullptr)), label_(other.label_) {}
  ReleaseToken& operator=(const ReleaseToken& other) { return *this = ReleaseToken(other); }
  ReleaseToken& operator=(ReleaseToken&& other) noexcept {
    reset();
    issuer_ = std::exchange(other.issuer_, nullptr);
    label_ = other.label_;
    return *this;
  }
  ~ReleaseToken() { reset(); }

  void reset() noexcept {
    if (issuer_ != nullptr) std::exchange(issuer_, nullptr)->on_released(label_);
  }

 private:
  Issuer* issuer_ = nullptr;
  Label label_{};
};

}  // namespace lc::net
