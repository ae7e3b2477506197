# A restarted rank 0 got only the rest of its piped input

**Showed.** Rank 0 summed the numbers from a pipe, and was killed after the first. Its restart printed 320 for 321, and the exit code was 0.

**Cause.** The launcher rewound a file, and passed a pipe on as it was.

**Fix.** Under `--max-restarts`, a thread passes a pipe or socket on through a pipe of its own, and keeps up to 64 MiB for restarts. After more, rank 0 is not restarted.
Other inherited pipes, as from `<(gunzip input)`, belong to no one rank, so they are only watched, by inotify: once one has been read, no rank is restarted.

**Options that lost** (reasoned).
- *Read ahead, as `cat` does.* A job that reads nothing would eat the input of the loop or script around it. So the thread peeks, and consumes only what the rank has read.
- *Keep it in a file.* Endless input would fill the disk, and on compute nodes `/tmp` is often memory.
- *Never restart with a pipe.* Under `ssh` every job has one.

**What failed.** The first version consumed what had been read at each restart. A datagram goes as a whole, so the next one was consumed too, and lost. The test with `SOCK_SEQPACKET` showed it.

**Test.** `launch.RestartsAndInput`. Without the fix, seven of its tests were seen to fail.

**Cost.** Only with `--max-restarts` and piped input: a thread, up to 64 MiB, and speed. The pipe holds one page, since that is how the thread learns that all has been read. 1 GiB passed at 49 to 51 MB/s, against 2.1 to 3.5 GB/s directly
(three runs each, three cores of a busy virtual machine). Long input should be a file anyway, which allows restarts at any length.

**Two more ways in, found by a second tester.** With `3<input`, a restart read on from the old offset. With a named pipe as an argument, it got what a slow writer had left. Both gave exit code 0.
A file that is inherited for reading is opened anew at its first offset. To rewind it lost, since living ranks share the offset, and so did a refusal, since the error for pipes says to use a file.
A named pipe in the command refuses the restart once a reader has closed it. Watching its reads lost, since that would refuse a pipe for output too. Each has a test in the same class that failed before.
The cost is one `statx` for each word of the command. Pipes that only the program knows of have [their own page](a-restart-skips-a-ranks-own-pipe.md).
