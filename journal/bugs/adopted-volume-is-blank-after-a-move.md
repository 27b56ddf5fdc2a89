# An adopted volume was served as zeroes after a move or a rebuild (N276)

**Found by** the tester of handovers, moves and healing, on real processes.

**How it showed.** A file was adopted on the node to which a copy was moving. Or an heir rightly held an adopted volume back, until the old owner's copy was rebuilt elsewhere.
The volume was then served blank. In the first case `status` advised overwriting the file.

**Cause.** Both checks were written when a shard's two nodes never changed. One took any node with a copy for a member. The other looked for the file only on the present other copy.

**Fix.** A reload refuses a new volume whose file is on a copy that is coming or going. An owner holds a volume back for any node of its site that has a path for it, the one that adopted it first.
`move --to` that node still brings the data.

The other readers of a volume's `paths` ask only about their own node.

**Cost.** Such a reload has to wait for the move.

**Tests.** `Adoption.IsRefusedOnTheNodeToWhichACopyIsMoving` and `Adoption.WaitsForTheShardAlsoOnceTheCopyHasLeftTheNodeWithTheFile`.
