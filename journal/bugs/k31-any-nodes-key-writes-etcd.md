# K31: any node's key can write its site's etcd

**Who found it.** The review of the guards.

**How it showed.** With a node's key, `etcdctl` changes or deletes every record of that site.

**Cause.** etcd admits by issuer and has no roles, and nodes believed what it held.

**Fixed: each decision of the operator's that a record carries is signed.** Epochs and configs [already were](e01-a-nodes-key-began-an-epoch.md).
Now [the cap](n51-n57-limit-lives-only-in-etcd.md) and the rejoin are too. `rejoin` and `switchover` sign, the signature travels in the site record, and
`node::EpochGate` checks it. A node that doubts a rejoin is fenced meanwhile. Once every node of the site has denied it, the leader overwrites the record.
An unsigned rejoin, as of 0.2.0, counts if two other nodes of the site have followed it.

**Cost.** A rejoined standby's record is about 1 KB larger. In a site of two, a node that missed a rejoin of 0.2.0, or one from before a new
authority, needs `rejoin --yes` again, and `status` says so.

**Tried, and failed: etcd's own users and roles.** On etcd 3.4.23, a user for a node's CommonName with a role for `shards/` did keep `etcdctl` from
deleting `record`. But the JSON gateway, which Tidemark speaks, then answered that certificate's read with HTTP 400: "CommonName of client sending a
request against gateway will be ignored". So turning roles on cuts off every node, of 0.2.0 and of today. Passwords or gRPC would get past that,
and gain nothing: any node may lead, so every node's role must allow `leader`, `record` and `mirrors/`.

**Fixed: a replaced key can be shut out.** Only a new authority, with an outage, ended a node's or a member's key in etcd. Now `certs issue` puts every certificate of
the key that it replaces on [etcd's own revocation list](../decisions/etcds-revocation-list.md). `test_etcd_refuses_every_certificate_of_a_replaced_key` shows it, for both ports.

**What is left.** `certs revoke` alone does not reach etcd. Until it is replaced there, a node's key can stall or falsify commits, delete records, cause a handover, and cancel a switchover that is under way. All but the last are a
leader's own decisions, which no operator signs. To bar them, nodes would have to agree among themselves while some lie, which is another design.
A node with an empty disk still believes what it is told.

**Tests.** `RejoinWarrants.*` and `Warrants.ARejoinInDoubtStillFences`.
