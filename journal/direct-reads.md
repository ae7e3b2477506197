# Private inputs, read directly

**Decision.** Folds fetch long private inputs with `process_vm_readv`, where a node finds that cheaper than staging them.
On a quiet 32-core Zen 3 the calm step on 4 nodes of 8 had 7.8, 8.1 and 8.1 ms exposed with staging, and 6.3, 6.4 and 6.7 with direct reads.
