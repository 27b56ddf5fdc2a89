"""What tests need of the machine. A test has the mark itself, or its name begins as one here."""

NEEDS = {
    # They assert a time or that no node is sick, or their load keeps several cores busy.
    "own_cores": (
        "tests/config/test_members.py::test_a_detached_host_joins_again_under_load",
        "tests/disks/test_disks.py::test_full_disk_is_reported",
        "tests/disks/test_mending.py::test_the_audit",
        "tests/failover/test_return_trip.py::test_the_benchmark",
        "tests/hosts/test_move.py",
        "tests/hosts/test_racks.py::test_a_source_rack",
        "tests/hosts/test_racks.py::test_a_standby_that_loses",
        "tests/hosts/test_sick_source.py",
        "tests/hosts/test_takeover.py",
        "tests/known_bugs/test_open_starts.py",
        "tests/known_bugs/test_stalls.py",
        "tests/operate/test_package.py::test_installed_programs_run_the_demo",
        "tests/operate/test_watch.py::test_logs_warn_of_an_outage",
        "tests/project/test_lab.py::test_demo",
        "tests/project/test_lab.py::test_link_delays",
        "tests/recovery/test_verify.py::test_a_busy_group",
        "tests/replication/test_audit.py",
        "tests/replication/test_backlog.py::test_benchmark",
        "tests/replication/test_bad_networks.py",
        "tests/replication/test_bad_paths.py",
        "tests/replication/test_bench.py",
        "tests/replication/test_chaos.py",
        "tests/replication/test_clocks.py",
        "tests/replication/test_write_costs.py",
        "tests/upgrade/test_released.py::test_a_group_that_restarts_together",
    ),
    "real_disk": (
        "tests/project/test_lab.py::test_power_cut",
        "tests/replication/test_bench.py",
        "tests/replication/test_durability.py",
    ),
}
