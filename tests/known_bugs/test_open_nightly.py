"""An open bug of the nightly backup."""

import time

from drills import write_and_replicate
from expected import may_show, promise
from harness import Lab
from steps import MAIL, MIB, small_lab
from test_backup import back_up


@may_show("N86: after a large trim, an incremental backup is slower than a full one.")
def test_an_incremental_backup_is_no_slower_than_a_full_one(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="4GiB")
    back_up(lab)
    for part in 1, 2:  # As fstrim does with free space.
        lab.connect("east", "db000.data").trim(1024 * MIB, part * 1024 * MIB)
    write_and_replicate(lab, MAIL)

    def seconds(**options: object) -> float:
        began = time.monotonic()
        back_up(lab, **options)
        return time.monotonic() - began
    incremental, full = seconds(), seconds(full_every=1)
    with promise():
        assert incremental < full + 3
