# U1: a crash during a growth hung every device of the host

**How it showed.** On Linux 6.12, a node was killed while a busy volume grew. No device of the host worked again, and the mapper outlived SIGKILL.

**Cause.** There `nbd_set_size` freezes the queue and waits for its requests, which wait for a new socket. It holds the
device's `config_lock` and the global lock of generic netlink, and a reconnection needs both. A write to `queue/io_timeout`
freezes the queue too, so mapping a device could block the mapper in the same way.

| Option | Verdict, from `drivers/block/nbd.c` of 6.12.124 |
|---|---|
| Resize on another thread | The locks are the kernel's. |
| Resize only when no request is under way | One can come between the look and the freeze, and a saturated device would never grow. |
| Relay the requests through the mapper meanwhile | Loses none when the node dies, but hangs for good when the mapper does. |
| A huge nbd device under `dm-linear` | Needs no resize of nbd, but changes every device for one rare event. |
| Give requests a time limit for that moment | Chosen, with the second as a preference. Only the timers can end the freeze. |

**Fix.** `devices/growth`. The limit is 15 s for a request and 15 s for a connection. It is set first, and the node is then asked whether
the connection still stands, since a request that already waits for one has no limit. A request keeps the timer that it began with,
so a busy device is first drained of those with 1 s, by a write to sysfs, and grows only if that took under half the limit.
If the limit may have struck, the device is replaced and its database restarts. Whatever opens a device or writes to sysfs is a child process.

**On Linux 6.1** that write drains nothing. CI found it in one run of the test below: a request that still had the timer of 1 s met the limit, so the kernel ended the connection.
It was resent, with no error. The mapper now also counts requests until twice as many have ended as were under way.

**What is left.** A crash within the freeze, which lasts as long as the requests under way, gives that device errors
instead of a pause. No answered write is lost. `test_a_device_waits_through_a_crash_as_it_grows` shows it (K44), and is expected to fail.
No way is known to keep requests from a device while it is resized: `fsfreeze` lets reads pass, and a write to sysfs ends its own freeze.

**Test.** `test_a_busy_device_grows_and_a_crash_meanwhile_hangs_none`.
