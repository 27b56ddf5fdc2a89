"""The promoted image, with the salvage laid over it, must be the old source's last image."""

import re
from pathlib import Path

from .group import read_image
from .record import LANE_BYTES, Image, Lane
from .stint import Stint


def lay_over(promoted: bytes, lane: Lane, listing: Path) -> bytes:
    image = bytearray(promoted)
    with open(listing.with_suffix(".changes"), "rb") as changes:
        for offset, length, kind in map(str.split, listing.read_text().splitlines()):
            begin = max(int(offset), lane.start)
            end = min(int(offset) + int(length), lane.start + LANE_BYTES)
            if begin < end:
                changes.seek(begin)
                image[begin - lane.start:end - lane.start] = (
                    changes.read(end - begin) if kind == "data" else bytes(end - begin))
    return bytes(image)


def last_image(exports: dict[str, str], lanes: list[Lane]) -> Image:
    """Of a fenced site, by the exports that it had as the source."""
    return read_image({volume: re.sub(f"/{volume}[^?]*", f"/{volume}@stale", uri, count=1)
                       for volume, uri in exports.items()}, lanes)


def check_salvage(deposed: Stint, exports: dict[str, str], image: Image | None = None) -> None:
    """For a stint that ended in a failover, once its site is fenced."""
    folder = deposed.folder / "salvage"
    deposed.group.order(deposed.source, "salvage", out=folder)
    promoted = image or deposed.copies[-1].image
    last = last_image(exports, list(promoted))

    def is_mended(lane: Lane) -> bool:
        (listing,) = folder.glob(f"*/*/{lane.volume}.extents")
        return lay_over(promoted[lane], lane, listing) == last[lane]
    wrong = [lane for lane in promoted if not is_mended(lane)]
    assert not wrong, f"salvage: it lacks writes to {wrong}"
    deposed.note(f"the salvage mends {sum(promoted[lane] != last[lane] for lane in last)} lanes")
