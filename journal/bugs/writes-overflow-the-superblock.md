# Plain writes overflowed the superblock

**Who found it.** The tester of the data path, on 0.2.0.

**How it showed.** A shard with 1,360 long names started well. After a first write to some 1,250 of them, all three copies stopped with
"superblock cannot hold". Neither a restart nor `promote` helped. A reload that added too many volumes did the same.

**Cause.** A slot had 256 KiB, and only the save checked that. A volume's record grows with its first write, the lineage with restarts,
the births with every name ever used, and the owner's state with the layout.

**Fix.** The slots grow. They take turns in pieces of 256 KiB, so a superblock that fitted lies where it did, and a store that had
stopped opens with no migration. Room for twice the contents is reserved, so that first writes on a full disk need none.

**Not chosen.** Refusing such a config. The births have no bound that a config shows, and a stopped store would stay stopped.

**Cost.** 0.2.0 calls a superblock of over 256 KiB damaged. It could not have run that shard.

**Tests.** `large_superblock_test.cc`, which replaces the test that a state too large stops the store.
