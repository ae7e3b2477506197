# A peer that TCP had given up stayed lost to later communicators

**Showed.** After TCP had stopped for 2 s among eight nodes, every shrink failed at once on a healthy network, until one node was left.

**Cause.** The transport dropped the peer's streams and refused it for good, since frames were missing from them.

**Fix.** If the peer still runs, no frame is dropped. Its channels let go of their bodies, keep the heads, and rest. The next frame from either end makes a new connection, and
the same streams go on: the old heads arrive as withdrawn, and carry the id of a communicator that has failed. So the two ends need not agree on who gave up what,
and there is no second stream to confuse with the first. A new communicator also restarts the time of any stall that only failed ones had met, and is not failed by it.

A rejoin never had the bug, because it makes a new transport.

A second reading found two gaps. A resting channel kept the place of a body that had come in parts, and with it the failed communicator's memory. And it gave no
receipts, so a peer whose old connection led into a stuck proxy waited for ever. `Reconnect.APeerThatIsCutOffHoldsNoPlaceForItsGoodParts` and
`Reconnect.APeerThatWasCutOffLearnsThatItsOldConnectionLeadsNowhere` failed without their fixes.

**Test.** `faults.a_passing_outage_of_tcp_does_not_evict_most_nodes`, `faults.all_nodes_go_on_after_an_outage_of_tcp`,
`Reconnect.APeerThatWasCutOffIsReachedAgainFromEitherEnd` and `Reconnect.AnOutageThatIsForgivenGetsItsWholeTimeAgain`.

**Cost.** The heads that were under way to an evicted node are kept until the process ends. A link that is still dead costs the next communicator a whole wait.
