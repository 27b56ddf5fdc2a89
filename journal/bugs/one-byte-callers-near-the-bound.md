# Callers that send one byte took nearly all the memory that is allowed

**Found by** CI: `test_callers_that_send_one_byte_take_little_memory` saw 16.3 KiB a caller, and demands under 16.

**Cause.** The usual figure was 13.5 to 15. Nearly all of it is the TLS state of the 512 callers that have a turn. By reading, each reserves about 120 KiB, and about 80 were resident.
That share varies, presumably since a buffer that is never written still counts where the allocator gives it pages that were used before. So nothing kept the figure under about 21.

**Fix.** 256 callers have a turn. Were all their memory resident, the figure would be 11. In 20 runs it was 7.0 to 8.1.
Giving OpenSSL its 64 KiB read buffer only after the handshake was not chosen: it cannot be exchanged while it holds bytes.

**Cost.** In a flood of callers that never finish, 256 and not 512 get a turn every 2 s. True callers give theirs up as soon as they have greeted.
