"""Scenarios that strike processes: by signals, by settings, or by what the program does."""

from dataclasses import replace

from actions import Cut, Kill, KillLaunchers, Pause, Restart
from choices import LOADS, Choices
from situation import COMMITTEE_LIMIT


class ProcessScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    # ---- Signals ----

    def one_rank(self):
        self._add(self._kill_or_pause(self._one_rank()))

    def rank_zero(self):
        self._add(self._kill_or_pause([0]))

    def one_node(self):
        self._add(self._kill_or_pause(self._ranks_on(self._some_nodes(1))))

    def witness(self):
        self._add(self._kill_or_pause(self._ranks_on([self._random.choice(self._witnesses)])))

    def all_witnesses(self):
        self._add(self._kill_or_pause(self._ranks_on(self._witnesses)))

    def majority(self):
        self._add(self._kill_or_pause(self._ranks_on(self._some_nodes(len(self._nodes) // 2 + 1))))

    def half_the_ranks(self):
        ranks = self._ranks_on(self._nodes)
        self._add(self._kill_or_pause(sorted(self._random.sample(ranks, len(ranks) // 2))))

    def whole_job_paused(self):
        """As by Ctrl-Z, or a batch system that suspends it."""
        self._add(Pause(self._ranks_on(self._nodes), self._log_uniform(0.5, 5)))

    def brief_pauses(self):
        for turn in range(3):
            self._add(Pause(self._rank_or_node(), self._log_uniform(0.05, 0.37)),
                      turn + self._instant() / 2)

    def two_at_once(self):
        first, second = self._random.sample(self._nodes, 2)
        start_s = self._add(self._any_fault(first)).after_s
        self._add(self._any_fault(second), start_s + self._random.uniform(0, 0.01))

    def second_during_recovery(self):
        first, second = self._random.sample(self._nodes, 2)
        start_s = self._add(self._any_fault(first)).after_s
        self._add(self._any_fault(second), start_s + self._random.uniform(0, 1.8))

    def resumed_after_the_rest_left(self):
        self.plan.stop_after_s = self._add(Pause(self._rank_or_node(), 6.0)).after_s + 0.5

    def long_results(self):
        """They ride on the commit, so a rank that misses it needs the verdict to bring them."""
        choose = self._random.choice
        self._set_load("--load", "step", "--vector-bytes", choose([264, 1024, 1024, 4096]),
                       "--halo-bytes", 8, "--order", choose(["overlapped", "blocking"]),
                       "--buffers", choose(["shared", "private", "in-place"]),
                       "--late-us", choose([0, 3000]), "--shrink")
        self._add(self._any_fault(choose(self._nodes)))

    def pairwise_agreement(self):
        """So few ranks that each has a core, even on a small machine, and then sends are dear."""
        self._set_sizes([1] * 4 if self.plan.in_lab else [2] * 4)
        self._set_load(*self._random.choice(LOADS[:4] + LOADS[6:11]), "--shrink")
        self._add(self._any_fault(self._random.choice(self._nodes)))

    def paused_quorum(self):
        """The rest give up meanwhile, so what the paused had not yet started must fail."""
        self._set_load("--load", "small", "--order", "blocking", "--late-us", 3000)
        self.plan.sizes, self._nodes = [2, 2], [0, 1]
        self._add(Pause(self._ranks_on([0]), 2.5))

    def paused_quorum_awaiting_a_rank(self):
        """The paused have done their part, and a running rank then does its own, in vain."""
        paused_nodes = self._random.choice([1, 1, 2])
        self._set_sizes([self._random.randint(1, 2)] * paused_nodes + [4] if self.plan.in_lab
                        else [2] * (paused_nodes + 1))
        self._set_load("--load", "small", "--order", "blocking", "--late-us", 400_000,
                       "--cycles", 1, "--stay-us", self._random.choice([0, 2_000_000]),
                       "--stay-with", "failed")
        self._add(Pause(self._ranks_on(self._nodes[:-1]), 2.5), 0.3 + self._instant())

    def paused_majority(self):
        """For so long that the rest give up, each with a suspicion of its own."""
        nodes = self._some_nodes(len(self._nodes) // 2 + 1)
        self._add(Pause(self._ranks_on(nodes), self._log_uniform(1.9, 3)))

    def very_late_rank(self):
        self._set_load("--stall-us", 4_000_000, "--shrink")
        if self._random.random() < 0.6:
            self._add(self._kill_or_pause(self._rank_or_node()), self._random.uniform(0.5, 3))
        else:
            self.plan.stop_after_s = 2.0

    def restarted_rank(self):
        self._add(Restart(self._one_rank()[0], self._log_uniform(0.001, 1.5)))

    def all_launchers_killed(self):
        self._add(KillLaunchers(self._nodes))

    def large_job(self):
        """It has more nodes than its committee."""
        self._set_load("--vector-bytes", 256 << 10, "--compute-us", 20_000, "--shrink")
        count = self._random.choice([1, 3, len(self._nodes) // 3, len(self._nodes) // 2])
        self._add(self._kill_or_pause(self._ranks_on(self._some_nodes(count))))

    # ---- Settings, and errors that are asked for ----

    def longer_timeout(self):
        self.plan.limits = replace(self.plan.limits, timeout_s=8)
        self._add(Pause(self._rank_or_node(), self._random.choice([1.5, 9.0])))

    def missed_deadline(self):
        self.plan.limits = replace(self.plan.limits, deadline_s=2)
        self._set_load(*self._random.choice(LOADS[:4]), "--stall-us", 5_000_000, "--shrink")
        self.plan.stop_after_s = 3.0

    def aborted(self):
        self.plan.arguments += ["--abort", "--stall-us", self._random.randrange(5000)]
        self.plan.stop_after_s = 1.0

    # ---- Brief phases ----

    def during_start_up(self):
        self._trap("init", 30_000)

    def during_split(self):
        self._set_load("--load", self._random.choice(["threads", "splits"]), "--compute-us", 700,
                       "--vector-bytes", 1 << 20, "--keep", 2048, "--shrink")
        self._trap("split", 5000)

    def during_create(self):
        self._set_load("--load", "creates", "--compute-us", 700, "--keep", 2048, "--shrink")
        self._trap("split", 5000)

    def during_shrink(self):
        self._set_load(*self._random.choice(LOADS), "--shrink")
        first, second = self._random.sample(self._nodes, 2)
        self._add(Kill(self._one_rank([first])))
        self._trap("shrink", 3000, self._rank_or_node(second))

    def during_the_last_call(self):
        self._set_load("--load", "small", "--late-us", 3000, "--cycles", 2)
        self._trap("last", 4000)

    def during_shutdown(self):
        self._set_load("--late-us", 3000, "--cycles", 2)
        self._trap("free", 4000)

    # ---- Survivors that do not shrink, and run on ----

    def quitter(self):
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        self._quit_among(self._random.sample(survivors, 1), survivors)

    def quitter_leads_its_node(self):
        """The lowest rank of a node, which in the lab may also be its only one."""
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        here = self._ranks_on(self._random.choice(
            [[node] for node in self._nodes if set(self._ranks_on([node])) & set(survivors)]))
        self._quit_among([min(set(here) & set(survivors))], survivors)

    def quitters(self):
        """Any of them, or a whole node. Another may quit the next communicator."""
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        some = self._random.sample(survivors, max(2, len(survivors) // 3))
        node = self._ranks_on(self._some_nodes(1))
        self._quit_among(self._random.choice([some, node if len(self._nodes) > 1 else some]),
                         survivors)
        if self._random.random() < 0.5:
            self._quit(self._random.sample(survivors, 1), "w_s")

    def quitter_and_a_loss_in_the_shrink(self):
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        quitter, victim = self._random.sample(survivors, 2)
        self._quit_among([quitter], survivors)
        self._trap("shrink", 300_000, [victim])

    def quitters_of_several_communicators(self):
        """Each goes on in those that the others quit, so they might wait for each other."""
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers(loads=[LOADS[11]])
        for comm in "w", "w_1d", "w_2p0", "w_2p1":
            self._quit(self._random.sample(survivors, 1), comm)
        self.plan.stop_after_s = 6.0

    def quitter_in_a_large_job(self):
        self._set_sizes([self._random.randint(1, 2) if self.plan.in_lab else 2
                         for _ in range(self._random.randint(COMMITTEE_LIMIT + 1, 40))])
        _, survivors = self._loss_among_stayers(
            loads=[["--vector-bytes", 256 << 10, "--compute-us", 20_000]])
        self._quit_among(self._random.sample(survivors, self._random.randint(1, 4)), survivors)

    def quitter_and_late_survivors(self):
        """One node, which no quorum needs, shrinks long after the rest."""
        self._set_sizes([2] * self._random.choice([7, 9]))
        late = self._some_nodes(1)
        _, survivors = self._loss_among_stayers(spare=late)
        self._quit(self._random.sample(sorted(set(survivors) - set(self._ranks_on(late))), 1))
        self._dawdle(self._ranks_on(late), 3.0)

    def quitter_and_a_late_quorum(self):
        """One node shrinks at once, and all others long after it."""
        self._set_sizes([2] * self._random.choice([5, 7]))
        early = self._some_nodes(1)
        _, survivors = self._loss_among_stayers(spare=early)
        quitter, *late = self._random.sample(sorted(set(survivors) - set(self._ranks_on(early))),
                                             len(survivors) - 2)
        self._quit([quitter])
        self._dawdle(late, 4.0)

    def late_quorum_and_more_losses(self):
        """One node shrinks at once, and again after each loss, before the others have begun."""
        self._set_sizes([2] * self._random.choice([7, 9]))
        early = self._some_nodes(1)
        loss, survivors = self._loss_among_stayers(spare=early)
        late = sorted(set(survivors) - set(self._ranks_on(early)))
        self._dawdle(late, 7.0)
        for turn, rank in enumerate(self._random.sample(late, self._random.randint(1, 2))):
            node = [rank // 2]
            choices = [Kill([rank]), Pause([rank], 3.0), Kill(self._ranks_on(node))]
            if self.plan.in_lab:
                choices.append(Cut(node, self._rest(node), 3.0))
            self._add(self._random.choice(choices),
                      loss.after_s + 2 * turn + self._random.uniform(1.2, 1.8))
        self.plan.stop_after_s = 10.0
