"""What a rejoin carries back to the promoted site."""

import nbd

from harness import Lab, wait_until
from test_two_images import await_newest_image


def grown_volume(lab: Lab) -> nbd.NBD:
    try:
        volume = lab.connect("east", "db001.data")
    except nbd.Error as error:
        raise AssertionError(error) from error
    assert volume.get_size() == 8 << 20
    return volume


def test_a_database_that_has_grown_is_carried_back_whole(lab: Lab) -> None:
    lab.up(volume_size="4MiB", set="replication.mirrors=off")
    lab.kill("east-1")
    await_newest_image(lab)
    entry = 'name = "db001.data"\nsize = '
    lab.config.write_text(lab.config.read_text().replace(f'{entry}"4MiB"', f'{entry}"8MiB"'))
    lab.tidemark("reload", site="east")
    lab.isolate_source()
    lab.start("east-1")
    wait_until(lambda: grown_volume(lab), "the growth").pwrite(b"mail", 6 << 20)
    lab.kill("east")
    lab.promote(image="newest")
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")

    refused = lab.tidemark("rejoin", site="east", yes=True, no_wait=True, check=False)
    assert refused.returncode == 1 and "tidemark reload" in refused.stderr
    lab.tidemark("reload", site="west")
    lab.tidemark("rejoin", site="east", yes=True, no_wait=True)
    lab.tidemark("attach", site="west", yes=True)
    assert lab.connect("west", "db001.data").pread(4, 6 << 20) == b"mail"
