# E3: idle callers take memory, and a shortage of descriptors stops a copy

**Found by** the review of the guards, on 0.1.0. It has no case.

**How it showed.** Connections that sent nothing grew a node from 23 to 502 MiB. Under a low limit on open files,
both copies then stopped for good.

**Cause.** Each caller got its TLS state and buffers before its first byte. The store took `EMFILE` for a broken disk.

**Fix.** TLS starts once the socket is readable. The store tries again after `EMFILE` and `ENFILE`, as after `ENOSPC`
(`env::is_shortage`).

**Test.** `test_callers_that_send_nothing_take_little_memory` saw 47 KiB a caller without the fix, and demands under 16.
`src/storage/store/tests/read_errors_test.cc` and the simulator's disks give `EMFILE`.

**K34.** A caller that sent one byte still got its TLS state for 10 s, and 4,096 could at once. Now `os::Lobby` gives it to 512. Others wait, the
newest first, and take the place of one that has had 2 s. So in a flood a true caller waits up to 2 s. Closing the oldest at once was not chosen:
a new leader's crowd would push out its own members. Nor was waiting for a whole ClientHello, which needs no key either.
The test is `test_callers_that_send_one_byte_take_little_memory`.

**Dropped.** Bounding the waiting callers by a quarter of the limit on open files. Its test lowered a running node's limit,
which was not permitted, and the retry makes the bound needless.
