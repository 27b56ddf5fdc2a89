# Problem codes

**Problem.** `status` listed sentences. An operator could not look one up, and an alert could only count them. Six decisions in the product
and two in the simulator compared them, so rewording a message could change which copy was promoted ("its disk hangs"), whether `move` kept
waiting ("it is catching up"), or whether a disk counted as lost ("the standby"). A stall caused by a node named `backlog` was no fault.

| Option | Why, or why not |
|---|---|
| Sort the sentences into codes in the command | It is the same comparing of prose, in one place. |
| A protobuf enum | Each new code would rebuild all that includes `admin.pb.h`, and needs a stable number beside its stable name. |
| A code for each message | About a hundred, many with one cure. |
| **A C++ enum, sent by name, with a code for each cure** | Chosen: 42 at first. Only files that name a code include the list. |

The node that knows the cause names the code. A node of an earlier release names none, and its shard's phase decides.
`status::judge` alone turns an outlook into a health and a code, for `--check`, the JSON and the page.
`problems` in the JSON stays a list of the same sentences, and `problem_codes` lies beside it.

A decision that needs more than a code got a field: `disk_hangs`, `is_catching_up`, `lacks_what_standby_has`, `is_fault`.

**Left as it is.** The simulated operator still knows one refusal of `reload` by its words.
A shard with two problems shows both texts under the later one's code. The lab still waits for two lines in nodes' logs, a config taken and a first comparison
ended, for which no status has a field. The monitors inside a node (`Pulse`, `Vitals` and the like) are not merged: each has timing of its own that the fault tests rest on.
