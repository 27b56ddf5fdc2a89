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
  addresses may call from another one, and any certificate of the group can already write every key.
- `doctor` cannot ask etcd for its compaction flags, so it reads a revision 50,000 back. If that
  works, nothing is compacting.

## The package

`dpkg-deb` over a staged tree, not debhelper, whose systemd helpers start and restart services
unless told otherwise. A restart of every node by a fleet-wide upgrade is the thing to avoid.
Manual pages come from `--help` when the package is made, and completion asks `--help` as it runs.

The test installs it with `dpkg` on overlays in private mount, network and process namespaces. No
systemd runs there: the units are checked by `systemd-analyze verify`, and the tests start the same
command lines themselves.
