# A PyTorch job on one machine listened on every interface

**Showed.** Under `latecomer run`, rank 0 had a port open to the network, through which anyone could break the start.

**Cause.** The back end opened a `TCPStore`, which PyTorch 1.13 cannot bind to one address.

**Fix.** On one machine it opens a `FileStore`, in a private folder that the launcher removes. With `MASTER_ADDR` the store is PyTorch's own choice, as before.

**Test.** `test_a_job_on_one_machine_listens_only_on_loopback_and_leaves_no_store` in `torch.Training`.

**Cost.** A wait in that store polls every 10 ms. It needs `/dev/shm` or `/tmp`. A rank that is stopped while it holds the file's lock delays the others'
`new_group` until it goes on, as a stopped rank 0 did before.

**What failed.** A second reading found that `new_group` waited for a rank 0 that had destroyed its group and exited: the end of its server used to tell.
Every rank now says so in the file at its exit (`torch.Exits`). That uses the prefix of PyTorch 1.13's default store.

A job that used Gloo with our store also waited in `new_group` for a rank 0 that had exited, as the control of an outside case showed. Such jobs now first meet where that can be noticed (`torch.Exits`).
They still wait for the group's timeout if rank 0 is killed.
