# Set-up and packaging

**Problem.** A group of 80 hosts needs a config, 87 certificates and six etcd command lines, and a
mistake in any of them shows only as a node that never connects.

## How `init` is told about the group

| Option | Outcome |
|---|---|
| A second, shorter file format with ranges | Not built. It needs its own reader, errors and manual page, for a file that is read once. |
| Options, with the shell's braces for ranges | Chosen. `init` writes the config as text and gives it to the ordinary loader, so there is one set of checks. |

The bundles are derived from `cluster.toml` alone. So `certs renew` is the same code as the second
half of `init`, and also makes the bundle of a host that was added by hand.

## etcd

- It gets ports 7401 and 7402, and a unit of its own, because Debian's `etcd-server` starts a
  service on 2379 when it is installed. For the same reason the package only suggests it.
- Its settings are an environment file, which systemd and the tests both read.
- The check that a peer's source address is in its certificate is off. A host with several
  addresses may call from another one, and any certificate of the site can already write every key.
- `doctor` cannot ask etcd for its compaction flags, so it reads a revision 50,000 back. If that
  works, nothing is compacting.

## The package

`dpkg-deb` over a staged tree, not debhelper, whose systemd helpers start and restart services
unless told otherwise. A restart of every node by a fleet-wide upgrade is the thing to avoid.
Manual pages come from `--help` when the package is made, and completion asks `--help` as it runs.

The test installs it with `dpkg` on overlays in private mount, network and process namespaces. No
systemd runs there: the units are checked by `systemd-analyze verify`, and the tests start the same
command lines themselves. The trial below ran them for real, once.

## Who may write to etcd

Any certificate of the group could write to either site's etcd, so a key from the lost site could
promote or stall the other.

| Option | Outcome |
|---|---|
| etcd's users and roles | The JSON gateway then refuses every certificate that has a name. |
| `--client-cert-allowed-hostname`, with the site as a name in each certificate | Tried on 3.4.23. It works for `etcdctl`, but the gateway's call to its own member fails with "client certificate authentication failed", so no node gets in. |
| An issuer for each site and one for operators; each etcd trusts two | Chosen. Nodes still trust `ca.crt` alone. |

A node can still write its own site's etcd, since any node may have to lead. Closing that needs
records that only an operator can sign.

## The trial

The package was built from a clone by `file://` URL, and installed with `apt` on four fresh Debian 12
guests with systemd 252, udev and LVM: two a site, with one etcd member each. They ran under qemu's
emulation, since guests hung before their first line with KVM. The steps came from the manual:
`init` with an LVM volume and a raw file that held data, `doctor`, a kill, a stop, a reboot, a power
cut of the source with its link down, `promote`, `salvage`, `rejoin`, `switchover`, `verify`, and a
rolling upgrade. The adopted device had the same checksum at the standby, salvage gave the one
64 KiB write that had not crossed, and a write made in the west was in the east after the failback.
`systemctl stop` took 0.6 s and sealed the shard, and a killed node came back with its writes.

A second group, of 60 + 20 hosts and 800 volumes, ran on loopback under a real Prometheus, with its
page in Chromium. The checker passed after its failover.

| What got in the way | Now |
|---|---|
| `systemctl start` succeeded while the node crashed in a loop on files that it could not read | `Type=notify` |
| No `systemctl reload` | It sends SIGHUP |
| `doctor` as root said "ok" for a device that the node could not open | It becomes the service's user, as does `node` |
| Nothing orders the node after LVM at boot, and a missing device stopped the shard for good | The node waits up to 60 s |
| `doctor` blamed the link for a stopped shard, and nothing said that it needs a restart | A finding of its own |
| `status` and `exports` failed on a node's host, which is where the engines are | They use the node's key |
| `status` hid the one problem that said what to do behind "1 more", and showed exposures | Problems get the rows first |
| The page showed the leader in red for the problem of the host that it stood in for | Only that host is red |
| `status --check` with a wrong option exited with 106; a mistyped command was not named | 3, and the list of commands |
| `init` took `192.0.2.1-60` as one host's name, and `--data-size 2048` as bytes | Refused |
| `init` refused `db000..db399` and lists with Windows line ends, and cited lines of a file that did not exist | Accepted; no line numbers |
| 80 Prometheus targets had to be typed | `init --http` writes them |
| Masking Debian's etcd first made `apt` print an error | Disable it afterwards |

The config was also read in 56 other spellings, and `init`'s lists in 22. None was misread or crashed.

### Warnings that covered for a default

| The manual said | Now |
|---|---|
| Unmount an adopted device first | The node refuses a mounted one, and holds it against mounts |
| Name a device by a lasting path | The config refuses `/dev/sdb` and its like |
| To renew, copy the bundles out | That would put a years-old config on the hosts, and a restart would then drop volumes without asking. Only `tls/` is copied. |

Left as they are:

- `mirrors = "auto"` gives way to latency. On a busy machine all the source's nodes went without
  mirrors, and one kill then stalled the recovery point.
- The history is off, so a deletion that was replicated cannot be undone. It costs up to 64 GiB a shard.
- Plain `status` exits with 0 whatever it finds: a runbook under `set -e` must get past it in a disaster.
- An etcd member with an empty disk must be replaced by hand, and its settings still say "new".

Debian has no Grafana, so the dashboard has never been drawn.
Each of its queries returns data from a real Prometheus.

## Upgrades

CI has one build, so its rolling upgrade goes from a stripped copy to the original. `TIDEMARK_OLD`
names a real earlier build; the test passed once with one from before the issuers. The stored data of
version 1 is 19 kB: journals, a change log, staging and both etcds' keys. A damaged staging index fails its
test. So does a damaged change log, but only through the size of the backlog, since checksums bring
the same bytes across without it. It holds no history, which a node may drop.
