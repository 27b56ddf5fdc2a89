"""Dovecot takes mail in the east, the site dies, and it serves that mail from the west."""

import base64
import random
import time

import pytest

from engines import Dovecot, Machine
from harness import BIN, Lab

USERS = ["ann", "bob", "eve"]


def message(number: int) -> bytes:
    choose = random.Random(number)
    body = base64.encodebytes(choose.randbytes(choose.choice([100, 3_000, 40_000, 300_000])))
    return (b"Subject: %d\n\n" % number + body).replace(b"\n", b"\r\n")


def start_dovecot(lab: Lab, machine: Machine, site: str) -> Dovecot:
    exports = lab.exports(site)
    machine.mount(exports["db000.log"], "mail", fresh=site == "east")
    machine.mount(exports["db000.data"], "index", fresh=site == "east")
    return Dovecot(machine)


def deliver(dovecot: Dovecot, accepted_at: list[float], until) -> None:
    lmtp = dovecot.lmtp()
    while not until():
        number = len(accepted_at)
        lmtp.sendmail("sender@example.org", [USERS[number % len(USERS)]], message(number))
        accepted_at.append(time.clock_gettime(time.CLOCK_BOOTTIME))
    lmtp.close()


def served_messages(dovecot: Dovecot) -> list[int]:
    """Their numbers. Each must be whole, and in the right mailbox."""
    numbers = []
    for user in USERS:
        for stored in dovecot.inbox(user):
            sent = stored[stored.index(b"Subject: "):]  # Delivery puts its headers in front.
            number = int(sent.split()[1])
            assert sent == message(number) and USERS[number % len(USERS)] == user
            numbers.append(number)
    return sorted(numbers)


@pytest.mark.parametrize("loses_power", [False, True])
def test_mail_accepted_before_the_recovery_point_is_served_whole(lab, loses_power):
    lab.up(split=True, databases=1, disks="ext4" if loses_power else None)
    accepted_at: list[float] = []
    with Machine(lab) as machine:
        dovecot = start_dovecot(lab, machine, "east")
        deliver(dovecot, accepted_at, until=lambda: len(accepted_at) == 30)
        lab.wait_until_replicated()
        deliver(dovecot, accepted_at, until=lambda: len(accepted_at) == 90)
        cutting = lab.spawn("link", BIN / "tidemark-lab", "link", "down", "--dir", lab.dir)
        deliver(dovecot, accepted_at, until=lambda: cutting.poll() is not None)
        last = len(accepted_at) + 30
        deliver(dovecot, accepted_at, until=lambda: len(accepted_at) == last)
        (lab.power_cut if loses_power else lab.kill)("east")

    status = lab.status("west")
    recovery_point = status["answered_at_boot_ns"] / 1e9 - status["lag_seconds"]
    promised = sum(at < recovery_point for at in accepted_at)
    lab.promote()
    with Machine(lab) as machine:
        dovecot = start_dovecot(lab, machine, "west")
        served = served_messages(dovecot)
        print(f"{len(accepted_at)} accepted, {promised} promised, {len(served)} served")
        assert served == list(range(len(served)))
        assert 30 <= promised <= len(served) < len(accepted_at)

        deliver(dovecot, accepted_at, until=lambda: len(accepted_at) == last + 3)
        # The cut may split one delivery. Dovecot's crash recovery can finish it at the next one.
        split = [len(served)] if "rebuilding indexes" in dovecot.log() else []
        new = [last, last + 1, last + 2]
        assert served_messages(dovecot) in (served + new, served + split + new)
        assert "Corrupted" not in dovecot.log() and "Error" not in dovecot.log(), dovecot.log()
