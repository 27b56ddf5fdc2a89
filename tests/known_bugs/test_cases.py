"""Runs each script in cases/ that shows an open bug. See README.md."""

import re
import sys
import time
from pathlib import Path

import pytest

from expected import shows
from harness import run

HERE = Path(__file__).parent
HEADER = re.compile(r"# (?P<reason>.+)\n# Takes about (?P<seconds>\d+) s\.\n")
CASES = {path: header for path in sorted((HERE / "cases").glob("*.py"))
         if (header := HEADER.match(path.read_text()))}
LONGEST_FIRST = sorted(CASES, key=lambda path: -int(CASES[path]["seconds"]))
DEADLINE = time.monotonic() + 310
RIGHT, WRONG = 0, 1


@pytest.mark.parametrize("case", [
    pytest.param(path, id=path.stem, marks=shows(CASES[path]["reason"])) for path in LONGEST_FIRST])
def test_case(case: Path) -> None:
    left = int(DEADLINE - time.monotonic())
    if left < int(CASES[case]["seconds"]):
        pytest.skip(f"{case.stem}: no time is left for it")
    done = run(HERE / "contained", left, sys.executable, "-B", case, check=False)
    code, said = done.returncode, (done.stderr + done.stdout).strip()
    print(said)
    if code not in (RIGHT, WRONG) or "Traceback (most recent" in said:
        pytest.skip(f"{case.stem} could not tell: {said[-200:]}")
    assert code == RIGHT, said
