"""The Dovecot example, installed in a guest."""

import re

from guest import ROOT, Guest
from harness import Lab, run

EXAMPLE = ROOT / "examples" / "dovecot"
PROXY = "/lib/systemd/systemd-socket-proxyd"
# Sends its arguments as lines to one of Dovecot's sockets, and prints the answers.
TALK = r"""
use IO::Socket::UNIX;
my $socket = IO::Socket::UNIX->new("/srv/db000/run/" . shift) or exit 1;
print scalar <$socket>;
print $socket "$_\r\n" for @ARGV;
print <$socket>;
"""


def map_on_hosts(lab: Lab, hosts: dict[str, Guest]) -> None:
    """Starts a lab, with guests as the hosts of these nodes. They run outside, at full speed, and
    their sockets lead there."""
    text = lab.config.read_text()
    for node, guest in hosts.items():
        address = lab.members()[node]["address"] + ":10809"
        text = text.replace(f"[nodes.{node}]", f'[nodes.{node}]\nnbd_address = "{address}"')
        for name, settings in {
            f"{node}.socket": f"[Socket]\nListenStream={lab.dir}/data/{node}/nbd.sock\n",
            f"{node}.service": f"[Service]\nExecStart={PROXY} {address}\n",
            f"map-{node}.service":
                f"[Service]\nExecStart=tidemark map --config {lab.config} --name {node}\n",
        }.items():
            guest.add_unit(name, settings, is_enabled=name != f"{node}.service")
    lab.config.write_text(text)
    lab.start("all")
    lab.wait()


def map_from_outside(lab: Lab, guest: Guest) -> None:
    map_on_hosts(lab, {"east-0": guest, "west-0": guest})


def install_dovecot(guest: Guest) -> None:
    for unit in EXAMPLE.glob("*.service"):
        guest.add_unit(unit.name, unit.read_text())
    guest.add_file("/etc/dovecot/database.conf", (EXAMPLE / "database.conf").read_text())
    guest.enable("dovecot@db000.service", wanted_by="tidemark-database@db000.target")


def make_file_systems(lab: Lab) -> None:
    image = lab.scratch / "blank.img"
    run("mkfs.ext4", "-q", "-b", 4096, image, "64M")
    for volume in "db000.log", "db000.data":
        run("nbdcopy", image, lab.exports("east")[volume])


class MailHost:
    def __init__(self, lab: Lab, guest: Guest) -> None:
        self.guest = guest
        lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="64MiB", no_start=True)
        map_from_outside(lab, guest)
        make_file_systems(lab)
        install_dovecot(guest)
        guest.add_file("/talk", TALK)
        guest.boot()

    def await_mail_on(self, node: str, export: str = "db000.log") -> None:
        self.guest.wait_for(f"""
            device=$(readlink /dev/tidemark/db000.log)
            grep ' {node} .*:{export}' /sys/block/$(basename $device)/backend
            perl /talk login/imap-socket 'a LOGIN ann example' 'z LOGOUT' | grep '^a OK'""")

    def deliver(self, subject: str) -> None:
        assert "Saved" in self.guest.run(
            "perl /talk lmtp 'LHLO test' 'MAIL FROM:<a@example.org>' 'RCPT TO:<ann>' DATA"
            f" 'Subject: {subject}' '' Hello . QUIT")

    def subjects(self) -> list[str]:
        return re.findall(r"Subject: (\w+)", self.guest.run(
            "perl /talk login/imap-socket 'a LOGIN ann example' 'b SELECT INBOX'"
            " 'c FETCH 1:* BODY.PEEK[HEADER]' 'z LOGOUT'"))
