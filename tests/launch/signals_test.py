"""What the launcher makes of the processes below a rank when a signal comes."""

import os
import struct
import sys
import unittest

from open_bugs import expected_to_fail, promise
from programs import LATECOMER, ProgramTest, run

# The launcher is held until the signal has ended the filter, which it usually does first.
TO_THE_GROUP = """
read filter <up; trap '' USR1; echo result
kill -STOP $PPID; kill -USR1 0
while grep -qs State /proc/$filter/status; do sleep 0.01; done; kill -CONT $PPID
"""
FILTER = "mkfifo up; exec > >(echo $BASHPID >up; exec tac)"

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
os.kill(int(sys.argv[1]), signal.SIGUSR1)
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
        return run("env", "-C", self.scratch, "setsid", "--wait", LATECOMER, "run", "-n", 1,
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


class FilterOpenBugs(Script):
    @expected_to_fail
    def test_a_signal_to_the_group_that_ends_a_filter_fails_the_job(self):
        job = self.play('mkfifo up; exec "$0" -c "$1" > >(echo $BASHPID >up; exec tac)', sys.executable, PROGRAM)
        self.assertNotIn("result", job.stdout)
        promise(job.returncode != 0, "the output is lost, with exit code 0")

    @expected_to_fail
    def test_a_signal_to_the_group_fails_the_job_though_the_script_collects_the_filter(self):
        job = self.play(FILTER + TO_THE_GROUP)
        self.assertNotIn("result", job.stdout)
        promise(job.returncode != 0, "the output is lost, with exit code 0")


if __name__ == "__main__":
    serve() if sys.argv[1:] == ["serve"] else unittest.main()
