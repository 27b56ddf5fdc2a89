# A shard that a reload added waited for all three of its voters

**Showed:** `LaterConfig.AnHeirServesNothingBeforeItKnowsOfANewShard` failed. The new shard never served while one voter lacked the config.

**Cause:** a new shard's [voters](../decisions/votes.md) are all blank, so a claim needs all three. A disk that passes as new needs no claim, but an added shard passes on its peers' word instead.

**Fix:** a blank disk that was cleared after the standby had answered needs no claim either. It enrols its voters as they come.

**Left:** if the link is down too, such a shard waits for its third voter, or for `confirm --trust-etcd`.
