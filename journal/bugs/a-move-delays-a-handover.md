# N205: the move of a copy delayed a handover, or prevented it

**How it showed.** Four seeds missed the 7 s of `survive_a_lost_host` once copies moved in random runs. The check was then put before the moves, which hid it.

## Three causes

| Cause | Seen as | Fix |
|---|---|---|
| Every change of a roster or of the config, of any shard, made a new takeover leader. So `move_after` and the lease were counted anew. | A handover after 6.8 and 7.9 s, with one move | The leader goes on. Its stand-ins turn to the new copies and peers. |
| An owner dropped its trail whenever the standby's nodes changed, and was alone until it had a new one. A crash just then could not be handed over at all. | The key went `ALONE` in each move | It keeps the trail if the layout is the same and one copy stays. |
| The simulator ambushes a moving copy's nodes, so two hosts were down. | Seed 7200045, of 120 with the old order | A move beside this check is not ambushed. |

**Not chosen: a new stand-in under the old leader.** It gives the standby another 2 s to object, or else forgets that it has objected.

**Tests.** `HandoverTime.IsNoLongerWhileAStandbyCopyMoves` and `HandoverTime.CanBeKeptAtEveryMomentOfTheMoveOfAStandbyCopy` failed before.
In random runs the host is again lost after a move has begun, and a second move at the standby falls around the loss.

**Left.** A stand-in still starts again if its shard's volumes or heir change. That can cost the 2 s.
