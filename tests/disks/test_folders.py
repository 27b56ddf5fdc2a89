"""A data folder belongs to one group and one running node, and a file to one volume."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import BIN, Lab, run, wait_until

SIZE = 16 << 20


def wait_until_refused(lab: Lab, node: str, text: str) -> None:
    wait_until(lambda: text in lab.log(node), text, timeout=30)
    wait_until(lambda: lab.members()[node]["state"] != "running", f"{node} to end")


def start_refused(lab: Lab, node: str, text: str) -> None:
    lab.start(node, check=False)
    wait_until_refused(lab, node, text)


def adopt(lab: Lab, shard: str, volume: str, node: str, path: Path) -> None:
    with lab.config.open("a") as config:
        config.write(f'\n[[shards.{shard}.volumes]]\nname = "{volume}"\nsize = "16 MiB"\n'
                     f'paths = {{ {node} = "{path}" }}\n')


def test_a_trials_folder_is_refused_though_all_its_names_fit(make_lab):
    trial, lab = make_lab(), make_lab()
    trial.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    trial.kill("all")
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    for node in "east-0", "west-0":
        lab.kill(node)
        folder = lab.dir / "data" / node
        folder.rename(lab.scratch / node)
        (trial.dir / "data" / node).rename(folder)
        superblock = (folder / "shards/mbx000/superblock").read_bytes()
        start_refused(lab, node, "with another authority")
        assert (folder / "shards/mbx000/superblock").read_bytes() == superblock

        (folder / "owner").unlink()  # As when only `shards` is the trial's disk.
        start_refused(lab, node, "shards is the folder of another group")

        # As after the authority is replaced.
        shutil.rmtree(folder)
        (lab.scratch / node).rename(folder)
        (folder / "owner").unlink()
        (folder / "shards/.owner").unlink()
        lab.start(node)
    lab.wait_until_replicated()


def strip_stamps(folder: Path) -> None:
    """As 0.1.0 left it."""
    for name in "owner", "shards/.owner", "config":
        (folder / name).unlink(missing_ok=True)


def assert_replicates(lab: Lab) -> None:
    for index in range(3):
        lab.connect("east", f"db00{index}.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()


@pytest.mark.parametrize("node, is_promoted, is_link_down, reason", [
    ("west-0", True, False, "of a promotion of site west"),
    ("east-0", True, False, "of a promotion of site west"),
    ("west-0", False, False, "may be another group's folder"),
    ("west-0", False, True, "may be another group's folder"),
    ("east-0", False, False, "by writes that it lacks")])
def test_a_trials_folder_with_no_stamp_is_not_taken(make_lab, node, is_promoted, is_link_down,
                                                    reason):
    trial, lab = make_lab(), make_lab()
    trial.up(hosts=3, databases=3, volume_size="4MiB")
    assert_replicates(trial)
    trial.wait_until_on_every_copy()
    if is_promoted:
        trial.promote()
        wait_until(lambda: trial.status("east")["state"] == "fenced", "the trial's fence")
    trial.stop(node)
    trial.kill("all")
    lab.up(hosts=3, databases=3, volume_size="4MiB")
    folder = lab.dir / "data" / node
    assert_replicates(lab)
    lab.kill(node)
    if is_link_down:
        lab.link("down")
    folder.rename(lab.scratch / "own")
    (trial.dir / "data" / node).rename(folder)
    strip_stamps(folder)
    superblock = (folder / "shards/mbx000/superblock").read_bytes()
    lab.start(node, check=False)
    wait_until(lambda: reason in lab.log(node), reason, timeout=30)
    lab.kill(node)
    assert (folder / "shards/mbx000/superblock").read_bytes() == superblock
    assert not (folder / "owner").exists()

    lab.link("up")
    shutil.rmtree(folder)
    (lab.scratch / "own").rename(folder)
    strip_stamps(folder)
    lab.start(node)
    wait_until((folder / "owner").exists, "its own folder to be stamped")
    wait_until(lambda: lab.status("east")["serving"], "the source to serve")
    assert_replicates(lab)


@pytest.mark.parametrize("is_etcd_down", [False, True])
def test_a_trials_folder_with_no_stamp_is_not_taken_while_the_nodes_are_silent(make_lab,
                                                                               is_etcd_down):
    trial, lab = make_lab(), make_lab()
    trial.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    first_cut = trial.status("west")["committed_cut"]
    last_cut = first_cut + 8  # A copy stores a commit 200 ms later, and the folder must hold one.
    wait_until(lambda: trial.status("west")["committed_cut"] >= last_cut, "a stored commit")
    trial.stop("west-0")
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    trial.kill("all")
    wait_until(lambda: lab.status("west")["committed_cut"] > last_cut + 50, "later cuts")
    lab.kill("east", "west" if is_etcd_down else "west-0")
    folder = lab.dir / "data/west-0"
    folder.rename(lab.scratch / "own")
    (trial.dir / "data/west-0").rename(folder)
    strip_stamps(folder)
    lab.start("west-0", check=False)
    wait_until(lambda: "another group's" in lab.log("west-0") or (folder / "owner").exists(),
               "its verdict")
    assert not (folder / "owner").exists()

    lab.kill("west-0")
    shutil.rmtree(folder)
    (lab.scratch / "own").rename(folder)
    strip_stamps(folder)
    lab.start("west")
    lab.wait_for_status("west", promotable=True)


def test_one_shard_of_a_trial_is_not_taken_in_any_role(make_lab: Callable[[], Lab]) -> None:
    trial, lab = make_lab(), make_lab()
    trial.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    trial.connect("east", "db000.log").pwrite(b"trial", 0)
    trial.wait_until_replicated()
    trial.stop("all")
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()
    for node, is_deposed in ("west-0", False), ("east-0", False), ("east-0", True):
        lab.kill(node)
        if is_deposed:
            lab.promote()
        shard = lab.dir / "data" / node / "shards/mbx000"
        theirs = trial.dir / "data" / node / "shards/mbx000"
        own = shard.rename(lab.scratch / "own")
        theirs.rename(shard)
        superblock = (shard / "superblock").read_bytes()
        logged = len(lab.log(node))
        lab.start(node, check=False)
        wait_until(lambda: "folder of another group" in lab.log(node)[logged:], "a refusal")
        wait_until(lambda: lab.members()[node]["state"] != "running", f"{node} to end")

        # As 0.2.0 left it, and as a trial under the same authority would.
        stamp = (shard / "owner").rename(lab.scratch / "stamp")
        other = "east-0" if node == "west-0" else "west-0"
        for has_stamp in False, True:
            if has_stamp:
                shutil.copy(lab.dir / "data" / other / "shards/mbx000/owner", shard)
            logged = len(lab.log(node))
            lab.start(node, check=False)
            wait_until(lambda: "mbx000 has no sound stamp" in lab.log(node)[logged:], "it to wait")
            lab.kill(node)
        assert (shard / "superblock").read_bytes() == superblock
        stamp.rename(shard / "owner")
        shard.rename(theirs)
        own.rename(shard)
        if not is_deposed:
            (shard / "owner").unlink()  # The group knows its own.
            lab.start(node)
            lab.wait_until_replicated()
            assert (shard / "owner").exists()
    assert lab.connect("west", "db000.log").pread(4, 0) == b"mail"


def test_the_good_copy_outlasts_a_trials_shard_that_was_trusted(
        make_lab: Callable[[], Lab]) -> None:
    lab, trial = make_lab(), make_lab()
    trial.up(hosts=1, volume_size="4MiB")
    trial.connect("east", "db000.log").pwrite(os.urandom(4096), 0)
    lab.up(hosts=1, volume_size="4MiB")
    lab.connect("east", "db000.log").pwrite(mail := os.urandom(4096), 0)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.kill("east")
    last_cut = lab.status("west")["committed_cut"]
    lab.stop("west-0")
    wait_until(lambda: trial.status("west")["committed_cut"] > last_cut + 50, "more cuts")
    trial.stop("west-0")
    trial.kill("all")
    shard = lab.dir / "data/west-0/shards/mbx000"
    shutil.rmtree(shard)
    (trial.dir / "data/west-0/shards/mbx000").rename(shard)
    (shard / "owner").unlink(missing_ok=True)
    (lab.dir / "data/west-0/trust-this-folder").touch()
    lab.start("west-0")
    wait_until(lambda: (lab.status("west")["committed_cut"] or 0) > last_cut + 20,
               "the trial's cut")
    lab.promote()
    good = lab.volume_file("west-1", "mbx000", "db000.log")
    wait_until(lambda: not good.read_bytes().startswith(mail), "the good copy to be overwritten")
    assert any(mail in kept.read_bytes() for kept in good.parents[1].glob("salvage/*/db000.log*"))


def test_a_trial_under_the_same_authority_is_not_taken(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    lab.wait_until_replicated()
    lab.promote()
    lab.kill("all")
    folder = lab.dir / "data/west-0"
    trials = folder.rename(lab.scratch / "trial")
    folder.mkdir(mode=0o700)
    lab.wipe("all")
    lab.start("all")
    lab.wait()
    lab.kill("west-0")
    own = folder.rename(lab.scratch / "own")
    trials.rename(folder)
    lab.start("west-0", check=False)
    wait_until(lambda: "may be another group's" in lab.log("west-0"), "it to wait", 30)
    lab.kill("west-0")
    shutil.rmtree(folder)
    own.rename(folder)
    lab.start("west-0")
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()


@pytest.mark.parametrize("etcd", ["empty", "silent"])
def test_a_trials_folder_is_not_taken_while_etcd_cannot_tell(lab: Lab, etcd: str) -> None:
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    lab.wait_until_replicated()
    lab.kill("all")
    folder = lab.dir / "data/west-0"
    trials = folder.rename(lab.scratch / "trial")
    folder.mkdir(mode=0o700)
    lab.wipe("all")
    lab.start("all")
    lab.wait()
    lab.wait_until_replicated()
    lab.kill("all")
    own = folder.rename(lab.scratch / "own")
    trials.rename(folder)
    lab.wipe("west-etcd")
    if etcd == "empty":
        lab.start("west-etcd")
    lab.start("west-0", check=False)
    wait_until(lambda: "may be another group's" in lab.log("west-0"), "it to wait", 30)
    assert lab.promote(check=False, without_etcd=etcd == "silent").returncode != 0

    lab.kill("west-0")
    shutil.rmtree(folder)
    own.rename(folder)
    (folder / "trust-this-folder").touch()
    lab.start("west")
    lab.wait_for_status("west", promotable=True)


@pytest.mark.parametrize("node, site", [("west-0", "west"), ("east-0", "east")])
def test_a_promoted_trials_folder_is_not_taken_beside_an_empty_etcd(lab: Lab, node: str,
                                                                    site: str) -> None:
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    lab.wait_until_replicated()
    lab.promote()
    lab.wait_for_status("east", state="fenced")
    lab.stop(node)
    lab.kill("all")
    lab.wipe(f"{site}-etcd")  # All that is left of the trial is this node's folder.
    folder = lab.dir / "data" / node
    for is_from_before_stamps in False, True:
        lab.kill(node)
        if is_from_before_stamps:
            (folder / "shards/mbx000/owner").unlink()
        logged = len(lab.log(node))
        lab.start(site, check=False)
        wait_until(lambda: "nobody who answers knows its promotion" in lab.log(node)[logged:],
                   "it to wait")
    (folder / "trust-this-folder").touch()
    lab.wait_for_status(site, epoch=2)


def test_the_operator_vouches_for_a_folder_that_nobody_knows(lab):
    lab.up(hosts=1, volume_size="4MiB")
    lab.kill("west-0")
    lab.link("down")
    folder = lab.dir / "data/west-0"
    strip_stamps(folder)
    (folder / "trust-this-folder").touch()
    lab.start("west-0")
    wait_until(lambda: not (folder / "trust-this-folder").exists(), "its word to be taken")
    assert (folder / "owner").exists()


def test_a_damaged_stamp_is_written_anew(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    lab.wait_until_replicated()
    for node, name in ("east-0", "shards/.owner"), ("west-0", "shards/.owner"), ("east-0", "owner"):
        path = lab.dir / "data" / node / name
        sound = path.read_bytes()
        first_form = sound[:sound.rindex(b"sum ")]
        digit = b"1" if first_form.endswith(b"0\n") else b"0"
        for content in (bytes(len(sound)), sound.replace(b"-0", b"-1"), sound[:9], first_form,
                        first_form[:-2] + digit + b"\n"):
            lab.kill(node)
            path.write_bytes(content)
            lab.start(node)
            wait_until(lambda: path.read_bytes() == sound, "a sound stamp")
    lab.wait_until_replicated()


def test_another_nodes_folder_is_refused(lab):
    lab.up(hosts=1, volume_size="16MiB")
    lab.kill("west")
    shutil.rmtree(lab.dir / "data/west-1")
    (lab.dir / "data/west-0").rename(lab.dir / "data/west-1")
    start_refused(lab, "west-1", 'is the folder of "node west-0')


def test_a_node_whose_folder_is_covered_ends_and_leaves_the_new_one_alone(lab):
    lab.up(hosts=1, volume_size="16MiB")
    folder, real = lab.dir / "data/west-0", lab.scratch / "real"
    volume = real / "shards/mbx000/volumes/db000.log"
    volume.parent.mkdir(parents=True)
    volume.write_bytes(b"the real image")
    before = sorted(real.rglob("*"))
    lab.pause("west-0")
    folder.rename(lab.scratch / "covered")
    real.rename(folder)
    lab.resume("west-0")
    wait_until_refused(lab, "west-0", "no longer the folder")
    folder.rename(real)
    assert sorted(real.rglob("*")) == before and volume.read_bytes() == b"the real image"


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_clone_does_not_start_beside_its_original(lab, is_paused):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    folder, copy = lab.dir / "data/east-0", lab.scratch / "clone"
    member = lab.members()["east-0"]
    lab.pause("east-0")
    run("cp", "-a", "--sparse=always", folder, copy)
    if not is_paused:
        lab.resume("east-0")
    config = lab.dir / "clone.toml"
    config.write_text(lab.config.read_text().replace(str(folder), str(copy)).replace(
        f"{member['address']}:{member['port']}", f"{member['address']}:7500"))
    clone = lab.spawn("clone", "nsenter", "-t", member["pid"], "-n", BIN / "tidemark", "node",
                      "--config", config, "--name", "east-0")
    assert clone.wait(30) != 0 and "still runs at" in lab.log("clone")
    if is_paused:
        lab.resume("east-0")
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()


def test_loop_devices_may_share_a_file_but_none_of_its_bytes(lab: Lab) -> None:
    lab.up(volume_size="16MiB")
    file = lab.scratch / "mail.raw"
    file.write_bytes(bytes(2 * SIZE))
    loops = []

    def attach(offset: int) -> Path:
        loops.append(run("losetup", "--find", "--show", file, offset=str(offset),
                         sizelimit=SIZE).stdout.strip())
        return Path(loops[-1])
    try:
        adopt(lab, "mbx000", "mail", "east-0", attach(0))
        adopt(lab, "mbx000", "index", "east-0", attach(SIZE))
        lab.tidemark("reload", site="east")
        accepted, across = lab.config.read_text(), attach(SIZE // 2)
        for shard, node, text in [("mbx000", "east-0", f"would share {file}"),
                                  ("mbx001", "east-1", "is in use by /dev/loop")]:
            lab.config.write_text(accepted)
            adopt(lab, shard, "archive", node, across)
            done = lab.tidemark("reload", site="east", yes=True, check=False)
            assert text in done.stderr and "nothing was changed" in done.stderr, done
    finally:
        run("losetup", "--detach", *loops)


def test_no_file_is_given_to_two_volumes(lab):
    lab.up(volume_size="16MiB")
    file = lab.scratch / "mail.raw"
    file.write_bytes(bytes(SIZE))
    adopt(lab, "mbx000", "mail", "east-0", file)
    lab.tidemark("reload", site="east")
    accepted = lab.config.read_text()

    (lab.scratch / "soft").symlink_to(file)
    os.link(file, lab.scratch / "hard")
    for shard, node, path, text in [
            ("mbx000", "east-0", lab.scratch / "soft", "would share"),
            ("mbx000", "east-0", lab.scratch / "hard", "would share"),
            ("mbx001", "east-1", lab.scratch / "soft", "in use by another node"),
            ("mbx001", "west-0", lab.volume_file("west-0", "mbx000", "db000.log"),
             "lies in a shard's folder"),
            ("mbx001", "east-1", lab.volume_file("east-0", "mbx000", "db000.log"),
             "lies in a shard's folder")]:
        lab.config.write_text(accepted)
        adopt(lab, shard, "archive", node, path)
        done = lab.tidemark("reload", site="east", yes=True, check=False)
        assert done.returncode != 0 and text in done.stderr, done
