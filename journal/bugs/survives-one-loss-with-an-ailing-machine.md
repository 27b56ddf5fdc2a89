# `survives_one_loss` was true with one machine ailing

**Found by** the tester of the clients, on 5fa821a, in seven states. In each, the loss of one more machine stalled the whole image.

| First fault | Cause | Fix |
|---|---|---|
| A full or hung disk in either site; etcd's space alarm | Status knew it, and counted only copies, mirrors and silent members. | A node that is full, sick or cannot write to etcd is an exposure. |
| An etcd member answers clients, but has lost its peers | One member with a leader made all count as sound. | While others have a leader, a member with none counts as silent. |
| One of two standby nodes cannot reach etcd | Only the leader looked. | In a site of two, both look. |
| A standby node has no route to the source | Its partner fed it, and nothing tried the route. | Its poll for the config does. Five in a row with no answer are an exposure. |

**Tests.** `test_a_full_disk_is_an_exposure` and `test_a_standby_machine_that_is_partly_cut_off_is_an_exposure`.

**Cost.** One field in a node's status. In a site of two, one more question a second to each etcd member.
