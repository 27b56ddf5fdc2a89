"""What nobody can tell is not reported as well, as none or as zero."""

import json

from drills import write_and_replicate
from harness import BIN, Lab, run, wait_until
from steps import MAIL, MIB, small_lab


def test_the_standby_does_not_call_a_dead_sources_databases_served(lab: Lab) -> None:
    def is_said(code: int, **expected: object) -> bool:
        said = lab.tidemark("status", "--check", site="west", json=True, max_lag="1h", check=False)
        assert said.returncode == code, said.stdout
        assert json.loads(said.stdout).items() >= expected.items(), said.stdout
        return True
    small_lab(lab)
    wait_until(lambda: is_said(0, unserved_databases=[]), "all to be well")
    lab.kill("east")
    wait_until(lambda: is_said(3, unserved_databases=None, health_code="not-served",
                               unconfirmed_databases=["db000", "db001", "db002"],
                               backlog_bytes=None, promotable=True), "the standby to be in doubt")


def test_a_site_that_does_not_answer_has_no_figures(lab: Lab) -> None:
    small_lab(lab, hosts=1, no_start=True)
    known = {field for field, value in lab.status("east").items() if value is not None}
    assert known == {"site", "role", "state", "problems", "problem_codes", "health", "health_code",
                     "health_reason", "asked_at_boot_ns", "answered_at_boot_ns", "exposures",
                     "unconfirmed_databases", "shards", "local_copies", "outcome", "promotable"}


def test_exports_lists_no_wrong_uri_while_the_site_is_down(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.tidemark("snapshot", "create", "good", site="west")
    write_and_replicate(lab, MAIL)
    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    lab.stop("east-0")
    listed = lab.tidemark("exports", site="east", check=False)
    assert (listed.returncode, listed.stdout) == (1, "") and "east-0" in listed.stderr


def test_doctor_checks_the_config_that_the_group_runs_on(lab: Lab) -> None:
    def misses_the_file() -> bool:
        said = run(BIN / "tidemark", "doctor", config=on_host, name="east-0", check=False)
        assert "box" in said.stdout and "on-host.toml differs" in said.stdout, said.stdout
        return said.returncode == 1
    small_lab(lab, hosts=1)
    on_host, adopted = lab.dir / "on-host.toml", lab.scratch / "box.img"
    on_host.write_text(lab.config.read_text())
    adopted.write_bytes(bytes(2 * MIB))
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "box"\nsize = "2MiB"\n'
                     f'paths = {{ east-0 = "{adopted}" }}\n')
    lab.tidemark("reload", site="east")
    adopted.rename(lab.scratch / "elsewhere.img")
    assert misses_the_file()
    lab.kill("all")
    assert misses_the_file()


def test_status_says_why_a_node_cannot_read_its_stored_config(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    stored, aside = lab.dir / "data/west-1/config", lab.dir / "data/west-1/aside"
    wait_until(stored.exists, "the config to be stored")
    lab.stop("west-1")
    stored.rename(aside)
    stored.symlink_to(stored.name)
    lab.start("west-1")
    wait_until(lambda: "waits for its stored config" in str(lab.status("west")["problems"]),
               "the cause")
    aside.rename(stored)
    lab.wait_for_status("west", problems=[])
