"""The manual is short and tested, links lead somewhere, and the journal's index is current."""

import re
import subprocess

from manual import DOCS, ROOT, sections

# Their commands install packages or drive systemd. These tests do the same on a host of their own.
DONE_BY = {
    "backups.md#back-up": "test_a_backup_key_makes_a_full_and_an_incremental_backup_that_restore",
    "databases.md#an-example-with-dovecot": "test_mail_follows_a_move_and_the_loss_of_a_host",
    "databases.md#remove-a-databases-devices":
        "test_postgresql_boots_rides_through_restarts_and_shuts_down_in_order",
    "deployment.md#1-install-the-package": "test_install_starts_nothing_and_purge_keeps_the_data",
    "deployment.md#4-start-each-host":
        "test_installed_programs_run_the_demo_and_two_sites_as_the_service_user",
    "deployment.md#5-check-it": "test_doctor_run_as_root_checks_what_the_service_user_may_do",
    "replacing-the-authority.md#2-change-every-host": "test_replacing_the_authority",
    "upgrading.md#upgrading": "test_a_group_that_restarts_together_keeps_its_recovery_point",
}


def test_the_manual_and_the_readme_stay_short() -> None:
    assert sum(len(page.read_text().split()) for page in DOCS.glob("*.md")) <= 17_000
    assert len((ROOT / "README.md").read_text().split()) <= 800


def test_a_test_follows_each_procedure() -> None:
    tests = "".join(path.read_text() for path in ROOT.glob("tests/*/test_*.py")
                    if not path.samefile(__file__))
    procedures = {f"{page.name}#{anchor}" for page in DOCS.glob("*.md")
                  for anchor, text in sections(page).items()
                  if "```sh" in text and page.name != "performance.md"}
    assert {link for link in procedures if f'"{link}"' not in tests} == DONE_BY.keys()
    assert [name for name in DONE_BY.values() if f"def {name}(" not in tests] == []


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
