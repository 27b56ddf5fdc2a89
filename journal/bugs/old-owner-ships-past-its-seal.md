# N212: a cut-off owner ships past its seal to the other standby copy

**How it showed.** On cfa9821b, seed 9200016 `--with moves` says "cut 158 of s0 is wrong on west-1". It was one of 1,200 fresh seeds, and replays in a second. `TIDEMARK_SIM_SHIPPING=s0` gives the trace.

| At, s | What the trace shows |
|---|---|
| 1.84 | east-0 is cut off from its site and its etcd, but reaches the standby. |
| 2.94 | east-1 seals the shard at 345,888, and stands in at west-0. |
| 4.74 | east-0 ships to west-1, up to 1,011,600. |
| 6.97 | The shard is handed to east-1, which ships to west-0 from the seal. |
| 8.50 | west-1's image of a committed cut differs from every content that the shard has had. |

**Cause,** inferred from that trace. A copy that holds more than the seal forbids a handover, but only the copy that the stand-in calls is asked. And west-1 was then brought level by its position,
without the old owner's records being undone. Why east-0 could ship past its seal at all was not traced, nor whether earlier commits do the same.

**Not fixed.** A promotion that chose west-1 would serve that image. `verify` should show the difference, which was not tried.

**To try.** A partner must check a copy's incarnation, and not only its place, before it sends only what follows. And a copy can refuse an owner while a stand-in feeds its partner.
