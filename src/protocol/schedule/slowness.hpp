#pragma once

// Decides from a series of measurements whether this node is too slow for its share.
//
// A sample is the logarithm of the *gain* that declining would have brought. This is Page's CUSUM
// test: samples add up, never to less than zero, and the node is slow once their sum passes a
// limit. So a gross slowdown is found in one operation and a mild one in a few, while a short burst
// is forgotten. Noise raises the limit, and a gain within the noise does not count. It is judged by
// how much the node's slowdown changes from one operation to the next, which a lasting fault does
// not add to.

#include <optional>

namespace lc::protocol {

class SlownessTest {
 public:
  // Returns whether the node is slow.
  bool add(double gain, double slowdown);

 private:
  double sum_ = 0;
  std::optional<double> last_slowdown_;
  double noise_ = 0;
  double assumed_noise_ = 0.25;  // Until it is known, only a gross slowdown counts.
};

}  // namespace lc::protocol
