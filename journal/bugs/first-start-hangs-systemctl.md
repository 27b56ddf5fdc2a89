# The deployment page's third step hung on the first host

**Found by** the tester `clients`, on 98fa224, with a notify socket in place of systemd.

**Cause.** A node is ready only once it serves. A new one needs most of its etcd for that, and the page started each host and waited.

**Fix.** The wait is right. The page now gives `--no-block`, and says why. **No test** runs that page under systemd.
