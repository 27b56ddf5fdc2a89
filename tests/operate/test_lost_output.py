"""Exit code 0 means that the output was written, and no lost output stops a command half way."""

import json
import os
import shlex
import subprocess

from harness import BIN, Lab, run
from harness.programs import Finished, words
from steps import small_lab


def redirected(lab: Lab, how: str, *arguments: str, **options: object) -> Finished:
    line = words(BIN / "tidemark", *arguments, config=lab.config, **options)
    return run("sh", "-c", f"{shlex.join(line)} {how}", check=False)


def test_a_command_whose_output_is_lost_fails(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    for verb in "config", "exports", "status", "status --json", "status --watch", "status --help":
        for how in ">/dev/full", ">&-":
            done = redirected(lab, how, *verb.split(), site="east")
            assert done.returncode == 1 and "cannot be written" in done.stderr, (verb, how)


def test_lost_messages_stop_no_command(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.kill("east")
    plan = redirected(lab, "2>/dev/full", "promote", site="west", json=True)
    assert json.loads(plan.stdout)["outcome"] == "needs-yes"
    done = redirected(lab, "2>/dev/full", "promote", site="west", json=True, yes=True)
    assert done.returncode == 0 and json.loads(done.stdout)["epoch"] == 2


def test_a_closed_pipe_kills_no_command() -> None:
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as pipe:
        line = words(BIN / "tidemark", "status", site="east", config="/nowhere", json=True)
        done = subprocess.run(line, stdout=subprocess.PIPE, stderr=pipe)
    assert done.returncode == 1 and json.loads(done.stdout)["outcome"] == "failed"
