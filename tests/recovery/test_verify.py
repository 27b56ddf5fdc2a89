"""Comparing the sites by checksums while writes go on, and repairing the standby."""

import os
import signal

from drills import wait_for_load, write_and_replicate
from harness import BIN, wait_until

SPOT = (100 << 20) + 777
DIFFERENCE = f"db000.data differs at {SPOT - SPOT % 512}+512: "


def flip(lab, node):
    """In a file that is then vouched for, so that no checksum decides. Gives the shard's folder."""
    path = lab.volume_file(node, "mbx000", "db000.data")
    lab.stop(node)
    with open(path, "r+b") as volume:
        volume.seek(SPOT)
        byte = volume.read(1)[0]
        volume.seek(SPOT)
        volume.write(bytes([byte ^ 4]))
    (path.parents[1] / "trust-volume-db000.data").touch()
    lab.start(node)
    lab.wait_until_replicated()
    return path.parents[1]


def verify(lab, **options):
    return lab.tidemark("verify", site="west", check=False, **options)


def test_a_busy_group_raises_no_false_alarm(lab):
    lab.up(hosts=4, volume_size="16MiB")
    load = lab.start_load(rate=2000, duration="60s", zeroing=0.05)
    wait_for_load(lab)
    for _ in range(3):
        done = verify(lab, rate="10MB/s")
        assert done.returncode == 0 and "The sites are equal" in done.stdout, done
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0
    lab.wait_until_replicated()
    lab.promote()
    lab.check(expect_all=True)


def test_one_flipped_bit_at_the_standby_is_found_and_repaired_only_with_yes(lab):
    lab.up()
    folder = flip(lab, "west-0")
    refused = verify(lab, repair=True)
    assert refused.returncode == 2 and "add --yes" in refused.stdout
    assert DIFFERENCE + "the standby is in doubt: west-0\n" in refused.stdout
    repaired = verify(lab, repair=True, yes=True)
    assert repaired.returncode == 0 and "512 B were repaired" in repaired.stdout
    assert [file.read_bytes()[SPOT % 512] for file in folder.glob("disputed/*")] == [4]
    lab.wait_for_status("west", disputed_files=1)
    assert verify(lab).returncode == 0


def test_a_source_in_doubt_is_not_copied_unless_it_is_trusted(lab):
    lab.up()
    flip(lab, "east-0")
    found = verify(lab, repair=True, yes=True)
    assert found.returncode == 2 and DIFFERENCE + "the source is in doubt" in found.stdout
    assert verify(lab, repair=True, yes=True, trust_source=True).returncode == 0
    assert verify(lab).returncode == 0


def test_one_copy_cannot_tell_which_side_is_wrong(lab):
    lab.up(standby_nodes=1)
    folder = flip(lab, "east-0")
    assert "no checksum decides" in str(lab.wait_for_status("east", disputed_files=2)["problems"])
    assert [file.read_bytes()[SPOT % 4096] for file in sorted(folder.glob("disputed/*"))] == [4, 0]
    for _ in range(2):
        assert DIFFERENCE + "either side may be wrong" in verify(lab, repair=True, yes=True).stdout
    assert verify(lab, volume="db000.log").returncode == 0


def test_an_interrupted_verify_runs_again_and_silence_is_not_equality(lab):
    lab.up()
    write_and_replicate(lab, b"x" * (16 << 20))
    slow = lab.spawn("verify", BIN / "tidemark", "verify", "--config", lab.config, "--site", "west",
                     "--rate", "100kB/s")
    wait_until(lambda: "% compared, 4" in lab.log("verify"), "progress", 60)
    slow.kill()
    assert verify(lab).returncode == 0
    lab.kill("east-0")
    partial = verify(lab)
    assert partial.returncode == 1 and "Not compared: mbx000" in partial.stdout
    assert "equal" not in partial.stdout


def test_a_volume_whose_first_copy_is_incomplete_raises_no_alarm(lab):
    lab.up(bandwidth="2MB/s")
    with open(lab.dir / "new.raw", "wb") as content:
        content.write(os.urandom(64 << 20))
    lab.config.write_text(lab.config.read_text() + '\n[[shards.mbx000.volumes]]\nname = "new"\n'
                          'paths = { east-0 = "new.raw" }\nsize = "64 MiB"\n')
    lab.tidemark("reload", site="east")
    # The run over all volumes waits for a cut, which may take as long as the copy.
    for done in verify(lab, volume="new"), verify(lab):
        assert done.returncode == 1 and "differs" not in done.stdout, done
        assert "Not compared: new: it is not protected yet" in done.stdout


def test_a_promoted_site_is_compared_with_its_second_copies(lab):
    lab.up(hosts=1, volume_size="16MiB")
    lab.kill("east")
    lab.promote()
    done = verify(lab)
    assert "Compared " in done.stdout and "differs" not in done.stdout, done
    assert done.returncode == 1 and "The sites are equal" not in done.stdout, done
