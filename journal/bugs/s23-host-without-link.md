# S23: a host that loses only its route to the other site stalls the whole image (open)

**Found by** the check of the promises, in 2 of 2 runs. The lag is true, and the newest image goes on.

**Cause.** Only a shard's own node ships it while that node answers writes. Its neighbours hold the records, and nobody sends them.

**Why it is open.** Stepping aside would stop the host's writes for a fault of the link, which P4 forbids. A fix must relay the
stream through a neighbour, and the standby must then take a layout from a node that does not own the shard. That was not begun.

**Test.** `AHostWithNoRouteToTheStandbyHoldsNobodyBack` is expected to fail.
