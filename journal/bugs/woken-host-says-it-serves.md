# N175: a host that woke from a freeze said that it served

**Showed:** a host was frozen until its database had been handed over. A load balancer's check of `/serves/DATABASE` waited at its
port, and got 200 when it woke. The host answered no request, but the balancer sent clients to it.

**Cause:** a shard's status said that it took writes unless its guard had already found it cut off. The guard finds that at its next
tick, and the check came first. Only requests looked at the lease.

**Fix:** `holds_writes` is true whenever the shard has no lease. `/serves`, `status`, the metrics and the mapper all go by that field.
`/metrics` and the page may give their last view when a new one is slow, so they now check its serving shards as `/serves` does.

**Left:** a report waits for no round trip. A host that is frozen together with its clocks says that it serves until its first closed
channel or tick, and for at most 3 s. It answers no request meanwhile.

**Test:** `Lease.IsWhatAWokenHostsStatusGoesBy`.
