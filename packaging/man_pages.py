"""Usage: man_pages.py FOLDER VERSION PROGRAM...

Writes a manual page for each program and each of its commands, from their --help.
"""

import subprocess
import sys
from pathlib import Path

HELP_COLUMN = 30  # Descriptions start here, on a line of their own if the term is too long.
LISTS = {"Positionals:": "ARGUMENTS", "Options:": "OPTIONS", "Subcommands:": "COMMANDS"}
ROFF = str.maketrans({"\\": "\\e", "-": "\\-", "'": "\\(aq", "`": "\\(ga"})


def escape(text: str) -> str:
    return "\\&" + text.translate(ROFF)


def entries(lines: list[str]) -> list[tuple[str, str]]:
    """Each term of a list, with its description."""
    groups: list[list[str]] = []
    for line in lines:
        if line[:HELP_COLUMN].strip():
            groups.append([])
        groups[-1].append(line)
    found = []
    for first, *rest in groups:
        split = len(first) if rest or first[HELP_COLUMN - 1:HELP_COLUMN] != " " else HELP_COLUMN
        found.append((first[:split].strip(), " ".join([first[split:], *rest]).strip()))
    return found


def write_pages(folder: Path, version: str, program: Path, words: list[str]) -> None:
    text = subprocess.run([program, *words, "--help"], check=True, capture_output=True,
                          text=True).stdout
    head, *blocks = [block.splitlines() for block in text.strip().split("\n\n")]
    name = "-".join([program.name, *words])
    summary, usage = " ".join(head[:-1]), head[-1].removeprefix("Usage: ")
    page = [f'.TH {name.upper()} 1 "" "tidemark {version}"', ".nh", ".ad l",
            ".SH NAME", f"{name} \\- {summary.translate(ROFF)}", ".SH SYNOPSIS", escape(usage)]
    related = ["-".join([program.name, *words[:-1]])] if words else []
    for title, *lines in filter(None, blocks):
        if title not in LISTS:
            page += [".SH NOTES", ".nf", *map(escape, [title, *lines]), ".fi"]
            continue
        page.append(f".SH {LISTS[title]}")
        for term, description in entries(lines):
            page += [".TP", f"\\fB{escape(term)}\\fR", escape(description)]
            if title == "Subcommands:":
                write_pages(folder, version, program, [*words, term])
                related.append(f"{name}-{term}")
    page += [".SH SEE ALSO", *(f".BR {other} (1)," for other in related),
             "/usr/share/doc/tidemark"]
    (folder / f"{name}.1").write_text("\n".join(page) + "\n")


if __name__ == "__main__":
    for path in sys.argv[3:]:
        write_pages(Path(sys.argv[1]), sys.argv[2], Path(path), [])
