# G8: sixty hosts on few cores redialled each other without end

**How it showed.** Thirty hosts started in 6 s. Sixty took 90 s or more in two of three tries, once with 40,821 connections.

**Cause.** `group::Search` chose eight new peers in each round, and `Lines` hung up on all that had not answered in 1 s. Once handshakes
queued for longer than that, none was ever of use, and the calls went on at the same rate.

**Fix.** `Lines` keeps a call that the peer's machine has taken until its first answer, or the greeting's limit of 10 s. The search and the
config's poll stay with such a peer. Peers that answer give way to others after 1 s, then 2 s, and so on to 16 s. Rounds keep their pace, so a node still starts as soon as its etcd is up.

**Sibling.** `Dialer::set_options` dropped `waits_its_turn`, so members hung up on a busy leader's handshakes.

**Tests.** `Search.WaitsForPeersThatHaveTakenItsCall`, `Search.ChangesPeersThatAnswerEverMoreSeldom`.
