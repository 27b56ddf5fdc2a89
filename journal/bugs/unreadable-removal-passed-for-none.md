# A removed host could serve if it could not read its removal (part of N285)

**Found by** the review of the design, by reading.

**Cause.** A node that had never stored a config took an error in reading its note of removal for the absence of one. With a stored config it waited.

**Fix.** The note is read once, before either path. An error makes the node wait, and say why.

**Test.** The end of `RemovedNode.RemembersThatThoughItNeverStoredAConfig`.
