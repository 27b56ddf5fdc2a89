# Each page of checksums exists twice

**Problem.** A damaged page [could be worked out](../bugs/checkpoint-gives-up-a-checksum-page.md) only while all below it was sound. One more bad block lost 2 MiB or more of that copy,
and with it the writes there that a backlog held by reference (N4).

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| A second page beside each, in one write | It costs the fewest requests, but what damages one sector tends to take the next. Every stored tree would have to be rewritten. |
| One page of parity for each 512 | Random writes to a large volume change one leaf under each parent, so it saves no write. It mends one page, and no lost file. |
| A second file that is never synced | After a power cut, the newest pages would exist once until the next scrub. That is when damage is likeliest. |
| A second file with the same offsets, synced at the checkpoint | Stored trees stay as they are. The page's hash says whether the spare is right, so it needs no version and may fail freely. |

**Cost.** `volumes_bench FOLDER 30000 2048`, which gives each page of 8 KiB a leaf of its own: the worst case. It ran alternately on ext4 on a virtual disk, on 2 cores of
a machine that was busy with builds. Runs took up to 6 s. So the bytes are firm, and the rates show only that there is no cliff.

| | Before | After |
|---|---|---|
| Written for each page | 20.2 KiB | 24.3 KiB |
| Cold overwrites a second | 7,917; 7,874; 7,670 | 6,918; 7,379; 12,472 |
| First writes a second | 18,082; 8,045; 15,044; 8,275 | 6,883; 6,978; 6,760; 15,360 |

A checkpoint reads nothing of the spare, and starts the writeback of both files before it waits for either. Each volume takes one more descriptor, and 0.4% more disk.

**What is left.** The tree of an earlier release has its spare only once the scrub has passed over it.
