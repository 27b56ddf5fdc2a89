# N64: after a new authority, one node could not fence the old site

**Who found it.** The tester of guards.

**How it showed.** With one of two promoted nodes down, the old site called itself the source. It took no write.

**Cause.** The epoch's signature was of the old authority, and nothing signed it again. An unsigned epoch needs two witnesses.

**Fix.** The `reload` that ends a replacement signs the epoch again, if two source nodes are in it. The signature travels in the config, and a node
shows it in its status, where a doubting node and the commands look.

**Not chosen.** Replacing the signature in the site record. Records merge without checking signatures, so any node could then have spoiled it.

**Cost.** Such a config is about 1 KB larger.

**Tests.** `Warrants.OneNodeDoesOnceAReloadHasSignedTheEpochAgain`.
