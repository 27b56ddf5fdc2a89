# The NBD server

## Writes left in a dead socket

When the backend stalls, the server stops reading, and requests stay in the socket. The client gives
up, closes, resends elsewhere and writes newer data. When the stall ends, the old socket still
yields its old write.

| Option | Verdict |
|---|---|
| Check the old connections when a new one opens | Not built: a client with several connections resends on one that is already open. |
| Close the old connections when a new one opens | Not built: it breaks multi-conn, and `nbdinfo` would cut off an engine. |
| Poll for a hang-up before every write | Not built: a system call for each write. |
| Poll before a write only if another connection used the export since the last poll | Chosen. A lone connection never polls, and siblings poll once a turn. |

With the poll removed, the session test and the socket test for this case both fail.

Over TCP the first guess was that a close hides only behind data that the server has left unread, so
only a connection that had been held back lost to a newer one. That was wrong: half a write, delayed
in the network, landed over a newer FUA write in both sites. Nothing that the server can see tells
such a connection from a live sibling.

| Option | Verdict |
|---|---|
| Any request on a newer connection ends the older | Not built: a backup or `nbdinfo` would cut off an engine. |
| A write on a newer connection ends the older ones' writes | Built first. It breaks clients that write apart on several connections, as the audit does. |
| Drop a late write only where a newer connection has written | Not built: it still changes blocks that a recovering engine has read. |
| Drop it where a newer writer has written or read | Chosen. Anywhere else, the client cannot tell it from a write that landed before the reconnection. |

## Large reads

The first comparison with nbdkit was worst for large reads: 835 against 1,124 a second at 1 MiB, and
8,428 against 18,492 for 256 KiB over four connections. The first guess was that malloc returned
the buffers to the kernel. The second was that the session read up to 8 MiB ahead of the socket,
out of the cache. Two one-second runs each, on a busy machine, in reads a second:

| Variant | 1 MiB, 1 × 8 | 256 KiB, 4 × 8 | 32 KiB, 1 × 16 |
|---|---|---|---|
| As first written | 2,941; 2,235 | 13,238; 15,307 | 44,876; 61,926 |
| Higher malloc trim and mmap thresholds | 2,259; 2,192 | 18,386; 13,361 | 45,917; 62,258 |
| No new read while 256 KiB waits to be sent (chosen) | 2,840; 3,315 | 13,513; 13,231 | 49,223; 69,211 |
| Both | 3,651; 4,164 | 14,257; 12,521 | 58,802; 72,871 |
| nbdkit | 2,331; 2,323 | 27,077; 18,695 | 35,711; 32,803 |

The noise is as large as most differences: the unchanged server gave 835 in one run and 2,941 in
another. Malloc's settings alone did nothing clear. With the new rule they seem to help, but they
apply to the whole process and so are not set here. Nothing closed the gap over four connections,
where this server has one thread.

## Waiting for input

Asio's `async_read_some` tries a read first, which after a short read only returns `EAGAIN`. The
server uses `async_wait` and its own `recv` into one buffer shared by all connections. That costs
one `epoll_ctl` a turn, and an idle connection holds no buffer.
