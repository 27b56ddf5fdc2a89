"""One database floods the link."""

import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

RATE = 200_000


def test_top_names_the_flooding_database_and_a_limit_lets_the_lag_fall(lab):
    lab.up(hosts=1, databases=2, volume_size="32MiB", bandwidth_cap="1MB/s")
    loud, quiet = lab.connect("east", "db001.data"), lab.connect("east", "db000.log")
    written, stop = [0], threading.Event()

    def flood() -> None:
        while not stop.is_set():
            loud.pwrite(os.urandom(1 << 18), written[0] % (16 << 20))
            written[0] += 1 << 18
            time.sleep(0.06)

    def lag() -> float:
        seconds = lab.status("west")["lag_seconds"]
        assert seconds is not None
        return seconds

    def top() -> list[dict]:
        return json.loads(lab.tidemark("status", site="west", top=True, json=True).stdout)["top"]

    with ThreadPoolExecutor() as pool:
        flooding = pool.submit(flood)
        try:
            quiet.pwrite(b"mail" * 128, 0)
            wait_until(lambda: lag() > 2, "a backlog")
            assert wait_until(top, "the top")[0]["database"] == "db001"
            lab.tidemark("limit", "db001", "200kB/s", site="east")
            wait_until(lambda: any(one["limit_bytes_per_second"] == RATE for one in top()), "it")
            began, before = time.monotonic(), written[0]
            quiet.pwrite(os.urandom(2 << 20), 0)
            wait_until(lambda: lag() < 1, "the lag to fall", 120)
            wait_until(lambda: written[0] > before, "another write")
            assert written[0] - before < RATE * (time.monotonic() - began + 2)
            lab.tidemark("limit", "db001", "none", site="west")
            wait_until(lambda: not any(one["limit_bytes_per_second"] for one in top()), "its end")
        finally:
            stop.set()
        flooding.result()
