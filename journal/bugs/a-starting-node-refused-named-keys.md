# A node that had just started refused every named key (N250)

**How it showed.** `test_a_revocation_outlasts_an_outage_empty_disks_and_an_empty_etcd` failed in CI, and in 1 of 4 runs on busy cores. `config --site east`, with a key that was
issued anew under a revoked name, said "no node of site east that answers holds a config". The nodes had started less than a second before.

**A wrong guess** was that the revocation covered the new key. Both carry milliseconds, and seconds lay between them.

**Cause.** A starting node asks a neighbour in each site for revocations, and until both had answered, or for 3 s, it refused named keys. The link had been down at the start, so
the source's calls still waited for TCP to try again. No command calls a node a second time after a refusal, and `config` dropped the reason. So a backup or a monitor
with a key of its own would have failed whenever a node restarted while the other site was silent.

**Fix.** Such a caller now waits, after its handshake, until the node is sure. Commands already wait for a node whose machine has taken the call. The shortest of those waits is 3 s,
so the doubt lasts 2.5 s at most. A key that is known to be revoked is still refused at once. The port for NBD over TLS accepts nobody until then, and its clients wait in the kernel's queue.

**Not chosen:** calling again in each command. It would not help qemu or libnbd.

**Test.** `test_a_node_that_has_just_started_keeps_a_key_waiting_and_refuses_none`.
