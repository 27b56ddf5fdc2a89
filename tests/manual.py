"""Reads the manual's pages, so that tests can run its commands as they are printed."""

import re
from pathlib import Path
from textwrap import dedent

ROOT = Path(__file__).resolve().parents[1]
DOCS = ROOT / "docs"


def sections(page: Path) -> dict[str, str]:
    """The text from each heading to the next, by the heading's anchor."""
    found: dict[str, str] = {}
    anchor, is_code = "", False
    for line in page.read_text().splitlines(keepends=True):
        is_code ^= line.lstrip().startswith("```")
        if not is_code and (heading := re.match(r"#+ (.*)", line)):
            anchor = re.sub(r"[^\w -]", "", heading[1].lower()).replace(" ", "-")
        found[anchor] = found.get(anchor, "") + line
    return found


def commands(link: str) -> list[str]:
    """The blocks of shell commands at a link such as "failover.md#fail-over"."""
    page, anchor = link.split("#")
    blocks = re.findall(r"```sh\n(.*?) *```", sections(DOCS / page)[anchor], re.S)
    assert blocks, f"{link} has no commands"
    return [dedent(block) for block in blocks]
