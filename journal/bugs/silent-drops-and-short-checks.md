# What the data path dropped in silence, and checks of few bits

**Found by** a reviewer (a model) of the data path, by reading.

**Drops.** An addend too many, one of the wrong ranks or size, and a refetch that cannot be served were ignored, so the operation would have waited for ever. No sequence is known that leads there.
Each now fails the communicator as an internal error, and so does a result that is not the sum of all ranks (`FaultyPeer.*`). A schedule that is taken over with an addend left has had one too many, so it needs no check of its own.

**Seals** carried no sequence number, so an earlier step's bytes would have passed with their own seal. A slot's seals now have one, which the engine compares. No path is known that breaks this, so only the healthy case is tested.

**Python's labels** had 42 bits, and their three tags have no order. A search of a second found two dtypes that matched: the single fields `f322717` and `f582092`. A label now has six tags (`Types` in `python.Jobs`).

**Halo bundles** keep 32 bits of a sequence number, which is harmless. A bundle in use is less than 2^31 ahead of what is over, so it never looks free. An old one that looks in use is passed over,
or is filled behind its old lines (`HaloBundles.AreTakenAgainOnlyWhenTheirOperationIsOver`).

**Not added:** a check that no task or fold is open at a commit. A paused rank may rightly still be in a fold whose result is thrown away.

**Cost.** A comparison for each seal, and three more tags in Python's labels. Neither was timed by itself.
