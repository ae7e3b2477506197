# Where does the real step's time go on 8,192 ranks?

## The question, written before the run

On 256 machines of one core, 90f3ae10's step once took 2.7 s with the median core idle for three quarters of the time, and many machines stalled in the first step. Nobody saw why.
Before more speed work we want to know: how far is the step from what such machines allow, are they busy or waiting, and who is last? And are the stalls ours?

One machine cannot answer. It has no tunnels, no unequal processors and no host that takes a core away, and 32 cores would carry 256 ranks each.
256 machines with 32 ranks each are the fewest cores on which 8,192 ranks have ever kept the promises.

**We expect** a limit of about 100 ms for the exchange and a step of 400 to 600 ms, with the slowest tenth of the machines setting the pace, and the scripts no quicker than the engine.
