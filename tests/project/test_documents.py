"""The documents' links lead somewhere, and the journal's index is current."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_every_link_leads_to_a_file():
    pages = [*ROOT.glob("*.md"), *(page for top in ("docs", "journal", "tests")
                                   for page in (ROOT / top).rglob("*.md"))]
    assert [(str(page.relative_to(ROOT)), link) for page in pages
            for link in re.findall(r"\]\(([^)#\s:]+)[)#]", page.read_text())
            if not (page.parent / link).exists()] == []


def test_the_journals_index_is_current():
    index = subprocess.check_output([ROOT / "tools" / "index-journal"], text=True)
    assert (ROOT / "journal" / "README.md").read_text() == index
