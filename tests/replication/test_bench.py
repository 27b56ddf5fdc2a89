"""The benchmarks of the data path, at a small size. Nothing here asserts a speed."""

import json
from pathlib import Path
from typing import Any

import pytest
from harness.programs import BIN, run

SMALL = {"rate": 1000, "duration": "1s", "volume_size": "64MiB"}


@pytest.fixture(autouse=True)
def scratch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (folder := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    return folder


def bench(scenario: str, **options: Any) -> str:
    return run(BIN / "tidemark-lab", "bench", scenario, **options).stdout


def test_host_row_runs_each_server_and_the_program_it_is_given(tmp_path: Path,
                                                               scratch: Path) -> None:
    other = tmp_path / "other"
    other.write_text(f'#!/bin/sh\necho "$1" >> "$0.verbs"\nexec "{BIN}/tidemark" "$@"\n')
    other.chmod(0o755)
    rows = bench("host", node_program=other, page_reads=0.6, **SMALL).splitlines()
    assert "read p99" in rows[1]
    assert [(row.split()[0], row.split()[-1]) for row in rows[2:5]] == [
        ("nbdkit", "passed"), ("unreplicated", "passed"), ("replicated", "passed")]
    assert "of 3 shards mirrored" in rows[5]
    assert other.with_suffix(".verbs").read_text().split().count("node") == 3 + 5
    assert not list(scratch.iterdir())


def test_host_row_in_an_outage_measures_while_nothing_is_shipped() -> None:
    report = json.loads(bench("host", json=True, during="outage", servers="replicated", **SMALL))
    assert report["servers"]["replicated"]["lag"]["p50_seconds"] > 0.9  # The warm-up's length.
    assert report["servers"]["replicated"]["image"]["verdict"] == "passed"


def test_peak_row_with_a_hot_host() -> None:
    report = json.loads(bench("peak", json=True, hosts=4, standby_nodes=2, mix="hot-host", **SMALL))
    assert report["method"]["files_on"] == "tmpfs"
    assert "added_to_p99_seconds" in report
    for server in report["servers"].values():
        assert server["busiest_host"] and server["image"]["verdict"] == "passed"


def test_ceilings_fill_every_cell() -> None:
    report = json.loads(bench("ceilings", json=True, servers="nbdkit,replicated", duration="20ms",
                              volume_size="4MiB"))
    for name in "nbdkit", "replicated":
        server = report["servers"][name]
        rates = [rate for row in server["rates"].values() for rate in row.values()]
        assert len(rates) == 18 and min(rates) > 0 and server["image"] == "passed"


@pytest.mark.parametrize("standby", [False, True])
def test_cold_rows_end_in_a_checked_image(standby: bool) -> None:
    report = json.loads(bench("cold", json=True, standby=standby, places=2800, rates="1000",
                              duration="1s", volume_size="64MiB", journal_size="16MiB"))
    for server in report["servers"].values():
        assert server["at_1000"]["pages_per_second"] > 0 and server["image"] == "passed"


def test_bulk_rows_end_in_a_checked_image() -> None:
    report = json.loads(bench("bulk", json=True, volume_size="16MiB", journal_size="4MiB",
                              pages=200, disk="1ms"))
    assert report["rows"].pop("image") == "passed"
    assert {"first_copy", "verify", "missed_writes", "rebuilt_standby_node", "restore",
            "reads_of_a_drill", "promotion_into_the_past"} <= set(report["rows"])


def test_control_rows_end_in_a_checked_image() -> None:
    report = json.loads(bench("control", json=True, hosts=3, standby_nodes=2, databases=6,
                              duration="100ms"))
    assert report["verdict"] == "passed" and report["reload_with_a_new_volume_seconds"] > 0
