# etcd's own revocation list shuts out a replaced key

**The problem.** A revoked node's key still wrote its site's etcd ([K31](../bugs/k31-any-nodes-key-writes-etcd.md)), and a member's key could not be ended at all.
The only remedy was a new authority, which stops both sites. [The list had been rejected](keys-and-roles.md#etcd) without a trial.

## What etcd 3.4.23 does

Three members ran with `--client-crl-file` and `--peer-crl-file`, and the file was changed under them.

| Caller | Outcome |
|---|---|
| A listed certificate: at the JSON gateway, by gRPC, at the peer port | Refused at once, with no restart |
| Another certificate of the same issuer | Admitted |
| A listed certificate, on a connection that was open | **Still writes** |
| The same key, under a renewed certificate | **Admitted**, since the list goes by serial |
| Anybody, once the file is missing | **Refused** |

## Options

| Option | Outcome |
|---|---|
| Nodes write the list when they learn of a revocation | Not built. A member's host may run no node, or the revoked one. No node knows a key's other serials, and none can end etcd's open connections. |
| A new issuer for each replaced key, and etcd trusts only the present ones | Not built. A member names its issuers in the handshake, so `certs revoke` could check them. But every other node of the site needs a new certificate, in a fixed order with the restarts, and a slip locks the site out of its etcd. |
| `certs revoke` exits 1 until each member refuses the key | Not built. It cannot ask without the revoked key, and cannot see open connections. So it would never exit 0. |
| **`certs issue` lists the key that it replaces** | Chosen. It has the authority's folder, which now records each serial that a renewal replaces. It is the step that a revoked node needs anyway, and the one that already shut out the key from `init`. |

An existing `etcd.env` gains the two settings only when a key is first refused. The runbook has operators copy that file alone, and a host without the list would then admit nobody.

## What is left

- Between `certs revoke` and the members' restarts, the key writes etcd. The command says so, and exits 0.
- A certificate that `certs renew` of 0.3.0 or earlier replaced is on no record, so it cannot be listed. If that one was stolen, only a new authority ends it.
- Nodes and commands do not read the list, so a member's old key can still pose as that member, at its address.
