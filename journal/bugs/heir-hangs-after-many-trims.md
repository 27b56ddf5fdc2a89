# N157: an heir that was still applying trims never served

**How it showed.** Two volumes of 2 TiB were trimmed in steps of 32 MiB, and their host was killed. The heir finished the trims, and then sat idle until it was restarted.
A `move` paused the database for 16 s and failed, and a `restore` could hang likewise.

**Cause.** There were two. An heir and a rebuilt store waited until the store was at rest, which needs staging to be gone. That changes last, after a checkpoint, and the store's
events did not cover it: staged zeroes take no space, so no figure moved. And they waited for the trims at all.

| Option | The heir of 4 TiB of trims |
|---|---|
| An event when the store comes to rest | Still down after 45 s, in two runs of two on a busy machine. Each trim costs a sync. |
| That, and grafting while staging drains | Chosen. Down for 5 s in two runs of two, as long as with few trims. |

**Fix.** `Store::may_be_grafted` holds once the journal is empty and the durable superblock names only layers that drain. Those have no place in the journal, so they go on draining
under the new owner, as after a promotion. A store that replays warily over adopted files still waits, since its next opening would not be wary.
Both states are now among those that bring an event.

**Tests.** `LargeTrim.EndsWithNewsThatTheStoreIsAtRest` failed before. It first passed by accident, on the event of a late sync mark. `LargeTrim.HoldsUpNoGraftAndGoesOnAfterIt` has the second half.

**Left.** A source answers trims far faster than any copy applies them.
