"""One command starts a whole job."""

import hashlib
import os
import pty
import re
import shlex
import shutil
import signal
import subprocess
import textwrap
import time
import unittest
from pathlib import Path

from clusters import SlurmCluster, SshCluster, wait_until
from programs import BIN, LATECOMER, ProgramTest

ROOT = Path(__file__).resolve().parents[2]
TESTS = BIN.parent / "tests"
MPICH = TESTS / "mpi_program_mpich"
OPEN_MPI = TESTS / "mpi_program_openmpi"
RESTARTS = ("--label", "none", "--max-restarts", 1, "--", "sh", "-c", "cat; [ $LATECOMER_RESTART_COUNT = 1 ] && echo again")
WHERE = ("sh", "-c", '"$0" >/dev/null && echo $RANK/$WORLD_SIZE $(hostname)', TESTS / "meet")
# Each rank leaves a process in a session of its own.
STUBBORN = ("sh", "-c", "trap '' INT TERM; setsid sleep 600 & echo up; sleep 600")
HERE = ("--label", "none", "--remote-shell", "env HOST={}")


def lines_of(text):
    return sorted(text.splitlines())


def await_ranks(job, count):
    for _ in range(count):
        assert "up" in job.stdout.readline()


class HostsOnOneMachine(ProgramTest):
    """The remote shell is a named command that stays here."""

    def job(self, *argv, **how):
        how = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "text": True} | how
        if "input" in how:
            del how["stdin"]
        return subprocess.run([LATECOMER, "run", "--interface", "lo", *map(str, argv)], stderr=subprocess.PIPE,
                              timeout=120, check=False, **how)

    def hosts_of_ranks(self, *options):
        finished = self.job(*options, *HERE, "--", "sh", "-c", "printf '%02d %s\\n' $RANK $HOST")
        return [line.split()[1] for line in lines_of(self.output_of(finished))]

    def test_a_list_may_have_counts_ranges_and_repeats(self):
        self.assertEqual(self.hosts_of_ranks("-n", 2, "--hosts", "a:1,u@n[08-10,7]x:1,b,a"),
                         ["a"] * 3 + ["u@n08x", "u@n09x", "u@n10x", "u@n7x", "b", "b"])

    def test_a_file_may_be_that_of_either_mpi_or_of_pbs(self):
        (self.scratch / "hosts").write_text("# ours\na slots=2 max_slots=4\n\nb:3 # big\r\nc\nc\n")
        self.assertEqual(self.hosts_of_ranks("--hostfile", self.scratch / "hosts"), list("aabbbcc"))

    def test_a_file_may_begin_with_a_byte_order_mark(self):
        (self.scratch / "hosts").write_text("a\r\nb:2\r\n", encoding="utf-8-sig")
        self.assertEqual(self.hosts_of_ranks("--hostfile", self.scratch / "hosts"), list("abb"))

    def test_mistakes_are_named(self):
        (self.scratch / "wide").write_text("a\n", encoding="utf-16")
        (self.scratch / "hosts").write_text("a\nb cpus=2\n")
        for options, text in [
            (("--hosts", "a,,b"), "'' is not a host's name"), (("--hosts", "a;b"), "not a host's name"),
            (("--hosts=-oProxyCommand",), "not a host's name"), (("--hosts", "a:0"), "not a number of ranks"),
            (("--hosts", "n[3-1]"), "has no range"), (("--hosts", "n[0-999999]"), "too many"),
            (("--hosts", "./hosts"), "--hostfile"), (("--hostfile", self.scratch / "hosts"), "hosts:2: 'cpus=2'"),
            (("--hostfile", os.devnull), "names no host"), (("--hostfile", self.scratch / "none"), "No such file"),
            (("--hosts", "a,b", "--spares", 1), "at least two"), (("-n", 1, "--spares", 1), "need --hosts"),
            (("--hosts", "a,b,c", "--spares", 1, "--max-restarts", 0), "needs --max-restarts"),
            (("--hosts", "a", "--nodes", 2, "--node", 0), "excludes"), ((), "--ranks is required"),
            (("--hostfile", self.scratch / "wide"), "save it as UTF-8"),
        ]:
            with self.subTest(options):
                shell = HERE if any("host" in str(word) for word in options) else ()
                finished = self.job(*options, *shell, "--", "true")
                self.assertNotEqual(finished.returncode, 0)
                self.assertIn(text, finished.stderr)

    @unittest.skipUnless(MPICH.exists(), "needs MPICH")
    def test_programs_of_mpich_run(self):
        """Here, since MPICH 4.0 often hangs in MPI_Finalize over TCP, under its own mpiexec too."""
        finished = self.job("--hosts", "a:2,b", *HERE, "--", "env", "UCX_TLS=self,sm", MPICH)
        self.assertEqual(lines_of(self.output_of(finished)), ["rank 0/3 beside 2", "rank 1/3 beside 2", "rank 2/3 beside 1"])

    def test_this_machine_needs_no_remote_shell(self):
        self.assertEqual(self.output_of(self.job("--hosts", "localhost", "--", "echo", "here")), "here\n")

    def test_the_first_failure_gives_the_exit_code_and_a_death_comes_before_it(self):
        for script, code in [("[ $RANK = 2 ] && exit 7; sleep 0.5; [ $RANK = 3 ] && sleep 0.5; exit 1", 7),
                             ("[ $RANK = 0 ] && exit 7; sleep 0.3; [ $RANK = 3 ] && kill -SEGV $$; true", 139)]:
            self.assertEqual(self.job("-n", 2, "--hosts", "a,b", *HERE, "--", "sh", "-c", script).returncode, code)

    def test_a_ranks_own_code_above_128_is_no_death(self):
        finished = self.job("--hosts", "a,b", *HERE, "--", "sh", "-c", "[ $RANK = 1 ] && exit 7; sleep 1; exit 200")
        self.assertEqual(finished.returncode, 7)

    def test_a_daemon_that_is_told_to_end_is_named(self):
        script = "trap 'exit 0' TERM; [ $RANK = 0 ] || { kill $(ps -o ppid= $PPID); sleep 600 & wait; }"
        finished = self.job("--hosts", "a,b", "--grace", 1, *HERE, "--", "sh", "-c", script)
        self.assertEqual(finished.returncode, 128 + signal.SIGTERM)
        self.assertIn("the daemon on b was killed by SIGTERM", finished.stderr)

    def test_a_usr1_that_comes_before_the_ranks_is_kept_for_them(self):
        finished = self.job("--hosts", "a,b", "--remote-shell", "sh -c 'kill -USR1 $PPID; exec sh' {}", "--", "sleep", 20)
        self.assertEqual(finished.returncode, 128 + signal.SIGUSR1)
        self.assertEqual(finished.stderr.count("killed by SIGUSR1"), 2, finished.stderr)

    def test_a_program_that_one_host_lacks_ends_the_job_at_once(self):
        (self.scratch / "a").mkdir()
        (self.scratch / "a/program").symlink_to(TESTS / "meet")
        finished = self.job("--hosts", "a,b", "--max-restarts", 1, "--remote-shell",
                            f"sh -c 'cd /; exec unshare -rm sh -c \"[ {{}} = a ] || mount -t tmpfs none {self.scratch}/a;"
                            " exec sh\"'", "--", self.scratch / "a/program")
        self.assertEqual(finished.returncode, 127, finished.stderr)
        self.assertIn("cannot run", finished.stderr)

    def test_output_that_cannot_be_written_is_an_error(self):
        with open("/dev/full", "w") as full:
            finished = self.job("--hosts", "a,b", *HERE, "--", "echo", "lost", stdout=full)
            self.assertEqual(finished.returncode, 1)
            self.assertIn("cannot write", finished.stderr)
            self.assertEqual(self.job("--hosts", "a,b", *HERE, "--", "yes", stdout=full).returncode, 128 + signal.SIGPIPE)

    def test_a_stalled_reader_holds_up_no_signal(self):
        script = f"trap 'touch {self.scratch}/$RANK; exit' TERM; yes & wait"
        with subprocess.Popen([LATECOMER, "run", "--interface", "lo", "--hosts", "a,b", *HERE, "--", "sh", "-c", script],
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as job:
            self.addCleanup(job.kill)
            job.stdout.readline()
            time.sleep(1)
            job.terminate()
            wait_until(lambda: len(list(self.scratch.iterdir())) == 2, "both ranks' signals")
            job.communicate()
            self.assertEqual(job.returncode, 128 + signal.SIGTERM)

    def test_a_signal_after_the_grace_ends_the_wait_for_a_stalled_reader(self):
        with subprocess.Popen([LATECOMER, "run", "--interface", "lo", "--hosts", "a,b", "--grace", "0", *HERE, "--", "yes"],
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as job:
            self.addCleanup(job.kill)
            job.stdout.readline()
            time.sleep(1)
            wait_until(lambda: job.terminate() or job.poll(), "the command to end")

    def test_a_lost_hosts_half_line_comes_before_later_lines(self):
        script = """if [ $RANK = 1 ]; then printf 'whole\\nhalf' >/proc/$PPID/fd/1; until grep -q whole out; do sleep 0.05; done
                      kill -9 $(ps -o ppid= $PPID)
                    else timeout 60 sh -c 'until grep -q half out; do sleep 0.05; done'; echo result; fi"""
        with (self.scratch / "out").open("w") as out:
            self.job("--hosts", "a,b", *HERE, "--", "sh", "-c", script, stdout=out, cwd=self.scratch)
        self.assertEqual((self.scratch / "out").read_text(), "whole\nhalf\nresult\n")

    def test_a_rank_that_is_left_stopped_is_killed_in_a_job_with_restarts_too(self):
        finished = self.job("--hosts", "a,b", "--max-restarts", 1, "--grace", 0.5, *HERE, "--",
                            "sh", "-c", '[ $RANK = 0 ] || kill -STOP $$; LATECOMER_STARTUP_TIMEOUT=0.3 "$0" 1; true', TESTS / "stages")
        self.assertEqual(finished.returncode, 128 + signal.SIGKILL)
        self.assertIn("left stopped: rank 1", finished.stderr)

    def test_a_restarted_rank_0_reads_its_input_again(self):
        script = '[ $RANK = 1 ] || { cat; [ $LATECOMER_RESTART_COUNT = 1 ]; }; code=$?; [ $code = 0 ] && "$0" >/dev/null'
        finished = self.job("--hosts", "a,b", "--max-restarts", 1, *HERE, "--", "sh", "-c", script, TESTS / "meet",
                            input="once\n")
        self.assertEqual(self.output_of(finished), "once\nonce\n")

    def test_a_job_in_the_background_is_not_stopped_by_its_terminal(self):
        pid, terminal = pty.fork()
        if pid == 0:
            os.execvp("sh", ["sh", "-mc", '"$@" & wait $!', "sh", LATECOMER, "run", "--hosts", "localhost", "--", "sleep", "1"])
        os.write(terminal, b"typed for the shell\n")
        self.assertEqual(os.waitpid(pid, 0)[1], 0)
        os.close(terminal)


class HostsBySsh(SshCluster):
    def test_ranks_are_numbered_host_by_host(self):
        finished = self.job("-n", 2, "--hosts", "alias,root@b:1,c:3", "--label", "none", "--", *WHERE)
        self.assertEqual(lines_of(self.output_of(finished)), [f"{rank}/6 {host}" for rank, host in enumerate("aabccc")])
        self.assertEqual(finished.stderr, "")

    def test_ranks_inherit_what_children_would(self):
        folder = self.scratch / "it's a folder"
        folder.mkdir()
        (self.scratch / ".bashrc").write_text("echo Welcome; printf 'no line end'\n")
        self.environment |= {"OURS": "two\nlines $HOME", "DISPLAY": "ours:0"}
        words = ["", "a b", "it's", '"$HOME"', "*", "[1,2]", "--hosts", "x\ny", "\\"]
        script = 'printf "%s|" "$PWD" "$OURS" "$DISPLAY" $(umask) $(ulimit -s) "$@" >$RANK'
        finished = self.finish(self.start("sh", "-c", 'umask 027; ulimit -Ss 4321; exec "$@"', "sh", LATECOMER, "run",
                                          "--hosts", "a,b", "--", "sh", "-c", script, "sh", *words, cwd=folder))
        self.assertEqual(self.output_of(finished), "")
        self.assertIn("b: Welcome", finished.stderr)
        for rank in "01":
            self.assertEqual((folder / rank).read_text().split("|"),
                             [str(folder), self.environment["OURS"], "", "0027", "4321", *words, ""])

    def test_every_byte_of_input_and_output_arrives(self):
        data = os.urandom(3_000_000)
        job = self.start_job("--hosts", "a,b", "--", "sh", "-c", "[ $RANK = 0 ] && exec cat; sha256sum >&2",
                             stdin=subprocess.PIPE, text=False)
        finished = self.finish(job, data)
        self.assertEqual(finished.returncode, 0)
        self.assertTrue(finished.stdout == data)
        self.assertEqual(finished.stderr.decode(), f"[1] {hashlib.sha256().hexdigest()}  -\n")

    def test_ranks_are_restarted_below_ssh(self):
        self.assertEqual(self.output_of(self.job("--hosts", "a,b", *RESTARTS)), "again\n" * 2)
        by_hand = self.start("ssh", "a", shlex.join(map(str, (LATECOMER, "run", "-n", 1, *RESTARTS))), stdin=subprocess.PIPE)
        self.assertEqual(self.output_of(self.finish(by_hand, "input\n")), "input\ninput\nagain\n")

    def test_the_name_and_the_secret_are_new_and_in_no_command_line(self):
        script = "echo $LATECOMER_JOB $LATECOMER_SECRET; sleep 600"
        jobs = [self.start_job("--hosts", "a,b", "--label", "none", "--", "sh", "-c", script) for _ in range(2)]
        words = [word for job in jobs for word in {job.stdout.readline() for _ in range(2)}.pop().split()]
        self.assertEqual(len(set(words)), 4)
        commands = b"".join(Path(f"/proc/{pid}/cmdline").read_bytes() for pid in self.leftovers())
        self.assertFalse([word for word in words if word.encode() in commands])

    def test_nothing_outlives_a_killed_command(self):
        job = self.start_job("-n", 2, "--hosts", "a,b,c", "--", *STUBBORN)
        await_ranks(job, 6)
        job.kill()
        wait_until(lambda: not self.leftovers(), "the job's processes to end")

    def test_ctrl_c_reaches_every_rank_and_a_second_does_not_wait(self):
        ours, terminal = pty.openpty()
        script = "trap 'echo saved' INT; setsid sleep 600 & echo up; while :; do sleep 0.05; done"
        job = self.start("setsid", "--ctty", LATECOMER, "run", "--hosts", "a,b", "--grace", 600, "--", "sh", "-c", script,
                         stdin=terminal)
        await_ranks(job, 2)
        os.write(ours, b"\x03")
        self.assertEqual({job.stdout.readline() for _ in range(2)}, {"saved\n", "[1] saved\n"})
        os.write(ours, b"\x03")
        self.assertEqual(self.finish(job).returncode, 128 + signal.SIGINT)
        self.assertFalse({"sleep", "latecomer", "lc-guardian", "ssh"} & set(self.leftovers().values()))
        os.close(ours)
        os.close(terminal)

    def test_usr1_is_passed_on_and_ends_nothing(self):
        script = "trap 'echo saved; exit 0' USR1; echo up; while :; do read -t 0.05 <>fifo$RANK; done"
        for rank in range(2):
            os.mkfifo(self.scratch / f"fifo{rank}")
        job = self.start_job("--hosts", "a,b", "--", "bash", "-c", script)
        await_ranks(job, 2)
        job.send_signal(signal.SIGUSR1)
        self.assertEqual(lines_of(self.output_of(self.finish(job))), ["[1] saved", "saved"])

    @unittest.skipUnless(OPEN_MPI.exists(), "needs Open MPI")
    def test_mpi_programs_run_and_abort(self):
        finished = self.job("--hosts", "a:2,b", "--label", "none", "--", OPEN_MPI)
        self.assertEqual(lines_of(self.output_of(finished)), ["rank 0/3 beside 2", "rank 1/3 beside 2", "rank 2/3 beside 1"])
        self.assertEqual(self.job("--hosts", "a:2,b", "--", OPEN_MPI, "abort").returncode, 7)


class HostsThatFail(SshCluster):
    def test_one_that_cannot_be_reached_is_named_and_no_rank_starts(self):
        self.cut_off("c")
        began = time.monotonic()
        finished = self.job("--hosts", "a,b,c", "--", "echo", "started")
        self.assertLess(time.monotonic() - began, 10)
        self.assertEqual((finished.returncode, finished.stdout), (255, ""))
        self.assertRegex(finished.stderr, "c: ssh: .*\nlatecomer: cannot start on c\n")

    def test_so_is_one_that_lacks_the_working_folder(self):
        finished = self.finish(self.start("sh", "-c", 'mkdir /run/ours; cd /run/ours; exec "$@"', "sh",
                                          LATECOMER, "run", "--hosts", "b", "--", "true"))
        self.assertEqual(finished.returncode, 255)
        self.assertRegex(finished.stderr, "b: .*working folder /run/ours")

    def test_a_dead_daemon_is_called_only_once_however_slow_the_login(self):
        job = self.start_job("--hosts", "a,b", "--remote-shell", """sh -c 'sleep 1.1; exec ssh "$@"' sh""", "--",
                             "sh", "-c", "echo up; [ $RANK = 0 ] || exec sleep 600")
        await_ranks(job, 2)
        os.kill(self.daemon_and_launcher_on("b")[0], signal.SIGKILL)
        finished = self.finish(job)
        self.assertEqual((finished.returncode, finished.stderr.count("calling again")), (255, 1), finished.stderr)

    def test_a_loss_of_power_without_a_spare_ends_the_command(self):
        job = self.start_job("--hosts", "a,b,c", "--grace", 1, "--", TESTS / "rejoiner", 1)
        self.assertEqual(job.stdout.readline(), "spares\n")
        self.lose_power("b")
        finished = self.finish(job)
        self.assertEqual(finished.returncode, 255)
        self.assertIn("giving up on the silent host b", finished.stderr)

    def test_the_job_runs_on_while_the_command_is_cut_off(self):
        job = self.start_job("--hosts", "a,b", "--grace", 1, "--label", "none", "--", "sh", "-c", "echo up; sleep 1; echo done")
        await_ranks(job, 2)
        cut = self.cut_off("login")
        time.sleep(5)
        self.lab.heal(cut)
        self.assertEqual(self.output_of(self.finish(job)), "done\ndone\n")


class HostsOfSlurm(SlurmCluster):
    def allocate(self, *argv, tasks=("--nodes=3",), **how):
        return self.start("salloc", "--quiet", *tasks, LATECOMER, "run", "--hosts", "slurm", "--label", "none", *argv, **how)

    def test_each_host_has_as_many_ranks_as_tasks(self):
        finished = self.finish(self.allocate("--", *WHERE, tasks=("--ntasks=9",)))
        counts = self.finish(self.start("salloc", "--quiet", "--ntasks=9", "srun", "hostname")).stdout.split()
        self.assertEqual(lines_of(self.output_of(finished)), [f"{rank}/9 {host}" for rank, host in enumerate(sorted(counts))])

    def test_every_byte_of_input_and_output_arrives(self):
        data = os.urandom(1_000_000)
        finished = self.finish(self.allocate("--", "cat", stdin=subprocess.PIPE, text=False), data)
        self.assertEqual(finished.returncode, 0, finished.stderr)
        self.assertTrue(finished.stdout == data)

    def test_a_limit_on_each_hosts_tasks_adds_no_rank(self):
        self.output_of(self.finish(self.start("sbatch", "--wait", "--output=out", "--error=errors", "--nodes=2", "--ntasks=3",
                                              "--ntasks-per-node=2", "--wrap", f"{LATECOMER} run --hosts slurm --label none -- hostname")))
        self.assertEqual(lines_of((self.scratch / "out").read_text()), ["a", "a", "b"])

    def test_ranks_are_restarted_below_slurm(self):
        self.assertEqual(self.output_of(self.finish(self.allocate(*RESTARTS[2:]))), "again\n" * 3)
        job = (LATECOMER, "run", "-n", 1, *RESTARTS)
        for mpi in ("none", "pmi2", "pmix"):
            self.assertEqual(self.output_of(self.finish(self.start("srun", "--quiet", f"--mpi={mpi}", *job))), "again\n")
        self.output_of(self.finish(self.start("sbatch", "--wait", "--output=out", "--wrap", shlex.join(map(str, job)))))

    def test_a_step_that_gets_no_input_is_started_again(self):
        (self.scratch / "srun").write_text(
            f'#!/bin/sh\nmkdir deaf 2>/dev/null && {{ cat >/dev/null; exit; }}\nexec {shutil.which("srun")} "$@"\n')
        (self.scratch / "srun").chmod(0o755)
        self.assertEqual(self.output_of(self.finish(self.allocate("--", "echo", "up"))), "up\n" * 3)

    def secret_and_what_srun_carried(self, prelude=""):
        (self.scratch / "srun").write_text(
            f'#!/bin/bash\n{prelude}\nenv >carried.$$\nexec {shutil.which("srun")} "$@" < <(exec tee -a carried.$$)\n')
        (self.scratch / "srun").chmod(0o755)
        job = self.allocate("--", "sh", "-c", '"$0" >/dev/null && echo $LATECOMER_SECRET', TESTS / "meet")
        secret, *others = self.output_of(self.finish(job)).split()
        self.assertEqual(others, [secret] * 2)
        carried = b"".join(path.read_bytes() for path in self.scratch.glob("carried.*"))
        self.assertIn(b"LATECOMER_JOB=", carried)
        return secret, carried

    def test_srun_does_not_carry_the_secret_to_hosts_that_share_the_home(self):
        self.environment["XDG_STATE_HOME"] = str(self.scratch)
        for given in ("", "one-of-the-users-own"):
            self.environment["LATECOMER_SECRET"] = given
            secret, carried = self.secret_and_what_srun_carried()
            self.assertIn(given, secret)
            self.assertNotIn(secret.encode(), carried)
            self.assertFalse((self.scratch / "latecomer/secret").exists())

    def test_nor_to_hosts_with_another_home_or_none(self):
        self.environment["XDG_STATE_HOME"] = str(self.scratch)
        secret, carried = self.secret_and_what_srun_carried(
            "case $1 in *=b) XDG_STATE_HOME=$PWD/b;; *=c) XDG_STATE_HOME=/dev/null;; esac")
        self.assertNotIn(secret.encode(), carried)

    def test_a_wish_for_verbose_steps_is_left_to_the_ranks(self):
        job = self.start("salloc", "--quiet", "--nodes=1", "env", "SLURM_DEBUG=1", LATECOMER, "run", "--hosts", "slurm", "--",
                         "sh", "-c", "echo $SLURM_DEBUG")
        self.assertEqual(self.output_of(self.finish(job)), "1\n")

    def test_a_hosts_ranks_have_the_cores_of_all_its_tasks(self):
        script = "[ $RANK != 0 ] || { echo each $SRUN_CPUS_PER_TASK; scontrol show step $SLURM_JOB_ID.$SLURM_STEP_ID; }"
        job = self.start("salloc", "--quiet", "--nodes=2", "--ntasks-per-node=2", "--cpus-per-task=2", "env", "SLURM_EXACT=1",
                         "SRUN_CPUS_PER_TASK=2", LATECOMER, "run", "--hosts", "slurm", "--", "sh", "-c", script)
        self.assertRegex(self.output_of(self.finish(job)), "(?s)each 2.* CPUs=4 ")

    def test_nothing_outlives_a_killed_command(self):
        job = self.start("salloc", "--quiet", "--nodes=3", "sh", "-c", '"$@" & read line; kill -9 $!; read line', "sh",
                         LATECOMER, "run", "--hosts", "slurm", "--", *STUBBORN, stdin=subprocess.PIPE)
        await_ranks(job, 3)
        print(file=job.stdin, flush=True)
        wait_until(lambda: not {"sleep", "latecomer", "srun"} & set(self.leftovers().values()), "the job's processes to end")

    @unittest.skipUnless(OPEN_MPI.exists(), "needs Open MPI")
    def test_mpi_programs_run(self):
        self.assertEqual(lines_of(self.output_of(self.finish(self.allocate("-n", 2, "--", OPEN_MPI)))),
                         [f"rank {rank}/6 beside 2" for rank in range(6)])

    def test_the_recipe_in_the_guide(self):
        recipe = re.search(r"\n(    #!/bin/sh\n    #SBATCH.*?)\n\n", (ROOT / "docs/hosts.md").read_text(), re.DOTALL)[1]
        (self.scratch / "job.sh").write_text(textwrap.dedent(recipe) + "\n")
        (self.scratch / "latecomer").symlink_to(LATECOMER)
        (self.scratch / "md").write_text(f"#!/bin/sh\n{TESTS}/meet >/dev/null && hostname\n")
        (self.scratch / "md").chmod(0o755)
        self.output_of(self.finish(self.start("sbatch", "--wait", "--nodes=3", "--ntasks-per-node=2", "--output=out",
                                              "--error=errors", "job.sh")))
        self.assertEqual(lines_of((self.scratch / "out").read_text()), ["[1] a", "[2] b", "[3] b", "a"])


if __name__ == "__main__":
    unittest.main()
