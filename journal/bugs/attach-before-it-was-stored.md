# An attached volume took writes before the attach was stored

**Found by** reading, while fixing [the carry-back over a rollback](carry-back-over-a-rollback.md), and then shown in the simulator.

**Cause.** `ServedVolumes::attach` changed the layout in memory, which is what `open` reads, and then stored it. A client that came in between could have
writes answered from the journal. After a power cut the volume was withheld again and passed as never written, so a carry-back would have replaced them.

**Fix.** The volume is refused, and shown as withheld, until the state is durable.

**Test.** `WithheldDatabase.IsServedOnlyOnceItsAttachIsStored`.

**Cost.** None: the command already waited for that.
