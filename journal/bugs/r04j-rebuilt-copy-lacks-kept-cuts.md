# R4j: a rebuilt copy never regains the whole image

**Found** in the redesign's notes. It takes three faults to lose the image: a host, one standby disk, and then the other.

**Done.** The shard that is left behind [is copied again](t-detached-image-is-not-copied.md). Status names a node that alone keeps some cut, and
`reload` refuses to give that copy up.

**Open.** The other shards' kept cuts are not copied. A copy can keep only a cut that its applier has yet to pass. The partner could lend the whole cut first,
from a view through its layer, but the rebuilt copy has by then taken the newest image, and a view's memory is bounded where a layer is not. Sending the
layer itself needs a new message, and a kept cut with no place in the copy's own journal. Neither was built.

**Test.** `test_a_rebuilt_copy_regains_the_whole_image` is expected to fail.
