# N201: seventeen leaders in seven seconds

**How it showed.** On [sixty crowded machines](../measurements/where-the-time-goes.md), with no fault injected, two starved leaders resigned in turn. Then the lead changed 16 times, and nothing was committed for 13 s.

**Causes.**

- The second leader was still new, and a large site gives a new leader time to settle. So its key stood for 4 s after it had resigned.
- That is just how long a node waits before it asks a peer to lead instead. The wait did not begin anew with a new leader, so all sixty were due at once, and each pleaded against a leader that it had only just called.

**Fix.** Each leader gets the whole wait to answer. One that resigns while it is new frees the key.

**Not done.** Nothing prefers a machine that other tenants leave alone, unless its own loop has stalled.

**Tests.** `LargeSite.*`. With sixty nodes and 300 ms each way, a lost leader had 20 successors before the fix, and has one. It was not tried again on separate machines.
