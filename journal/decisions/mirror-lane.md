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
