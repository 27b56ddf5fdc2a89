# H15: a request to an emptied volume stalls during a rejoin (open)

**Found by** the simulator, seed 4201460, on dd7b818. It fails alike on f0cbeae. It was not tried on real processes.

**How it showed.** A site was promoted back to its image from before a rejoin, with one volume's file emptied. The other site then rejoined. A request to that shard
had waited for 6 s when the run ended, though no block was being mended. A read of a bad block should fail after 5 s. No answer was wrong.

**Cause.** Not traced, and no fix was tried: it was found too late.

**Test.** None. A seed replays only while the product's timing stays as it is.
