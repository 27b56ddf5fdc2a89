# A node with an empty disk or no config believed an unsigned epoch (K32)

**Who found it.** It was left open when [epochs were first signed](e01-a-nodes-key-began-an-epoch.md), and the audit of the open bugs found no reason for that.

**How it showed.** A node's key put a record of epoch 2 in the standby's etcd. A node that then started on an empty disk entered it, and took its site for the source.

**Cause.** Such a node had "nothing to lose", and one with no config might be among nodes of 0.1.0, which signs nothing.

**Fix.** Neither is an excuse now. A node with no image still follows an unsigned *rejoin*, which costs it nothing.

**Cost.** If the last promotion is from 0.1.0 or from a replaced authority, a new disk waits until `reload` has signed it. `status` says so.

**What is left.** A node still believes one in the run that upgrades its disk, until it holds a config. Without that, a source that 0.1.0 had deposed was not fenced
after its upgrade, which four tests of upgrades showed.

**Test.** `Warrants.ANodeWithAnEmptyDiskBelievesNoUnsignedEpochEither`.
