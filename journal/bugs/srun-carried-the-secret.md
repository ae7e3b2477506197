# `srun` carried the job's secret in the clear

**Showed.** By reading, and then by a wrapper that recorded `srun`'s environment and input. `--hosts slurm` sent the secret down each step's standard input, which Slurm does not encrypt.
One that the user had set was in the step's environment too. Whoever could watch the network could join the job.

**Fix.** The command seals the job's secret with a key from the secret in the user's home (libsodium's `crypto_secretbox`), and takes `LATECOMER_SECRET` out of `srun`'s environment.
A daemon that cannot open the seal says so, and is sent the job's secret as before. So hosts without a shared home still need no set-up.

| Option that lost | Why not |
|---|---|
| The job uses the home's secret itself | A host with another home would have to be sent it, and it is the secret of all later jobs too. |
| The job's secret is derived from the home's | It does nothing for a secret that the user has set. |
| Refuse a host with another home | It stops jobs that work, on networks that nobody else can watch. |
| An exchange of keys over the step's streams | It would cover every home, for one more round of messages. Not built: whoever watches reads the vectors anyway. |

Whoever can also write to the step's streams can ask for the clear secret. But they can already have the remote shell run anything.

**Test.** `launch.HostsOfSlurm`: `test_srun_does_not_carry_the_secret_*` failed before, and `test_hosts_with_another_home_*` shows that the others still start.

**Cost.** The command and each daemon read the home's secret, and make it if there is none. A host with another home takes one more round trip.
