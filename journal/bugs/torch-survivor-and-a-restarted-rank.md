# PyTorch's survivors cannot make their group again with a restarted rank

**Found by** an independent tester (a model) of [the fix that refuses them](a-script-joins-another-stage.md).

**No rule of ours can allow it and keep sums right.** Take two programs. In both, rank 1 dies in the first group and is restarted from the top. Rank 0 catches the error, destroys the group, and calls `init_process_group` again.

- The first is `while not done: try: train()`. Rank 0 means to begin the same work again, and should meet the restarted rank.
- The second is `for model in models: try: train(model)`. Rank 0 has gone on to the second model, while the restarted rank is at the first. If they meet, every sum succeeds and mixes two models.

Both make the same calls into PyTorch and the library, with the same arguments, from the same lines, under the same command. So whatever lets the first go on gives the second wrong sums, and we refuse both.
Only the program can tell them apart. In C it does so by calling `lc_comm_rejoin`, for which `torch.distributed` has no word.

**Remedy.** Let all ranks exit on the error. They are restarted together, as under `torchrun`.

**Test.** `test_a_survivor_may_make_its_group_again_with_a_restarted_rank` in `tests/torch/jobs_test.py`, expected to fail.

**Cost.** None, since the product is unchanged.
