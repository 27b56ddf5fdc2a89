# W31: the source gave a small lag after the standby had lost a shard

**How it showed.** The manual stated it as a limit. On real processes, both copies were wiped and started. The source went on giving the
age of the last commit until a copy took its stream, 1.2 to 1.5 s later, and for good while the copies could not open.

**Cause.** Only an ack could withdraw the last ack, and a copy that refuses sends none.

**Fix.** A refusal says whether the copy can vouch for its image. Once one cannot, and the other has been tried, the lag is unknown.
A `status` that asks both sites also drops the source's lag if the standby has no image.

A source that hears nothing cannot tell a lost disk from a cut link or a stopped node. So while some shard has no channel, and the command does not
reach the standby either, the lag is unknown. The old figure is given beside it, as `unconfirmed_lag_seconds`, and `--check` still turns critical by it.

**Not chosen.** "Unknown" only when both nodes refuse the connection: a power cut would pass.

A tester also saw the newest image's lag understated in a scrape that reused an earlier look. Every lag now ages (`Watching.TheNewestImageAgesToo`).

**Left.** Any answer is as old as the last news. A channel to a dead machine counts until its silence limit.

**Tests.** `SourceStatus.HasNoLag…`, three, and `test_each_site_reports_a_growing_lag_while_the_other_is_unreachable`.

**Cost.** One flag in a refusal, which older nodes leave out. In 0.1.0 the source's `lag_seconds` grew in an outage; now it is null there, and so it is with
`--local` while a host is away. Two tests that read it now read the new field, with the same bounds.
