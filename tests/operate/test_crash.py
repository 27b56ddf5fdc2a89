"""A node that crashes says where."""

import os
import re
import signal

from harness import Lab, wait_until
from steps import small_lab


def test_a_node_that_dies_of_a_signal_logs_its_stack(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    os.kill(lab.members()["east-0"]["pid"], signal.SIGSEGV)
    wait_until(lambda: not lab.members()["east-0"]["pid"], "the node to end")
    assert re.search(r"died of signal 11, at:\n(.*\n)*.*tidemark\(\+0x", lab.log("east-0"))
