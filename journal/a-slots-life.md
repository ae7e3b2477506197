# A slot's life, when ranks verify

**Decision.** Before ranks take over the copying and verifying of payloads, `models/slot.pml` fixes the rules. It is a model of that design, and not of the engine that verifies at once.

A body is acknowledged only once the whole task that read it was sound. Each shortcut is a planted bug that the search finds:

| Shortcut | What happens |
|---|---|
| Acknowledge on landing, or acknowledge a second copy of a body that is not verified yet | The first is damaged, and the sender has forgotten it. |
| Acknowledge the sound addends of a failed sum | They stay in their slots, and can be damaged before the sum is made again. |
| Note a frame as seen when it lands | Its second sending is dropped as a duplicate. |
| Never note it | It counts twice. |
| Hash the slot, or pass a result on from it | The slot changes after it was read. |
| Read the trailer again | Another frame, replayed whole, passes. |
| Take a task back from a paused rank, claim it in two steps, or store a copy from TCP while a rank has the piece | A rank wakes, and overwrites a stored piece. |
| Keep a failed sum, or report a failed result | A wrong value. |

`models/check` searches three sizes, of up to 9 million states. Two slots with two writes in flight held too, in 28 million states, before replays were added.
Two larger sizes did not end in 200 s. At first no stranger replayed frames, and then reading the trailer again was harmless with one write in flight.

**Not modelled:** a failed communicator's memory being used again, and running out of slots. An addend holds its slot, unacknowledged, until the last of its sum has landed. In the model TCP always helps out.
