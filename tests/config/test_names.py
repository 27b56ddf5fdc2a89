"""Hosts that are given by name, in a network of the test's own."""

import subprocess

from harness import BIN

# The host knows its own name as loopback. To its callers, the name's first address is silent.
SCRIPT = r"""
set -eu
export PATH="$1:$PATH"
mount --bind "$2" /mnt
cd /mnt
ip link set lo up
ip link add own type veth peer name far
ip address add 192.0.2.1/24 dev own
ip address add 2001:db8::1/64 dev own nodad
ip link set own up
ip link set far up
ip neighbour add 2001:db8::2 lladdr 02:00:00:00:00:02 dev own
echo "127.0.1.1 east.example.org" >own.hosts
printf '%s east.example.org\n' 2001:db8::2 192.0.2.1 >callers.hosts
with() { unshare --mount sh -c 'mount --bind "$0" /etc/hosts && exec "$@"' "$@"; }

tidemark init --dir group --group mail --source-hosts east.example.org --standby-hosts 127.0.0.2 \
  --source-etcd east.example.org --standby-etcd 127.0.0.2 \
  --databases db000 --log-size 4MiB --data-size 4MiB --journal-size 16MiB --http \
  --data-dir /mnt/data
cd group/hosts/east.example.org
sed -i 's/0.0.0.0:7403/east.example.org:7403/' cluster.toml
(set -a; . ./etcd.env; with /mnt/own.hosts etcd) &
with /mnt/own.hosts tidemark node --config cluster.toml --name east-0 &
cd ../../operator
patiently() { for _ in $(seq 30); do "$@" && return; sleep 1; done; false; }
call() { with /mnt/callers.hosts tidemark "$@" --config cluster.toml --site east; }
answers() { call status --local | grep "1 of 1 answer"; }
patiently answers
patiently call limit 1MB/s
patiently bash -c ': </dev/tcp/192.0.2.1/7403'
"""


def test_a_host_is_reached_though_it_knows_its_name_as_loopback(tmp_path):
    done = subprocess.run(["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
                           "bash", "-c", SCRIPT, "-", BIN, tmp_path],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
