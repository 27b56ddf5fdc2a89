# W2: a cycle that could not be read counted as delivered

**How it showed.** In 0.1.0, ext4 answered `lseek` with `EBADMSG` for a damaged extent block. The rest of the
cycle was dropped, and both sites said `streaming`.

**Cause.** The chain took that errno for its own "saved content is damaged" and gave no cycle, twice. The feed
then made up an empty chunk that ended the cycle. Checksums opened no way through a mismatch, which gives a mark,
but damaged staging and its index also give `EBADMSG`, as does a volume with no checksums yet.

**Fix.** Lost saves have a code that is no errno. The feed makes up a chunk only if the open cycle is empty. A `saves`
file that cannot be read now counts as lost too; before, the same read failed every second for good.

**Tests.** `Unreadable.*` in `backlog` tries every errno.

**Cost.** None.
