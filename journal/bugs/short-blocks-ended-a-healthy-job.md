# Short blocks ended a healthy job

**Found by** an independent tester (a model) of the system's limits, who also traced it.

**Showed.** With no fault, every rank got `LC_ERR_FAILED`, or the job stood still: in all-to-alls of 8 bytes from 512 ranks on, in gathers of 64 bytes from 768, and in halos with 26 neighbours from 1,024, on machines of one core and 32 ranks.
A gather's root also took a descriptor for every rank, and its error named no limit.

**Cause.** A short parcel was a datagram. If its call had not committed after 40 ms, every rank sent it again over TCP, whether or not it had come, and so dialled all its peers. That load stalled connections, which set off surveys and further dials, until somebody was suspected.

**Fix.** Parcels of crowded nodes and of wide calls go by first ranks and relays. A datagram goes again only if its receiver asks, and then by that way. [The design](../parcels-by-relays.md) has the options. A lack of descriptors now names `ulimit -n`.

**Test.** `runtime.crowded_traffic`, `runtime.crowded_traffic_of_more_ranks` and `runtime.traffic_of_datagrams` count each process's dials, descriptors, datagrams and writes beside a late rank. `script.Relays.*` checks the ways.

**Cost.** Where ranks share cores, a short halo passes two more threads. Frames of parcels have a new field, and labels new bits.
