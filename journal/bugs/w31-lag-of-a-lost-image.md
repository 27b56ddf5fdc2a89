# W31: the source gave a small lag after the standby had lost a shard

**How it showed.** The manual stated it as a limit. On real processes, both copies were wiped and started. The source went on giving the
age of the last commit until a copy took its stream, 1.2 to 1.5 s later, and for good while the copies could not open.

**Cause.** Only an ack could withdraw the last ack, and a copy that refuses sends none.

**Fix.** A refusal says whether the copy can vouch for its image. Once one cannot, and the other has been tried, the lag is unknown.
A `status` that asks both sites also drops the source's lag if the standby has no image.

**Not mended.** A source that hears nothing cannot tell a lost disk from a cut link or a stopped node. The only answer that is always
right is "unknown" in every outage, which would take away the figure when it is most wanted. We also weighed "unknown" whenever
both nodes refuse the connection; a power cut would still pass, and the alert for a high lag would no longer fire for a dead standby.
`test_the_lag_is_unknown_once_the_standby_has_lost_a_shard_unheard` is expected to fail.

**Tests.** `SourceStatus.HasNoLag…`, two. Each failed with its half of the fix taken out.

**Cost.** One flag in a refusal, which older nodes leave out. The source's lag is unknown for a moment when both copies restart.
