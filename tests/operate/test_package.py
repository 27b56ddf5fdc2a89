"""The Debian package, installed in namespaces that vanish afterwards."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BIN, run

ROOT = Path(__file__).resolve().parents[2]

# Changes to the system's folders go to memory, and the checkout and its build are out of sight.
INSTALL = r"""
set -eu
mount -t tmpfs -o mode=755 none /run
for folder in etc usr var; do
  mkdir -p /run/overlay/$folder/{upper,work}
  mount -t overlay overlay /$folder \
    -o lowerdir=/$folder,upperdir=/run/overlay/$folder/upper,workdir=/run/overlay/$folder/work
done
rm -f /var/lib/dpkg/lock*
dpkg --install "$1" >&2
cp -r --no-preserve=mode "$2/tests" /run/tests
cd /run
mount -t tmpfs none "$3"
mount -t tmpfs none "$2"
ip link set lo up
"""


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    run(ROOT / "packaging" / "make-deb", BIN, folder)
    yield next(folder.glob("tidemark_*.deb"))
    shutil.rmtree(folder)


def once_installed(package, script):
    done = subprocess.run(["unshare", "--mount", "--net", "--pid", "--fork", "--mount-proc",
                           "--kill-child", "bash", "-c", INSTALL + script, "-", package, ROOT, BIN],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_lintian_has_no_complaint(package):
    run("lintian", "--fail-on", "error,warning", package)


def test_install_starts_nothing_and_purge_keeps_the_data(package):
    said = once_installed(package, """
        systemd-analyze verify tidemark{@east-0,-etcd,-map,-devices}.service \
          tidemark-{database,drill}@db.target tidemark-backup@west.{service,timer} 2>&1
        find /etc/systemd -name 'tidemark*'
        pgrep --uid tidemark || true
        stat -c '%U %a' /etc/tidemark /var/lib/tidemark
        echo mail | tee /etc/tidemark/key >/var/lib/tidemark/volume
        dpkg --purge tidemark >&2
        cat /etc/tidemark/key /var/lib/tidemark/volume
    """)
    assert said.splitlines() == ["tidemark 750", "tidemark 750", "mail", "mail"]


def test_a_disk_that_was_mounted_beforehand_goes_to_the_service_user(package):
    said = once_installed(package, """
        mount -t tmpfs -o mode=755 none /var/lib/tidemark
        mkdir /var/lib/tidemark/lost+found
        dpkg --install "$1" >&2
        stat -c %U /var/lib/tidemark
        dpkg-query --show --showformat '${Version}\\n' tidemark
    """)
    owner, version = said.split()
    assert owner == "tidemark" and "-" not in version and not version.startswith("0.1.0")


def test_it_ships_the_changelog_and_every_page_that_a_unit_names(package):
    listed = run("dpkg-deb", "--contents", package).stdout
    shipped = set(re.findall(r"/usr/share/doc/tidemark/(\S+)", listed))
    units = "".join(path.read_text() for path in (ROOT / "packaging" / "systemd").iterdir())
    pages = {str(path.relative_to(ROOT)) for path in (ROOT / "docs").rglob("*.md")}
    assert {"CHANGELOG.md", *pages, *re.findall(r"doc/tidemark/(\S+)", units)} <= shipped


def test_the_manual_links_only_to_what_it_ships(package, tmp_path):
    run("dpkg-deb", "--extract", package, tmp_path)
    doc = tmp_path / "usr/share/doc/tidemark"
    links = [(page.parent / link).resolve()
             for page in (*doc.glob("*.md"), *doc.glob("docs/*.md"))
             for link in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())]
    assert doc / "journal/bugs/open.md" in links
    assert [link for link in links if not link.exists()] == []


def test_doctor_run_as_root_checks_what_the_service_user_may_do(package):
    said = once_installed(package, """
        truncate --size 1M /run/roots.img
        tidemark init --dir /run/mail --group mail --source-hosts 127.0.0.1 \\
          --source-etcd 127.0.0.1 --standby-etcd 127.0.0.2 \\
          --standby-hosts 127.0.0.2 --adopt v 1MiB 127.0.0.1 /run/roots.img >&2
        cp -r /run/mail/hosts/127.0.0.1/. /etc/tidemark
        tidemark doctor --name east-0 2>&1 || chown -R tidemark: /etc/tidemark
        tidemark doctor --name east-0 || true
    """)
    assert "run `chown -R tidemark: /etc/tidemark`" in said
    assert "/run/roots.img: Permission denied" in said


def test_manual_and_completion_know_the_commands(package):
    said = once_installed(package, """
        MANWIDTH=200 man --warnings -l /usr/share/man/man1/tidemark-certs-renew.1.gz 2>&1
        . /usr/share/bash-completion/completions/tidemark
        offer() {
          COMP_WORDS=("$@") COMP_CWORD=$(($# - 1))
          _tidemark "$1" "${!#}"
          echo "<${COMPREPLY[*]}>"
        }
        offer tidemark doc; offer tidemark certs ''; offer tidemark init --dir x --standby-
    """)
    assert "warning" not in said
    assert "--days" in said and "How long the certificates last" in said
    assert said.splitlines()[-3:] == ["<doctor>", "<renew issue revoke>",
                                      "<--standby-hosts --standby-etcd>"]


def test_installed_programs_run_the_demo_and_two_sites_as_the_service_user(package):
    said = once_installed(package, """
        tidemark-lab demo --hosts 2 --rate 500 --healthy 1s >&2
        TIDEMARK_BIN=/usr/bin runuser -u tidemark -- /usr/bin/python3 -B -m pytest \
          -p no:cacheprovider tests/operate/test_setup.py::test_two_sites_made_by_init_fail_over
    """)
    assert "1 passed" in said
