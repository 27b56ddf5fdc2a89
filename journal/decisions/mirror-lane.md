# The mirror lane

## The problem

A mirrored write woke the neighbour's loop, and went through protobuf, the channel's queues and 14 allocations there. Each exchange also set
and cleared a timer, and each read pinged both neighbours. After a sleep all that code is cold, so a turn costs by how much of it runs.

## Options

| Option | Outcome |
|---|---|
| A second connection for runs, beside the channel | Not built. It needs its own keep-alives and its own watch for lost large packets, and two ends that may close apart. |
| A new kind of network object, with its own fake | Not built. Every wrapper of the network would have had to learn it. |
| A *lane* on the tail's one channel: once both ends have opened it, a small class reads and writes the same TLS stream | Chosen. Silence, introductions and lost large packets stay the channel's. Any other channel, the simulator's too, carries frames as messages to the same function. |
| Join runs in the keeper's memory, to save allocations | Not built. A copy of a long tail goes on from where a run ended, which would then move. Runs keep their bounds, and share blocks of 256 KiB. |
| Let the thread answer pings too | No. A keeper whose loop hangs cannot be fenced, and would have looked sound. Pongs and acks have separate counts of ticks. |

## Why it is safe

- The thread's lock covers reading a frame, appending its run and sending the ack. A fence first stops the lane under that lock. So no ack follows it, and it saves all that was acknowledged.
- A read waits for an ack with its round. The round is in the head of a frame that left after the read came.
- What needs a disk stays on the loop: files, shedding, complaints. The thread asks for that, and enforces only the last bound on memory itself.

## Records of its own: built, and not taken

With the lane on TLS, OpenSSL was over a quarter of its thread's time. `experiments/record-layer/compare.cc` times the encryption of one exchange, in µs, on a busy EPYC machine:

| | Hot | After a sleep of 400 µs | |
|---|---|---|---|
| `SSL_write` and `SSL_read` | 6.6, 3.4 | 22, 27 | |
| OpenSSL's EVP, with exported keys | 1.9, 2.7 | 9, 14 | Built in full: `experiments/record-layer/own-records.patch` |
| nettle's GCM | 2.5, 2.8 | 5, 6 | One more library, and no better in the product |

In the product, at 2,500 writes/s on tmpfs and four cores of that machine, all nodes took 338, 339 and 344 µs a write with TLS. With EVP they took 319, 343 and 318, and with nettle 320, 362 and 342.
Other work disturbed the second round. With the lane's frames as messages on the loops they took 355, 344 and 354.

A second sitting gave 381, 357 and 348 with TLS, against 353, 326 and 372. Five pairs side by side on overloaded cores showed no gain at all.
So it saves perhaps 6% on a calm host, and was never timed on a quiet machine. That is too little proof for a record layer of our own, and the lane stays on TLS.

A second engineer read it for reused nonces, reflection, replay and the turn from TLS, and found nothing. All generations of keys come from one exporter secret. So unlike TLS's
key update, a renewal does not protect a connection's earlier records from whoever later reads the process's memory.

## What is left

By samples at 2,500 writes/s, with the trial's records, a write cost the lane's thread 44 µs: 16 to send the ack, 11 to sleep and wake, 3 to receive, 9 in OpenSSL and libc, and 3 in the product.
The source's sends by TCP took 25. The second mirror took 8, and 8 at the source. So most of an exchange is now the kernel's. Vouchers were not worth a change of format.
The source still allocates once for each frame, to read the journal's memory.

Lanes use CUBIC. That is reasoning: BBR paces a burst, and nearly stops for 200 ms in every 10 s. No difference showed on loopback.

A frame of 40 KiB or more is encrypted and sent by a job, as on any channel. At first the loop did that itself: at 25,000 writes/s it took 27 and 29 µs a write, against 24 and 27 before the lane.
