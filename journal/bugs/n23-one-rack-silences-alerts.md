# N23: losing the first rack silenced the site's alerts

**Who found it.** The tester in the field.

**How it showed.** With east-0 and east-1 dead, `DatabasesDown` did not fire on a real Prometheus.

**Cause.** The two nodes that give `tidemark_site_` metrics were the site's first two, whatever their racks.

**Fix.** The second is the next in another rack.

**Not chosen.** Having a third take over: all would have to watch the two. If both are lost, `LagUnknown` fires, which is critical.

**Tests.** `test_alerts_fire_with_the_first_rack_of_each_site_lost` and `Lookouts.AreNotBothInOneRack`.
