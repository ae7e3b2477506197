#pragma once

// Decides from a series of measurements whether this node is too slow for its share.
//
// A sample is the node's *excess*: the logarithm of how much slower it was than the point at which
// declining begins to pay. This is Page's CUSUM test. Excesses add up, never to less than zero, and
// the node is slow once their sum passes a limit. So a gross slowdown is found in one operation and
// a mild one in a few, while a short burst is forgotten. The limit grows with the noise, which is
// judged by the differences between successive samples: a lasting slowdown does not add to those.

namespace lc::protocol {

class SlownessTest {
 public:
  // Returns whether the node is slow.
  bool add(double excess);

 private:
  double sum_ = 0;
  double last_ = 0;
  double noise_ = 0.25;  // Until it is known, only a gross slowdown counts.
};

}  // namespace lc::protocol
