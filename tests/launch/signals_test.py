"""What the launcher makes of the processes below a rank when a signal comes."""

import os
import socket
import struct
import subprocess
import sys
import unittest

from programs import LATECOMER, ProgramTest, run

# The launcher is held until the signal has ended the filter, which it usually does first.
TO_THE_GROUP = """
read filter <up; trap '' USR1; echo result
kill -STOP $PPID; kill -USR1 0
while grep -qs State /proc/$filter/status; do sleep 0.01; done; kill -CONT $PPID
"""
FILTER = "mkfifo up; exec > >(echo $BASHPID >up; exec tac)"
AFTER_THE_RANK = "while [ -e /proc/$$ ]; do sleep 0.01; done"
# The launcher has dealt with that once it answers.
AFTER_A_LOOK = "echo cmd=get_appnum >&$PMI_FD; read -u $PMI_FD"

# Like most programs, it collects no child that it has not started.
PROGRAM = """
import os, signal, time
filter = open("up").read().strip()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("result", flush=True)
os.kill(os.getppid(), signal.SIGSTOP)
os.killpg(0, signal.SIGUSR1)
os.waitid(os.P_PID, int(filter), os.WEXITED | os.WNOWAIT)
os.kill(os.getppid(), signal.SIGCONT)
"""

ENDS_ITS_HELPER = """
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.kill(int(sys.argv[1]), signal.SIGTERM)
os.waitid(os.P_PID, int(sys.argv[1]), os.WEXITED | os.WNOWAIT)
os.kill(os.getppid(), signal.SIGUSR1)
signal.sigwait([signal.SIGUSR1])
"""

SAVES_SLOWLY = """
import os, signal, sys, time
number, launcher = map(int, sys.argv[1:])
if os.environ["LATECOMER_RESTART_COUNT"] == "0":
    signal.pthread_sigmask(signal.SIG_BLOCK, [number])
    os.kill(launcher, number)
    signal.sigwait([number])
    time.sleep(0.3)
    print("saved")
"""

HERE_DOCUMENT = """
trap 'echo saved; exit 0' USR1
while read line; do sh -c 'kill -USR1 $0; exec sleep 1000' $PPID; done <<<settings
"""

# The program has a file open there, and is not blocked.
ON_A_FILE_SERVER = """
mkdir mnt; mkfifo mounted; "$1" "$2" serve >mounted & server=$!
read line <mounted || exit 0
: <mnt/file  # Now the kernel knows that closing a file needs no answer.
program='exec 3<mnt/file; trap "touch saved; exit" TERM; kill -STOP $0; kill $1; while :; do sleep 0.05; done'
"$0" run -n 1 -- sh -c 'trap : TERM; sh -c "$0" $1 $PPID; true' "$program" $server &
for i in $(seq 600); do [ -e saved ] || sleep 0.05; done
echo mounted; ls saved; kill -9 $server; wait
"""


def serve():
    """A FUSE file system at mnt, in which every name is an empty file that is never cached."""
    import ctypes
    device = os.open("/dev/fuse", os.O_RDWR)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device
    if ctypes.CDLL(None).mount(b"test", b"mnt", b"fuse", 0, options) != 0:
        return
    print("mounted", flush=True)
    lookup, forget, getattr_, open_, init, interrupt, batch_forget, enosys = 1, 2, 3, 14, 26, 36, 42, 38

    def attributes(node):
        return struct.pack("Q52xII20x", node, 0o40755 if node == 1 else 0o100644, 1)

    while True:
        _, request, number, node = struct.unpack_from("IIQQ", os.read(device, 1 << 21))
        if request in (forget, interrupt, batch_forget):
            continue
        reply = {init: struct.pack("II12xI40x", 7, 26, 4096), lookup: struct.pack("Q32x", 2) + attributes(2),
                 getattr_: bytes(16) + attributes(node), open_: bytes(16)}.get(request, b"")
        os.write(device, struct.pack("IiQ", 16 + len(reply), 0 if reply else -enosys, number) + reply)


class HungFileServer(ProgramTest):
    def test_holds_up_no_signal(self):
        job = run("env", "-C", self.scratch, "unshare", "--mount", "sh", "-c", ON_A_FILE_SERVER,
                  LATECOMER, sys.executable, os.path.abspath(__file__))
        if "mounted" not in job.stdout:
            self.skipTest("needs root and FUSE")
        self.assertIn("saved", job.stdout)


class Script(ProgramTest):
    def play(self, *script, restarts=0):
        return run("env", "-C", self.scratch, "--default-signal", "setsid", "--wait", LATECOMER, "run", "-n", 1,
                   *(["--max-restarts", restarts] if restarts else []), "bash", "-c", *script)


class SignalsAndFilters(Script):
    def test_a_helper_that_had_ended_before_is_no_filter(self):
        job = self.play('sleep 1000 & exec "$0" -c "$1" $!', sys.executable, ENDS_ITS_HELPER)
        self.assertEqual(job.returncode, 0, job.stderr)

    def test_a_child_that_has_only_inherited_the_ranks_input_is_no_filter(self):
        self.assertEqual(self.output_of(self.play(HERE_DOCUMENT)), "saved\n")

    def test_a_program_may_save_though_the_signal_has_ended_its_script(self):
        for name, number in (("USR1", 10), ("USR2", 12)):
            for script in ('"$@" $PPID; true', f'trap : {name}; "$@" $PPID & wait $!'):
                with self.subTest(name=name, script=script):
                    job = self.play(script, "-", sys.executable, "-c", SAVES_SLOWLY, number, restarts=1)
                    self.assertEqual((job.stdout, job.returncode), ("saved\n", 128 + number), job.stderr)

    def test_a_rank_that_the_signal_has_ended_altogether_is_restarted(self):
        job = self.play('[ $LATECOMER_RESTART_COUNT = 1 ] || kill -USR1 $$; echo again', restarts=1)
        self.assertEqual(self.output_of(job), "again\n")

    def assert_cut_short(self, job):
        self.assertNotIn("result", job.stdout)
        self.assertEqual(job.returncode, 1, job.stderr)
        self.assertIn("output may be cut short", job.stderr)

    def test_a_signal_to_the_group_that_ends_a_filter_fails_the_job(self):
        self.assert_cut_short(
            self.play('mkfifo up; exec "$0" -c "$1" > >(echo $BASHPID >up; exec tac)', sys.executable, PROGRAM))

    def test_a_signal_to_the_group_fails_the_job_though_the_script_collects_the_filter(self):
        self.assert_cut_short(self.play(FILTER + TO_THE_GROUP))

    def test_also_if_the_script_has_ended_before_the_launcher_looks(self):
        later = "{ until grep -q zombie /proc/$$/status; do sleep 0.01; done; kill -CONT $PPID; } >/dev/null &"
        self.assert_cut_short(self.play(FILTER + TO_THE_GROUP.replace("kill -CONT $PPID", later)))

    def test_also_if_it_goes_on_and_the_filter_had_another_descriptor(self):
        script = FILTER.replace("exec >", "exec 7>") + TO_THE_GROUP.replace("result", "result >&7")
        self.assert_cut_short(self.play(script + AFTER_A_LOOK))

    def test_a_signal_to_the_group_fails_no_plain_program_however_soon_it_ends(self):
        self.output_of(self.play("""
            trap '' USR1; kill -STOP $PPID; kill -USR1 0
            { until grep -q zombie /proc/$$/status; do sleep 0.01; done; kill -CONT $PPID; } &"""))

    def test_a_background_writer_that_the_signal_ends_fails_the_job(self):
        self.assert_cut_short(self.play(f"{{ {AFTER_THE_RANK}; kill -USR1 $PPID; while :; do sleep 0.01; done; }} &"))

    def test_a_filter_that_crashes_fails_the_job(self):
        self.assert_cut_short(self.play(f"ulimit -c 0; exec > >({AFTER_THE_RANK}; kill -SEGV $BASHPID); echo result"))

    def test_a_filter_that_is_killed_after_its_rank_fails_the_job(self):
        self.assert_cut_short(self.play(f"""
            mkfifo up; exec > >(echo >up; {AFTER_THE_RANK}; {AFTER_A_LOOK}; kill -9 $BASHPID)
            read line <up; echo result"""))

    def test_a_helper_that_its_script_ends_fails_no_job(self):
        for name in ("TERM", "KILL"):
            for helper in ("sleep 1000", "true | sleep 1000"):
                with self.subTest(name=name, helper=helper):
                    self.output_of(self.play(f"{helper} & until grep -q sleep /proc/$!/comm; do :; done; kill -{name} $!"))


class ExitCodes(Script):
    def test_a_signal_that_ends_the_job_gives_the_code_though_the_rank_has_saved(self):
        for name, number in (("HUP", 1), ("INT", 2), ("QUIT", 3), ("TERM", 15)):
            for whom in ("$PPID", "0"):
                with self.subTest(name=name, whom=whom):
                    job = self.play(f"""
                        ulimit -c 0; trap 'trap "" {name}; echo saved; exit 0' {name}; kill -{name} {whom}
                        while :; do :; done""")  # Bash can lose an INT as a child ends.
                    self.assertEqual((job.stdout, job.returncode), ("saved\n", 128 + number), job.stderr)

    def test_also_if_it_comes_after_the_last_rank(self):
        job = self.play(f"{{ trap '' TERM; {AFTER_THE_RANK}; kill $PPID; }} &")
        self.assertEqual(job.returncode, 143, job.stderr)

    def test_also_in_the_background_while_it_waits_for_other_machines(self):
        for number in (2, 3):
            with self.subTest(number), socket.create_server(("127.0.0.1", 0)) as host, subprocess.Popen(
                    ["env", "--ignore-signal=INT,QUIT", "LATECOMER_JOB=ours", "LATECOMER_SECRET=ours",
                     "LATECOMER_STARTUP_TIMEOUT=20", "prlimit", "--core=0", LATECOMER, "run", "-n", "1", "--node", "1",
                     "--nodes", "2", "--rendezvous", f"127.0.0.1:{host.getsockname()[1]}", "true"]) as launcher:
                host.settimeout(60)
                with host.accept()[0]:
                    launcher.send_signal(number)
                    self.assertEqual(launcher.wait(), -number)

    def test_a_leftover_that_must_be_killed_gives_1(self):
        job = run(LATECOMER, "run", "-n", 1, "--grace", 0.1, "sh", "-c", "sleep 1000 </dev/null >/dev/null &")
        self.assertEqual(job.returncode, 1)
        self.assertIn("`wait` for it", job.stderr)


if __name__ == "__main__":
    serve() if sys.argv[1:] == ["serve"] else unittest.main()
