"""Open bugs of commands that go back or change roles. going_back.cc has the scenarios."""

from expected import check_scenario, promise, shows
from harness import Lab
from steps import small_lab


@shows("K49: a trim of a parted database that the standby cannot save holds up its promotion.")
def test_a_trim_of_a_parted_database_holds_no_promotion_up() -> None:
    check_scenario("ATrimOfAPartedDatabaseHoldsNoPromotionUp")


@shows("N83: with one copy, a promoted site cannot roll back until the rejoin.")
def test_a_promoted_site_with_one_copy_rolls_back() -> None:
    check_scenario("APromotedSiteWithOneCopyRollsBack")


@shows("K60: the room that a rollback has reserved is not set aside.")
def test_no_other_program_takes_the_room_of_a_rollback() -> None:
    check_scenario("NoOtherProgramTakesTheRoomOfARollback")


@shows("N78: shards that a command has stopped wait for an etcd that has failed since.")
def test_a_switchover_is_cancelled_though_the_sources_etcd_has_failed_since() -> None:
    check_scenario("ASwitchoverIsCancelledThoughTheSourcesEtcdHasFailedSince")


@shows("K41: `promote` chooses a copy whose device hangs while nothing is written to it.")
def test_no_shard_is_promoted_on_an_idle_device_that_hangs(lab: Lab) -> None:
    small_lab(lab, hosts=1, disks="ext4", disk_size="512MiB", no_start=True)
    # The lost source's disk stands in for a device of the standby node's.
    device = lab.dir / "data" / "east-0" / "box"
    device.write_bytes(bytes(1 << 20))
    with lab.config.open("a") as config:
        config.write('[[shards.mbx000.volumes]]\nname = "box"\nsize = "1MiB"\n'
                     f'paths = {{ west-0 = "{device}" }}\n')
    lab.start("all")
    lab.wait()
    lab.wait_until_on_every_copy()
    lab.kill("east")
    lab.slow("east-0", disk="hung")
    try:
        lab.promote(check=False)
        uri = lab.exports("west")["box"]
        with promise():
            assert "west-1" in uri
    finally:
        lab.slow("east-0")


@shows("N180: a promoted site cannot roll back while its second copy has a trusted volume.")
def test_a_promoted_site_rolls_back_beside_a_trusted_volume_of_its_second_copy() -> None:
    check_scenario("APromotedSiteRollsBackBesideATrustedVolumeOfItsSecondCopy")
