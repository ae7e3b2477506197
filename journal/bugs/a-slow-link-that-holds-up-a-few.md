# A slow link that held up a few others was never relieved

**Showed.** `report.Browser.test_a_slow_link_is_named` began to fail after changes that only moved the timings of its job. Modelled, 16 nodes in one row with one link at 40% kept 897 us of communication, where relief gives 565.

**Cause.** The slow link's backpressure made about three other nodes warn of their own slowness. A node with a queue in front of it discounts such warnings, but did so only if most of the row had warned. So it expected slow substitutes, and no gain.

**Fix.** It discounts them however few they are.

**Test.** The one above.

**Cost.** A congested node may now try a lease beside a neighbour with slow cores. That lease is not renewed if it does harm.

**What is left.** That job still takes nine operations to find the link. In a single row the others are held up too, so its slowdown shows as only 1.3.
