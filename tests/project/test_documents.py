"""The manual is short, links lead somewhere, and the journal's index is current."""

import re
import subprocess

from manual import DOCS, ROOT, sections


def test_the_manual_and_the_readme_stay_short() -> None:
    assert sum(len(page.read_text().split()) for page in DOCS.glob("*.md")) <= 17_000
    assert len((ROOT / "README.md").read_text().split()) <= 800


def test_every_link_leads_to_a_file() -> None:
    pages = [*ROOT.glob("*.md"), *(page for top in ("docs", "journal", "tests")
                                   for page in (ROOT / top).rglob("*.md"))]
    assert [(str(page.relative_to(ROOT)), link) for page in pages
            for link in re.findall(r"\]\(([^)#\s:]+)[)#]", page.read_text())
            if not (page.parent / link).exists()] == []


def test_the_manuals_links_and_the_programs_messages_lead_to_sections() -> None:
    links = [(page.parent / name if name else page, anchor)
             for page in (*ROOT.glob("*.md"), *DOCS.rglob("*.md"))
             for name, anchor in re.findall(r"\]\(([\w./-]*)#([\w-]+)\)", page.read_text())]
    links += [(ROOT / name, anchor) for source in (ROOT / "src").rglob("*.cc")
              for name, anchor in re.findall(r"(docs/[\w/-]+\.md)#([\w-]+)", source.read_text())]
    assert [(page, anchor) for page, anchor in links if anchor not in sections(page)] == []


def test_the_journals_index_is_current() -> None:
    index = subprocess.check_output([ROOT / "tools" / "index-journal"], text=True)
    assert (ROOT / "journal" / "README.md").read_text() == index
