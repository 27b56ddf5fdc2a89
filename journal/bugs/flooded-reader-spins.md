# A connection spun when its socket ran dry inside a large message

**Showed:** found by reading, before any release. With a write of 30 MiB on a link of 5 MB/s, the standby used 0.57 of a core. With the link down it used a whole one, and said for 14 s that it was connected.

**Cause:** the job that reads a payload reported a dry socket, and the connection lent its stream again at once. Each loan counted as hearing the peer.

**Fix:** a dry socket ends the flood, so the loop waits for it.

**Test:** `BadCaller.OneThatFallsSilentInsideALargeMessageIsDropped`.
