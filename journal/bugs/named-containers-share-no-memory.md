# Containers with a host name each shared no memory

**Showed.** A variation of the case of rootless containers gave each rank a host name of its own. Three ranks became three nodes, and rank 0 did not say so.

**Cause.** A machine was its boot id and its host name. The name is there because virtual machines that were restored from one snapshot share the boot id, and the numbers of their namespaces too.

**Fix.** Ranks also compare a hash that has the network's addresses in place of the name. If that agrees and their containers differ, the name is disregarded.
Restored machines differ in their addresses, or they could not reach each other.

**Test.** `Containers.test_also_with_a_host_name_each` in `tests/launch/containers_test.py`.

**Cost.** 8 bytes a rank in the first round of start-up.

**Not chosen.** The addresses in place of the name for everyone: an interface that comes up between two ranks' starts would split an ordinary node.
Nor only for those who have a name of their own: a container that copies the host's name would no longer join a rank outside it.
