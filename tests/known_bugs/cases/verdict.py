"""What every case shares: where the programs are, and how it ends."""
import os
import sys
from pathlib import Path
from typing import NoReturn

ROOT = Path(__file__).resolve().parents[3]
BIN = Path(os.environ.get("TIDEMARK_BIN", ROOT / "build/bin"))


def finish(is_right: bool, figure: str) -> NoReturn:
    print(figure)
    sys.exit(0 if is_right else 1)


def give_up(why: str) -> NoReturn:
    print(f"could not tell: {why}")
    sys.exit(2)
