"""Records what an engine writes to its two volumes while it does mail work. Run it as root."""

import argparse
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from engines import Machine
from harness import wait_until
from harness.programs import words

from .mail import new_message
from .stores import ENGINES, Session

CLIENTS = 4
MAILBOXES = 80


class Terminal:
    def spawn(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen(words(*arguments), stdin=subprocess.DEVNULL)


class Client:
    """Each delivery brings 1.5 changes of flags, 0.25 moves and some expunges, most of them of
    recent mail. A few mailboxes get most of it."""

    def __init__(self, index: int, session: Session, options: argparse.Namespace) -> None:
        self._session = session
        self._attachments = options.attachments
        self._expunges = options.expunges
        self._rng = random.Random(f"{options.seed} {index}")
        self._mailboxes = range(index, MAILBOXES, CLIENTS)
        self._weights = [(1 + mailbox) ** -0.8 for mailbox in self._mailboxes]
        self._next_number = index
        self._inboxes: list[tuple[int, int]] = []

    def _recent(self) -> int:
        count = len(self._inboxes)
        return count - 1 - int(count * self._rng.random() ** 3)

    def work(self, deliveries: int, is_filling: bool = False) -> None:
        rng, session = self._rng, self._session
        for _ in range(deliveries):
            [mailbox] = rng.choices(self._mailboxes, self._weights)
            self._next_number += CLIENTS
            session.deliver(mailbox, self._next_number, new_message(rng, self._attachments))
            self._inboxes.append((mailbox, self._next_number))
            if is_filling:
                continue
            for _ in range(rng.randint(1, 2)):
                session.flag(*self._inboxes[self._recent()], rng.randrange(8))
            for share, remove in [(0.25, session.move), (self._expunges, session.expunge)]:
                if rng.random() < share and self._inboxes:
                    remove(*self._inboxes.pop(self._recent()))


def mark(machine: Machine, name: str) -> None:
    machine.run("/usr/bin/python3", "-m", "nbd", f"--uri=nbd+unix:///{name}?socket=/srv/nbd",
                "--command=h.pwrite(bytes(512), 0)")


def record(machine: Machine, options: argparse.Namespace) -> None:
    machine.spawn(
        "recorder", "nbdkit", "--foreground", "--unix=/srv/nbd", "--pidfile=/srv/recorder.pid",
        "python", Path(__file__).with_name("recorder.py"), f"trace={options.trace.resolve()}")
    wait_until(machine.path("/srv/recorder.pid").exists, "the recorder to start")
    start, log, data = ENGINES[options.engine]
    machine.mount("nbd+unix:///log?socket=/srv/nbd", log, fresh=True)
    machine.mount("nbd+unix:///data?socket=/srv/nbd", data, fresh=True)
    connect = start(machine, options.checkpoint, MAILBOXES)
    clients = [Client(index, connect(), options) for index in range(CLIENTS)]
    each = options.messages // CLIENTS
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda client: client.work(each // 4, is_filling=True), clients))
        list(pool.map(lambda client: client.work(each // 4), clients))
        mark(machine, "begin")
        list(pool.map(lambda client: client.work(each), clients))
    mark(machine, "end")


def main() -> None:
    parser = argparse.ArgumentParser(prog="traces", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("engine", choices=ENGINES)
    parser.add_argument("trace", type=Path, help="the file to write")
    parser.add_argument("--checkpoint", type=int, default=96, metavar="MIB",
                        help="PostgreSQL's WAL between checkpoints, or the size of InnoDB's log")
    parser.add_argument("--messages", type=int, default=4000,
                        help="deliveries to measure, after half as many that warm up")
    parser.add_argument("--attachments", type=float, default=0.2, metavar="SHARE",
                        help="of the messages, those that have one")
    parser.add_argument("--expunges", type=float, default=0.85, metavar="SHARE",
                        help="for each delivery; InnoDB never writes pages that are freed in time")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with Machine(Terminal()) as machine:
        record(machine, options)


if __name__ == "__main__":
    main()
