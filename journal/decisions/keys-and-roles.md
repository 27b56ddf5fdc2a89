# Keys have names and roles, and nodes spread revocations and the log among themselves

An operator's trial failed a basic audit: backups needed a port without authentication, everybody shared one key, none could be revoked, and nothing recorded who did what.

## NBD over TLS

| Option | |
|---|---|
| TLS inside the NBD server's connection | Puts a branch, and encryption, on the loop that answers every write. Its sends are also handed to other threads as raw buffers. |
| Kernel TLS | Needs a module, and OpenSSL 3.0 cannot receive TLS 1.3 through it. |
| **A thread for each client, and a socket pair to the unchanged server** | Chosen. It costs two more copies, on that thread. The request path has no new instruction. |

A relay would have weakened the rules for dropped connections, which ask TCP whether the client has confirmed a byte. So the thread only peeks at replies until they are in the
client's socket, and the server adds the two queues. qemu 7.2 takes no `nbds://` URI, and checks its own certificate against `ca-cert.pem`, which therefore holds the issuer too.

## etcd

The command line writes etcd, and nodes obey what an operator has signed there. A signature has no trusted time, so a node cannot tell a revoked key's new promotion from its old one.

| Option | |
|---|---|
| etcd's users and roles | Its gateway then refuses every certificate that has a common name. |
| etcd's revocation list | Needs a file on each member's host, which may run no node, a restart of existing members, and it ends no open connection. |
| **Named keys under an issuer that etcd does not trust, and a relay in each node** | Chosen. Existing members need no change. A command needs a node in any case. |

Keys of nodes and the one from `init` still reach etcd, and the manual says what they can do there.

## What a revocation names

A serial number or fingerprint would need the authority's folder at hand. A name for good would cost a node its name. A certificate's start would let `certs renew`, which
keeps keys, undo it. So it is a name and a time, and a certificate carries the birth of its key.

## Where revocations and the log live

Not in etcd, which any node can rewrite and which may be emptied, and not in the config, which cannot change while the source is down. Both are sets that only grow, so
they need no order: each node stores them, and compares hashes with two neighbours. The hello carries the command line, so no service had to learn of the log, and a
later command is logged without any code. The price is that the words are the caller's. The name and address are not.

A first draft let a backup key choose any id for its snapshot. It could then have made and deleted one with the id of an operator's snapshot, on a shard that lacks that, and the
next command would have swept the real one away as a leftover. Its ids now begin with a hash of its name.
