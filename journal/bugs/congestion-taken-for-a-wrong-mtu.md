# Congestion was taken for a wrong MTU, and a real one could take 20 s

**Showed.** Other traffic with shorter packets overloaded one link by 10%, and the job ended with "check the link's MTU". A real wrong MTU took
20 s on a lossy link, and over 2 s on a slow network. So did a card that damages every long packet, and a healthy node was blamed. A jumbo link that fell to
1,500 bytes hung the job.

**Cause.** The transport gave up if small pings passed and no long one did. But a full queue has room only for packets as short as those that
fill it, so nothing tells the two apart. And the test could not finish among loss, and did not see damage.

**Fix.** Nothing has to tell them apart, since short packets pass all of these (`net/packet_limit`). A channel whose connection is replaced while
the network holds up its bytes, or that resumes at the same byte three times, sends packets of 576 bytes, and then of 144. Its peer follows. It goes back
when a ping of the longer size is answered. The padded handshake and the finding are gone, and a warning on stderr takes the error's place.

The packets are kept short by writing each with `MSG_EOR`. A small MSS would need yet another connection to undo.

An overload by packets of 100 bytes lost so many even of the shortest that no connection lived to carry a frame, and the job ended after 27 s. A path on which
new connections still deliver a few packets now counts as busy, and has 5 minutes.

**Test.** `faults.an_overload_by_shorter_packets_evicts_nobody`, `faults.a_smaller_mtu_*`, `faults.a_wrong_mtu_on_a_*`,
`faults.damage_to_every_long_packet_is_reported_in_time` and `ShortPackets.*`. The tests that demanded an error at a wrong MTU now demand that error
in time, or right results with no stall of 2 s.

**Cost.** A wrong MTU makes a job slow instead of ending it. After any silent connection, a channel sends short packets for a round trip, or for up
to 3 s if that keeps happening. The handshake and the frames have changed, so older builds cannot join a job.

**What failed.** With a fifth of all packets lost as well, the first version stalled for up to 2.4 s in 24 jobs. Three things were to blame:

- A new connection's shortest retransmission time was set only after its handshake, so it began at 200 ms, and its first loss looked like silence.
- A relay often won the race against a direct dial, and then sent long packets.
- Lost acknowledgements inflated TCP's round trip to hundreds of milliseconds, which the transport took for a queue. It now pings.

After those, the longest stall of 144 jobs was 1.56 s, and the median 0.8 s. That series also had `TCP_THIN_LINEAR_TIMEOUTS`, which made no clear difference and
was dropped.

A second reading found that this was not enough: 1 job of 136 stalled for 2.16 s, and another for 1.94 s. TCP's window was two packets, so its speed went with their
length. Now every other ping tries 1,280 bytes, and packets are that long if it is answered (`PacketLimit.SettlesForMediumPacketsWhileOnlyThosePass`). That raised
the steps in 4 s from 9 to 16. Acknowledging short packets at once, and pinging at any silence while they are sent, each added about one more.
The longest stall of 108 jobs on a busy machine was then 1.21 s, and the median 0.58 s. Enough loss will stall a call for longer, with or without a wrong MTU.
