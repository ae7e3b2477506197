# Without a secret, another user's launcher joined a job

**Showed.** Two users ran the guide's command, with its port and no `LATECOMER_SECRET`. One's launcher became a node of the other's job, and the sum gave it the other's input. There was only a warning.

**Cause.** The empty secret was a key like any other. At PyTorch's store it did not even draw the warning.

**Fix.** Whatever meets at a rendezvous or at PyTorch's store has a secret (`bootstrap/secret`). Without the variable it comes from a file in the user's home. The first process writes it under
another name and links it into place, so that ranks which start together all read one whole file. A file that others could have read or planted is refused.
A single torchrun's ranks keep the file in that run's own folder, so they need no home. PyTorch asks for this by `lc_config.allgather_is_public`.

**Options that lost.** These were reasoned, and not built here.

- Requiring the variable: on a cluster with a shared home it is needless work, and invites a weak secret.
- `rename`: a second maker would replace a secret that the first has used. `O_EXCL` on the final name: others could read it while it is empty.
- Mending a loose mode: the secret may be known already.
- The file for every caller's allgather: MPI programs on machines without a shared home would stop.

**Test.** `launch.SecretFile.*` and `torch.Store`. Nothing was run on NFS.

**Cost.** Machines without a shared, writable home must be given a secret. `lc_config` has one more field, a `size_t`, since an `int` would lie in the padding of older programs' configs.
