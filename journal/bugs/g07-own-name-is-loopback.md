# G7: a node listened only on the first address of its name

**How it showed.** With hosts given by name, the group never served. Debian maps a host's own name to 127.0.1.1.

**Fix.** `os::listen_on` takes every address of the name that the machine has. If one is loopback and the name is not `localhost`, it
takes each interface's addresses too. The node's port and HTTP use it. NBD has no authentication, so it stays with the name's own addresses and logs them.

**Sibling.** Callers tried a name's addresses in turn. One that drops packets, such as an unrouted IPv6 address, outlasted every
caller's patience, and each new call began with it again. Nodes, commands and the client of etcd now call all at once, and keep the first to answer.

**Not chosen.** The wildcard address: nodes that share a machine and a port under different names would collide.
An address that an interface gains later needs a restart, as it did before.

**Test.** `tests/config/test_names.py`.
