"""The promoted image, with the salvage laid over it, must be the old source's last image."""

from pathlib import Path

from .group import read_image
from .record import LANE_BYTES, Lane
from .stint import Stint


def lay_over(promoted: bytes, lane: Lane, folder: Path) -> bytes:
    image = bytearray(promoted)
    (listing,) = folder.glob(f"*/*/{lane.volume}.extents")
    with open(listing.with_suffix(".changes"), "rb") as changes:
        for offset, length, kind in map(str.split, listing.read_text().splitlines()):
            begin = max(int(offset), lane.start)
            end = min(int(offset) + int(length), lane.start + LANE_BYTES)
            if begin < end:
                changes.seek(begin)
                image[begin - lane.start:end - lane.start] = (
                    changes.read(end - begin) if kind == "data" else bytes(end - begin))
    return bytes(image)


def check_salvage(deposed: Stint, exports: dict[str, str]) -> None:
    """For a stint that ended in a failover, once its site is fenced."""
    folder = deposed.folder / "salvage"
    deposed.group.order(deposed.source, "salvage", out=folder)
    promoted = deposed.copies[-1].image
    last = read_image(exports, list(promoted))
    wrong = [lane for lane in promoted if lay_over(promoted[lane], lane, folder) != last[lane]]
    assert not wrong, f"salvage: it lacks writes to {wrong}"
    deposed.note(f"the salvage mends {sum(promoted[lane] != last[lane] for lane in last)} lanes")
