"""What a restarted rank reads."""

import hashlib
import os
import random
import socket
import subprocess
import unittest

from programs import LATECOMER, ProgramTest, run

KEPT_BYTES = 64 << 20
FIRST = "[ $LATECOMER_RESTART_COUNT = 0 ]"
AFTER_A_LOOK = "sleep $((SECONDS + 1)).1; for i in 1 2; do echo cmd=get_appnum >&$PMI_FD; read -u $PMI_FD; done"
CRASHES_AFTER_A_LINE = f"if {FIRST}; then read line; kill -9 $$; fi; cat"


class RestartsAndInput(ProgramTest):
    def play(self, line, script):
        """`job` in `line` runs `script` as a rank."""
        job = 'latecomer=$0 script=$1; job() { "$latecomer" run -n 1 --max-restarts 2 -- bash -c "$script" "$@"; }\n'
        return run("env", "-C", self.scratch, "bash", "-c", job + line, LATECOMER, script)

    def play_on(self, stdin, script):
        return subprocess.run([LATECOMER, "run", "-n", "1", "--max-restarts", "1", "bash", "-c", script],
                              stdin=stdin, capture_output=True, text=True, timeout=240, check=False)

    def test_a_pipe_is_read_again(self):
        for line in ("seq 3 | job", "mkfifo in; seq 3 >in & job <in", "job <<<$'1\\n2\\n3'"):
            with self.subTest(line):
                self.assertEqual(self.output_of(self.play(line, CRASHES_AFTER_A_LINE)), "1\n2\n3\n")

    def test_also_if_it_had_ended_and_by_every_restart(self):
        job = self.play("seq 2 | job", "cat /dev/stdin; [ $LATECOMER_RESTART_COUNT = 2 ]")
        self.assertEqual(self.output_of(job), "1\n2\n" * 3)

    def test_also_if_the_rest_comes_after_the_restart(self):
        job = self.play("mkfifo again; { echo 1; cat again; } | job",
                        f"read line; {FIRST} && exit 1; echo $line; echo 2 >again; cat")
        self.assertEqual(self.output_of(job), "1\n2\n")

    def test_a_socket_is_read_again(self):
        for kind in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET):
            ours, theirs = socket.socketpair(type=kind)
            with self.subTest(kind), ours, theirs:
                ours.sendall(b"1\n2\n")
                ours.sendall(b"3\n")
                ours.shutdown(socket.SHUT_WR)
                self.assertEqual(self.output_of(self.play_on(theirs, CRASHES_AFTER_A_LINE)), "1\n2\n3\n")

    def test_a_socket_that_is_reset_fails_the_job(self):
        ours, theirs = socket.socketpair()
        with theirs:
            with ours:
                ours.sendall(b"1\n")
                theirs.sendall(b"closing with this unread is a reset")
            job = self.play_on(theirs, "cat")
        self.assertEqual(job.returncode, 1)
        self.assertIn("standard input is cut short", job.stderr)

    def test_long_input_is_read_again_byte_for_byte(self):
        data = random.Random(1).randbytes(3_000_001)
        (self.scratch / "in").write_bytes(data)
        job = self.play("cat in | job", f"if {FIRST}; then head -c 1234567 >/dev/null; exit 1; fi; sha256sum")
        self.assertEqual(self.output_of(job).split()[0], hashlib.sha256(data).hexdigest())

    def test_endless_input_takes_bounded_memory_and_allows_no_restart(self):
        job = self.play("yes | job", f"head -c {3 * KEPT_BYTES} | wc -c; grep VmHWM /proc/$PPID/status; exit 7")
        self.assertEqual(job.returncode, 7)
        self.assertIn("rank 0 cannot be restarted", job.stderr)
        count, _, peak_kib, _ = job.stdout.split()
        self.assertEqual(int(count), 3 * KEPT_BYTES)
        self.assertLess(int(peak_kib) << 10, 2 * KEPT_BYTES)

    def test_endless_input_allows_one_if_little_was_read(self):
        self.assertEqual(self.output_of(self.play("seq inf | job", f"head -n 1; ! {FIRST}")), "1\n1\n")

    def test_what_the_job_has_not_read_is_left_for_the_next_command(self):
        self.assertEqual(self.output_of(self.play("seq 3 | { job; cat; }", "true")), "1\n2\n3\n")
        self.assertEqual(self.output_of(self.play("seq 3 | { job; cat; }", f"read line; ! {FIRST}")), "2\n3\n")

    def test_input_that_never_comes_holds_nothing_up(self):
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        self.output_of(self.play_on(reader, f"! {FIRST}"))

    def test_a_child_that_has_inherited_it_is_no_filter(self):
        job = self.play("seq 2 | job", f"if {FIRST}; then sleep 1000 <&0 & exit 1; fi; cat")
        self.assertEqual(self.output_of(job), "1\n2\n")

    def test_another_pipe_allows_no_restart_once_it_has_been_read(self):
        job = self.play("job <(seq 3)", f"exec <$0; {CRASHES_AFTER_A_LINE}")
        self.assertEqual((job.stdout, job.returncode), ("", 137))
        self.assertIn("cannot be read again", job.stderr)
        self.assertEqual(self.output_of(self.play("job <(seq 3)", f"! {FIRST} && cat $0")), "1\n2\n3\n")

    def test_nor_does_a_named_pipe_among_the_arguments(self):
        job = self.play("mkfifo in; exec 3<>in; seq 3 >&3; job in 3>&-", f"read line <$0; {FIRST} && exit 7; echo $line")
        self.assertEqual((job.stdout, job.returncode), ("", 7))
        self.assertIn("the pipe in cannot be read again", job.stderr)

    def test_unless_that_is_for_output_or_is_the_standard_input(self):
        job = self.play("mkfifo out; exec 3<>out; { head -n 1 <&3; touch read; } & job out 3>&-",
                        f"echo 1 >$0; until [ -e read ]; do sleep 0.01; done; ! {FIRST}")
        self.assertEqual(self.output_of(job), "1\n")
        self.assertEqual(self.output_of(self.play("seq 1 | job /dev/stdin", f"cat $0; ! {FIRST}")), "1\n1\n")

    def test_nor_does_a_pipe_that_the_rank_finds_by_itself(self):
        (self.scratch / "far").mkdir()
        os.mkfifo(self.scratch / "near")
        os.mkfifo(self.scratch / "far/in")
        (self.scratch / "script").write_text("read line <far/in\n")
        for job, reads in (("job", "read line <near"), ("job", "read line <far/in"), ("job ./script", ". $0"),
                           ("IN=far/in job", "read line <$IN"), ("job", f"exec 99<f*/in; read -u 99; {AFTER_A_LOOK}"),
                           ("job", f"exec 99<>f*/in; read -u 99; {AFTER_A_LOOK}")):
            with self.subTest(reads):
                ended = self.play(f"exec 3<>near 4<>far/in; seq 3 >&3; seq 3 >&4; {job} 3>&- 4>&-",
                                  f"{reads}; {FIRST} && exit 7; echo $line")
                self.assertEqual((ended.stdout, ended.returncode), ("", 7))
                self.assertIn("cannot be read again", ended.stderr)

    def test_also_one_that_is_made_after_the_start(self):
        feeder = "until [ -p in ]; do sleep 0.02; done; sleep 0.1; exec 3<>in; seq 3 >&3; : >fed; exec sleep 1000"
        ended = self.play(f"{{ {feeder}; }} & job; code=$?; kill $!; exit $code",
                          f"{FIRST} && mkfifo in; until [ -e fed ]; do sleep 0.02; done; read line <in; {FIRST} && exit 7; echo $line")
        if run("stat", "-c", "%W", self.scratch).stdout == "0\n" or os.statvfs(self.scratch).f_flag & os.ST_NOATIME:
            self.assertIn(ended.returncode, (0, 7))  # Without both times, the manual promises nothing.
        else:
            self.assertEqual((ended.stdout, ended.returncode), ("", 7))

    def test_but_not_a_strangers_that_the_job_never_names(self):
        stranger = "until [ -e up ]; do sleep 0.02; done; mkfifo sem; sleep 0.1; exec 3<>sem; echo >&3; read <&3; : >used; exec sleep 1000"
        self.output_of(self.play(f"echo sem >data; {{ {stranger}; }} & job data; code=$?; kill $!; exit $code",
                                 f": >up; until [ -e used ]; do sleep 0.02; done; ! {FIRST}"))

    def test_unless_its_own_script_feeds_that(self):
        script = f"{{ seq 3; exec sleep 1000; }} >in & read line <in; {FIRST} && exit 7; kill $!; echo $line"
        self.assertEqual(self.output_of(self.play("mkfifo in; job", script)), "1\n")

    def test_or_a_process_outside_the_job_reads_it(self):
        outsider = "until [ -e up ]; do sleep 0.02; done; : <in; exec <in; : >open; exec sleep 1000"
        self.output_of(self.play(f"mkfifo in; exec 3<>in; {{ {outsider}; }} & job 3>&-; code=$?; kill $!; exit $code",
                                 f": >up; until [ -e open ]; do sleep 0.02; done; ! {FIRST}"))

    def test_the_look_at_anothers_pipe_kills_no_writer_that_waits_for_its_reader(self):
        writer = "await up; echo 1 >in & cat in; { exec 3>in; sleep 0.5; echo 2 >&3; } & sleep 0.2; : >waits; wait $!; echo $?; : >end"
        script = "if [ $RANK = 0 ]; then : >up; await waits; exit 7; fi; await end"
        job = run("env", "-C", self.scratch, "bash", "-c", f"""
            await() {{ until [ -e $1 ]; do sleep 0.02; done; }}; export -f await; mkfifo in
            timeout 30 bash -c '{writer}' || {{ echo it never got in; : >end; }} &
            "$0" run -n 2 --max-restarts 1 bash -c '{script}'; wait""", LATECOMER)
        self.assertIn(job.stdout, ("1\n0\n", "1\nit never got in\n"), job.stderr)

    def test_or_another_rank_reads_it(self):
        os.mkfifo(self.scratch / "in")
        self.enterContext(open(self.scratch / "in", "r+b", buffering=0))
        script = f"""await() {{ until [ -e $1 ]; do sleep 0.02; done; }}
                     if [ $RANK = 0 ]; then : <in; exec 99<in; {AFTER_A_LOOK}; : >seen; else await seen; ! {FIRST}; fi"""
        job = run("env", "-C", self.scratch, LATECOMER, "run", "-n", 2, "--max-restarts", 1, "bash", "-c",
                  script + " && : >end$RANK && await end1")
        self.output_of(job)

    def test_another_inherited_file_is_read_again_from_where_the_job_got_it(self):
        job = self.play("seq 3 >in; exec 3<in; rm in; read -u 3; job",
                        "read -u 3 line; echo $line; [ $LATECOMER_RESTART_COUNT = 2 ]")
        self.assertEqual(self.output_of(job), "2\n" * 3)


if __name__ == "__main__":
    unittest.main()
