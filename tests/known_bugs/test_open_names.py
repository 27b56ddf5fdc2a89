"""Open bugs of the URIs that plain `exports` lists."""

import signal
from contextlib import suppress

import nbd

from clients.test_sharing import delay_a_write, through_a_proxy
from expected import promise, shows
from harness import Lab, wait_until
from steps import BLOCK, MAIL, small_lab, start_with_port


@shows("K26: a dead client's write lands through a proxy, over that of a successor that has left.")
def test_a_delayed_write_does_not_replace_that_of_a_client_that_has_left(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    dead, proxy = through_a_proxy(lab, lab.exports("east")["db000.data"], "first")
    late = delay_a_write(dead, proxy)
    successor, _ = through_a_proxy(lab, lab.exports("east")["db000.data"], "second")
    successor.pwrite(MAIL, 0)
    successor.shutdown()
    proxy.send_signal(signal.SIGCONT)
    with suppress(nbd.Error):
        while not dead.aio_command_completed(late):
            dead.poll(-1)
    stored = lab.connect("east", "db000.data").pread(BLOCK, 0)
    with promise():
        assert stored == MAIL


@shows("K33: a reader that is killed ends a TCP engine, which then overwrites what it read.")
def test_an_engine_outlasts_a_killed_reader(lab: Lab) -> None:
    small_lab(lab, hosts=1, no_start=True)
    start_with_port(lab, "nbd_address", 10809)
    engine = lab.connect("east", "db000.data")
    engine.pwrite(MAIL, 0)
    reader = lab.spawn("reader", "stdbuf", "-oL", "qemu-io", "-f", "raw", "-c", "read 0 4k",
                       "-c", "sleep 600000", lab.exports("east")["db000.data"])
    wait_until(lambda: "read 4096/4096" in lab.log("reader"), "its read")
    reader.kill()
    reader.wait()
    lab.status("east")  # The node has seen the close by the time that it answers.
    with promise():
        engine.pwrite(MAIL, 0)
