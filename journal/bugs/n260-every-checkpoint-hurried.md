# A busy host's checkpoints held up its writes (N260)

**Found** by the benchmarks of release 0.3.0.

**How it showed.** At 13,500 writes a second, a write's p99.9 was 3.5 to 5.1 ms, where 0.2.1 had 1.9 to 3.4.

**Cause.** A checkpoint became due at the same fullness of the journal at which it began to hurry. A hurried checkpoint syncs sixteen volumes at once, and the journal's syncs waited behind all their pages.

**Fix.** A source [hurries from three eighths of the journal](../decisions/when-to-hurry.md), and a checkpoint asks again before each volume. No sync is left out, and the volumes are still durable before their checksums.

**Tests.** `CheckpointOfManyVolumes.*`. Without the fix, `TakesThemInTurnWhileTheDiskKeepsUp` counts 176 syncs side by side.

**Cost.** A busy host's checkpoint takes about 40 ms where it took 20.
