"""Running programs, and waiting for what they bring about."""

import ctypes
import os
import shlex
import subprocess
import time
from pathlib import Path
from typing import Callable, TypeVar

BIN = Path(os.environ.get("TIDEMARK_BIN", Path(__file__).parents[2] / "build" / "bin"))

Finished = subprocess.CompletedProcess[str]
T = TypeVar("T")


def words(*arguments: object, **options: object) -> list[str]:
    """A command line: `hosts=2` gives `--hosts=2`, `split=True` gives `--split`, and a list
    repeats its option. False and None give nothing."""
    line = [str(argument) for argument in arguments]
    for name, values in options.items():
        flag = "--" + name.replace("_", "-")
        for value in values if isinstance(values, list) else [values]:
            if value is not None and value is not False:
                line.append(flag if value is True else f"{flag}={value}")
    return line


def run(*arguments: object, check: bool = True, **options: object) -> Finished:
    """Runs a program to its end. Unless `check` is false, a failure fails the test."""
    line = words(*arguments, **options)
    done = subprocess.run(line, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if check and done.returncode != 0:
        raise AssertionError(
            f"{shlex.join(line)} exited with {done.returncode}\n{done.stdout}{done.stderr}")
    return done


def wait_until(condition: Callable[[], T], what: str, timeout: float = 60) -> T:
    """Gives the first true value of `condition`. It counts as false if it fails an assertion, or
    misses a key or a file: a status leaves out a node that is late, and `glob` fails on a folder
    that is being deleted."""
    deadline = time.monotonic() + timeout
    while True:
        last: object
        try:
            if value := condition():
                return value
            last = value
        except AssertionError as error:
            last = error
        except (LookupError, FileNotFoundError) as error:
            last = repr(error)
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {timeout} s for {what}; last saw: {last}")
        time.sleep(0.1)


def xxh3(content: bytes) -> int:
    """The hash of Tidemark's stored formats."""
    hash_ = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_.restype, hash_.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return hash_(content, len(content))
