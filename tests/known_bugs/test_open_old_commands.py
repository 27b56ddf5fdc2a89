"""Open bugs of an earlier release's commands against upgraded nodes."""

from expected import promise, shows
from harness import BIN, Lab, run
from steps import small_lab


@shows("N116: the `limit` of 0.2.0 exits 0 against upgraded nodes, and does nothing.")
def test_an_old_limit_works_or_fails(lab: Lab) -> None:
    small_lab(lab, hosts=1, bandwidth_cap="9MB/s")
    done = run(BIN.parent / "release-0.2.0/bin/tidemark", "limit", "500kB/s", site="east",
               config=lab.config, check=False)
    with promise():
        if done.returncode == 0:
            lab.wait_for_status("east", timeout=5, bandwidth_cap_bytes_per_second=500_000)
