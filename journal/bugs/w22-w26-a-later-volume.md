# W22 and W26: the past was taken from a later volume of the same name

**How it showed.** A volume was removed and added again. A drill and a promotion served the new, empty one as the past. In 0.1.0, if
the new one was smaller, the rollback also failed half way.

**Cause.** Layers know a volume by its name. `whole_since_cut` kept the removed volume's entry, and nothing else looked at the point.

**Fix.** `Keeper::volumes_at` reads the layout at the point's place in the source's journal. The drill, the rollback and the check
before a promotion all go by it, and the check's answer is what the command prints and withholds. A volume that the point lacks
is left as it is, and no range goes past a file's end.

**Tests.** `test_history_changes.py`, which failed before at the drill, so we did not see W22 itself again. The simulator's oracle cannot follow a name that comes back.

**Cost.** None. One new field in a reply; an older node leaves it out.
