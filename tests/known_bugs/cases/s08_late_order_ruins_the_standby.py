# S8: a late `promote --without-etcd` leaves no site that takes writes.
# Takes about 40 s.
"""`promote --without-etcd` stalls for 3 s and 8.5 s, after the two votes. etcd and the source run.

When it wakes it may fail. After one more promotion, some site must take writes, with the data.
"""
import os
import signal
import subprocess
import time

from rig import BIN, BLOCK, FAULT, Lab, finish, give_up

with Lab() as lab:
    mail = os.urandom(BLOCK)
    lab.open("east", "db000.data").save(mail)
    lab.settle()
    votes, nodes = lab.file("west-0", "votes"), lab.pids("west-0") + lab.pids("west-1")
    command = subprocess.Popen([BIN / "tidemark", "promote", "--config", lab.config, "--site",
                                "west", "--yes", "--without-etcd"], stderr=subprocess.PIPE)

    def run_until_a_vote() -> None:
        """The command and the nodes take turns, so that it is stopped right behind the vote."""
        before = votes.read_bytes()
        while votes.read_bytes() == before:
            if command.poll() is not None:
                give_up("the command ended before a vote was seen")
            for pid in nodes:
                os.kill(pid, signal.SIGSTOP)
            command.send_signal(signal.SIGCONT)
            time.sleep(0.02)
            command.send_signal(signal.SIGSTOP)
            for pid in nodes:
                os.kill(pid, signal.SIGCONT)
            time.sleep(0.08)
    try:
        for stall in (3, 8.5):
            run_until_a_vote()
            time.sleep(stall if FAULT else 0)
    finally:
        command.send_signal(signal.SIGCONT)
    print(command.communicate()[1].decode()[:300])
    again = lab.tidemark("promote", "west", "--yes", check=False)
    opened = [lab.try_open(site, "db000.data", 3) for site in ("west", "east")]
    serving = sum(bool(one and one.read() == mail and one.write(mail)) for one in opened)
finish(serving > 0, f"promote exited {command.returncode}, and again {again.returncode}; "
       f"{serving} sites take writes")
