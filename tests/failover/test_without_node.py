"""A standby site of two nodes that has lost one of them, and its etcd."""


def test_promotion_asks_before_it_does_without_a_node(lab):
    lab.up(standby_nodes=2, volume_size="32MiB")
    lab.load(rate=300, duration="1s")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.wait_until_on_every_copy()
    for victim in ("west-etcd", "west-0"):
        lab.kill(victim)

    refusal = lab.promote(check=False, without_etcd=True).stderr
    assert "--without-node" in refusal and "west-0" in refusal
    mistyped = lab.promote(check=False, without_etcd=True, without_node="east-0").stderr
    assert 'has no node "east-0"' in mistyped
    assert lab.status("west")["epoch"] == 1

    lab.promote(without_etcd=True, without_node="west-0")
    lab.check("west", expect_all=True)
