"""What a restarted rank reads."""

import hashlib
import os
import random
import socket
import subprocess
import unittest

from open_bugs import expected_to_fail, promise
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

    def test_even_if_that_is_for_output(self):
        job = self.play("mkfifo out; exec 3<>out; job --log=out 3>&-", f"echo 1 >out; {FIRST} && exit 7")
        self.assertEqual(job.returncode, 7)
        self.assertIn("the pipe out cannot be read again", job.stderr)

    def test_unless_it_is_a_standard_stream(self):
        self.assertEqual(self.output_of(self.play("seq 1 | job /dev/stdin", f"cat $0 >/dev/stdout; ! {FIRST}")), "1\n1\n")
        self.assertEqual(self.output_of(self.play("mkfifo in; seq 1 >in & job ./in <in", f"cat; ! {FIRST}")), "1\n1\n")

    def test_a_descriptor_that_the_script_names_is_no_named_pipe(self):
        self.output_of(self.play("job", ": " + " ".join(f"/dev/fd/{number}" for number in range(64)) + f"; ! {FIRST}"))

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
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))

    def test_but_not_a_strangers_that_the_job_never_names(self):
        stranger = "until [ -e up ]; do sleep 0.02; done; mkfifo sem; sleep 0.1; exec 3<>sem; echo >&3; read <&3; : >used; exec sleep 1000"
        self.output_of(self.play(f"echo sem >data; {{ {stranger}; }} & job data; code=$?; kill $!; exit $code",
                                 f": >up; until [ -e used ]; do sleep 0.02; done; ! {FIRST}"))

    def test_nor_one_in_the_working_folder_that_nobody_reads(self):
        self.output_of(self.play("mkfifo idle; job", f"! {FIRST}"))

    def test_a_script_that_feeds_its_own_pipe_is_restarted_only_if_it_has_removed_that(self):
        script = "mkfifo in; {{ seq 3; exec sleep 1000; }} >in & read line <in; {}; {} && exit 7; kill $!; echo $line"
        self.assertEqual(self.output_of(self.play("job", script.format("rm in", FIRST))), "1\n")
        ended = self.play("job", script.format(":", FIRST))
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))
        self.assertIn("in cannot be read again", ended.stderr)

    def test_a_failure_takes_nothing_from_a_writer_that_waits_for_anothers_reader(self):
        """The writer's second frame must wait until the job has ended."""
        writer = "await up; echo 1 >frames; await got; (: >next; echo 2 >frames)"
        ended = self.play(f"""await() {{ until [ -e $1 ]; do sleep 0.02; done; }}; export -f await; mkfifo frames
                              timeout 60 bash -c '{writer}' & {{ cat frames; : >got; }} &
                              job; timeout 10 cat frames; wait""", f": >up; await next; sleep 0.3; ! {FIRST}")
        self.assertEqual(ended.stdout, "1\n2\n", ended.stderr)

    def test_no_task_is_lost_of_a_pipe_that_another_rank_keeps_open(self):
        os.mkfifo(self.scratch / "tasks")
        self.enterContext(open(self.scratch / "tasks", "r+b", buffering=0)).write(b"first\nsecond\n")
        script = f"""await() {{ until [ -e $1 ]; do sleep 0.02; done; }}
                     [ $RANK = 1 ] || {{ exec 99<tasks; {AFTER_A_LOOK}; : >open; until [ -e end ] || grep -q again err; do sleep 0.02; done; exit; }}
                     await open; read task <tasks; {FIRST} && exit 7; echo $task; : >end"""
        job = self.play('"$latecomer" run -n 2 --max-restarts 1 bash -c "$script" 2>err', script)
        self.assertEqual((job.stdout, job.returncode), ("", 7))
        self.assertIn("tasks cannot be read again", (self.scratch / "err").read_text())

    def test_another_inherited_file_is_read_again_from_where_the_job_got_it(self):
        job = self.play("seq 3 >in; exec 3<in; rm in; read -u 3; job",
                        "read -u 3 line; echo $line; [ $LATECOMER_RESTART_COUNT = 2 ]")
        self.assertEqual(self.output_of(job), "2\n" * 3)

    def test_a_pipe_that_the_job_has_inherited_both_ways_allows_none_once_it_has_been_read(self):
        job = "mkfifo in; exec 3<>in; seq 3 >&3; job $PWD/in; code=$?; rm in; exit $code"
        for reads in ("read line <$0", "read -u 3 line"):
            with self.subTest(reads):
                ended = self.play(job, f"{reads}; {FIRST} && exit 7; echo $line")
                self.assertEqual((ended.stdout, ended.returncode), ("", 7))
        self.assertEqual(self.output_of(self.play(job, f"! {FIRST} && head -n 1 $0")), "1\n")

    def test_nor_does_one_that_it_has_inherited_for_writing_and_opens_again(self):
        ended = self.play("mkfifo in; exec 3<>in 4>in; seq 3 >&4; job $PWD/in 3>&-", f"read line <$0; {FIRST} && exit 7; echo $line")
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))

    def test_nor_one_that_is_the_standard_input_but_is_opened_again(self):
        ended = self.play("mkfifo in; exec 3<>in; seq 3 >&3; job <in 3>&-",
                          f"exec 99<in; read -u 99 line; {AFTER_A_LOOK}; {FIRST} && exit 7; echo $line")
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))

    def test_nor_one_in_a_folder_that_the_command_names(self):
        ended = self.play("mkdir far; mkfifo far/in; exec 3<>far/in; seq 3 >&3; job far 3>&-",
                          f"read line <$0/in; {FIRST} && exit 7; echo $line")
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))

    def test_nor_one_that_a_container_has_at_another_path(self):
        if run("unshare", "--mount", "true").returncode != 0:
            self.skipTest("needs root")
        (self.scratch / "rank").write_text(
            f"mount --bind far near; exec 99<n*/in; read -u 99 line; {AFTER_A_LOOK}; {FIRST} && exit 7; echo $line")
        ended = self.play("mkdir far near; mkfifo far/in; exec 3<>far/in; seq 3 >&3; job 3>&-", "exec unshare --mount bash rank")
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))
        self.assertIn("near/in cannot be read again", ended.stderr)

    def test_what_is_not_known_to_be_safe_allows_none_and_that_is_said_at_the_start(self):
        ours, theirs = map(self.enterContext, socket.socketpair())
        ours.sendall(b"1\n2\n")
        counter = self.enterContext(open(os.eventfd(1)))
        for fd in (theirs.fileno(), counter.fileno()):
            ended = subprocess.run([LATECOMER, "run", "-n", "1", "--max-restarts", "1", "bash", "-c", f"{FIRST} && exit 7; echo again"],
                                   stdin=subprocess.DEVNULL, pass_fds=[fd], capture_output=True, text=True, timeout=240, check=False)
            self.assertEqual((ended.stdout, ended.returncode), ("", 7))
            self.assertIn(f"no rank can be restarted, since ranks inherit descriptor {fd}", ended.stderr)

    def test_files_folders_devices_and_copies_of_the_output_allow_one(self):
        for line in ("job </dev/null 3</dev/zero", "seq 3 >in; job <in 3<in 4>log 5>>log 6<>lock 7<.", "job 3>&1 4>&2"):
            with self.subTest(line):
                self.output_of(self.play(line, f"head -c 1 <&3; ! {FIRST}"))

    def test_so_do_makes_tokens_though_others_take_them(self):
        (self.scratch / "Makefile").write_text('all:\n\t+@"$$L" run -n 1 --max-restarts 1 bash rank\n')
        (self.scratch / "rank").write_text(f"""make -s -f - a b <<<$'a b:\\n\\t@sleep 0.1' || exit 0; {FIRST} && exit 7; echo again""")
        self.assertEqual(self.output_of(self.play("L=$latecomer MAKEFLAGS= make -s -j 3", "")), "again\n")

    def test_and_so_does_a_launcher_around_this_one(self):
        nested = self.play('seq 2 | job "$latecomer"', f"""exec "$0" run -n 1 --max-restarts 1 bash -c '{CRASHES_AFTER_A_LINE}'""")
        self.assertEqual(self.output_of(nested), "1\n2\n")
        self.assertNotIn("be restarted", nested.stderr)

    def play_at_a_terminal(self, line, script):
        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        os.write(keyboard, b"1\n2\n")
        return self.play(f"""export -f job; export latecomer script; setsid --wait --ctty bash -c '{line}' <>{os.ttyname(terminal)}""", script)

    def test_a_terminal_allows_one_until_the_job_has_read_it(self):
        self.assertEqual(self.output_of(self.play_at_a_terminal("job 3>&0", f"! {FIRST} && head -n 1")), "1\n")
        ended = self.play_at_a_terminal("job", f"read line; {FIRST} && exit 7; echo $line")
        self.assertEqual((ended.stdout, ended.returncode), ("", 7))
        self.assertIn("what was typed at the terminal cannot be read again", ended.stderr)

    def test_what_the_shell_reads_while_the_job_is_in_the_background_or_stopped_does_not_count(self):
        waits = f"echo $PPID >up; until [ -e read ]; do sleep 0.02; done; ! {FIRST}"
        reads = "until [ -s up ]; do sleep 0.02; done; {}; read line; : >read; {}; wait $!; code=$?; rm up read; exit $code"
        stops = "kill -STOP $(cat up); until grep -q stopped /proc/$(cat up)/status; do sleep 0.02; done"
        self.output_of(self.play_at_a_terminal("exec 2>&0; set -m; job & " + reads.format(":", ":"), waits))
        self.output_of(self.play_at_a_terminal("job <&0 & " + reads.format(stops, "kill -CONT $(cat up)"), waits))


class InputOpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_restart_skips_nothing_of_a_pipe_that_nothing_names_and_that_was_open_only_between_two_looks(self):
        (self.scratch / "far").mkdir()
        os.mkfifo(self.scratch / "far/in")
        self.enterContext(open(self.scratch / "far/in", "r+b", buffering=0)).write(b"first\nsecond\n")
        job = run("env", "-C", self.scratch, LATECOMER, "run", "-n", 1, "--max-restarts", 1, "bash", "-c",
                  f"{AFTER_A_LOOK}; read line <f*/in; {FIRST} && exit 7; echo $line")
        promise("first" in job.stdout or job.returncode != 0, f"it succeeded with {job.stdout}")


if __name__ == "__main__":
    unittest.main()
