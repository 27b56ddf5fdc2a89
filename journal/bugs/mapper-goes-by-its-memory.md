# The mapper went by its own memory (N39)

**Found by** the tester of clients, on 5491986c.

| How it showed | Cause | Fix |
|---|---|---|
| A mapper that started while an engine stopped left the database on a dead mount. | It knew only its own `systemctl stop`, and its start replaced the mounts' stop job. | It asks systemd for its stop jobs, and takes no answer for a stop. It reads the exit code of its own, and starts with `--job-mode=fail`. |
| After a change of the node's address, the devices hung. | It read the file once. | While it cannot follow the node, it reads the file each second. |
| With one target masked, it started databases that the operator had stopped. | One `systemctl start` served all targets, and was repeated if any failed. | Each start is settled alone. |

**Cost.** One call of `systemctl` for each target that starts or stops, one after another, and up to five a second while a database waits for a device or a start.

**Tests.** `Mapping.ATargetThatCannotStartHasNoOtherStartedTwice`, and steps of `test_mail_follows_a_move_and_the_loss_of_a_host`.
