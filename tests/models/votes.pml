/* Who may serve one shard; see journal/decisions/votes.md. test_votes.py lists the variants.
 *
 * Nodes 0 and 1 hold the data, and the owner with number N is node N % 2. Node 2 only votes, and
 * node 3 may take its place. The leader is proposer 2.
 * Checked after every step: whoever can answer has every answered write, and no later owner has
 * been decided. An heir's seal has every answered write.
 * Left out: the standby, clocks, and the check of an owner's own disk (notes/judge.h).
 *
 * Faults: RESTORES of etcd, to any earlier value and any number of times; WIPES and OLD_DISKS of
 * one voter; a NEW_THIRD; and LIES, by which the operator vouches for an etcd that was restored.
 * With NEW_PARTNER, node 3 takes the place of node 1 instead, as when a copy moves. `third` then tells
 * the two sets of voters apart, and process 1 is whichever of the two inherits.
 * Every other flag breaks one rule.
 */
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef SWAPS
#define SWAPS 1 /* By owners. */
#endif
#ifndef HANDOVERS
#define HANDOVERS 1
#endif
#define LEADER 2
#define bit_of(n) (1 << (n))
#define is_in(n, set) (((set) & bit_of(n)) != 0)
#ifdef NEW_PARTNER
#define voters_with(third) (5 | ((third) == 3 -> 8 : 2))
#else
#define voters_with(third) (3 | bit_of(third))
#endif
#define is_most(set) (((set) & ((set) - 1)) != 0)

mtype = { MIRRORED, ALONE, HANDING_OVER };
/* `is_fresh`: etcd has had no break since its owner wrote it. `is_won`: nor since `claim` won. */
typedef Key { mtype state; byte owner, tail, end, third, claim; bool is_fresh, is_won, is_barred };
typedef Vote { byte ballot, owner, claim, third }; /* Blank while `third` is zero. */
typedef Round { byte ballot, third, heir, heard, unblank, open, later, acks; bool is_accepting };

Key key, backup;
Vote vote[4], best[3];
Round round[3];
byte promised[4], used_ballots, swaps, decided, answered, fenced, tail_end[SWAPS + 1], seal[4];
byte number[2], has[2], tail[2], third[2], named[2], write[2];
bool runs[2], has_title[2], is_alone[2], was_harmed;

#define owns(i) (number[i] % 2 == (i))
#define has_lease(i) (runs[i] && (is_alone[i] || !is_in(tail[i], fenced)))
#define answers(i) (has_title[i] && has_lease(i))

inline copy_vote(to, from) {
  to.ballot = from.ballot; to.owner = from.owner; to.claim = from.claim; to.third = from.third
}
inline copy_key(to, from) {
  to.state = from.state; to.owner = from.owner; to.tail = from.tail; to.end = from.end;
  to.third = from.third; to.claim = from.claim; to.is_fresh = false; to.is_won = false;
  to.is_barred = from.is_barred
}
inline clear(v) { v.ballot = 0; v.owner = 0; v.claim = 0; v.third = 0 }
inline end_round(p) {
  round[p].ballot = 0; round[p].third = 0; round[p].heir = 0; round[p].heard = 0;
  round[p].unblank = 0; round[p].open = 0; round[p].later = 0; round[p].acks = 0;
  round[p].is_accepting = false;
  clear(best[p])
}
inline stop(i) {
  runs[i] = false; has_title[i] = false; is_alone[i] = false;
  tail[i] = 0; named[i] = 0; write[i] = 0; end_round(i)
}

/* --- A round. Any unused ballot may come next, so a late proposer can have a low one. */

inline begin_round(p, its_third) {
  end_round(p);
  if
  :: !is_in(1, used_ballots) -> round[p].ballot = 1
  :: !is_in(2, used_ballots) -> round[p].ballot = 2
  :: BALLOTS >= 3 && !is_in(3, used_ballots) -> round[p].ballot = 3
  :: BALLOTS >= 4 && !is_in(4, used_ballots) -> round[p].ballot = 4
  fi;
  used_ballots = used_ballots | bit_of(round[p].ballot); round[p].third = its_third
}
#define may_begin(p) (used_ballots != bit_of(BALLOTS + 1) - 2)
#define is_asked(p, v) (round[p].ballot != 0 && is_in(v, voters_with(round[p].third)))

#ifdef ANY_CHANNEL
#define may_ack(p, v) true
#else
#define may_ack(p, v) is_in(v, round[p].open)
#endif

#ifdef ENROL_AT_ONCE
#define may_take(p, v) true
#else
#define may_take(p, v) (may_ack(p, v) || vote[v].third == round[p].third)
#endif

inline exchange(p, v) {
  if
  :: is_asked(p, v) && !round[p].is_accepting && promised[v] < round[p].ballot ->
     promised[v] = round[p].ballot;
     round[p].heard = round[p].heard | bit_of(v); round[p].open = round[p].open | bit_of(v);
     round[p].unblank = round[p].unblank | (vote[v].third != 0 -> bit_of(v) : 0);
     if
     :: vote[v].third != 0 && vote[v].ballot >= best[p].ballot -> copy_vote(best[p], vote[v])
     :: else
     fi
  :: is_asked(p, v) && round[p].is_accepting && promised[v] <= round[p].ballot &&
     vote[v].ballot != round[p].ballot && may_take(p, v) ->
     promised[v] = round[p].ballot;
#ifndef READ_ONLY
     copy_vote(vote[v], best[p]);
#endif
     round[p].acks = round[p].acks | (may_ack(p, v) -> bit_of(v) : 0)
  fi
}

#if defined(BLANK_VOTES)
#define counted(p) round[p].heard
#elif defined(FORMER_VOTERS)
#define counted(p) round[p].unblank
#else
#define counted(p) (round[p].unblank & voters_with(best[p].third))
#endif
#ifdef ALL_OF_ANY_VOTERS
#define are_the_last_voters(p) true
#else
#define are_the_last_voters(p) (best[p].third == 0 || best[p].third == round[p].third)
#endif
#define has_heard_all(p) (round[p].heard == voters_with(round[p].third) && are_the_last_voters(p))
#define has_promises(p) (!round[p].is_accepting && is_most(round[p].heard))
#define has_quorum(p) (has_promises(p) && (is_most(counted(p)) || has_heard_all(p)))

#ifdef LATE_BLANKS
#define takes_any(p) has_heard_all(p)
#else
#define takes_any(p) (has_heard_all(p) && !is_most(counted(p)))
#endif

inline propose(p, is_vouched_for) {
  round[p].later = round[p].open;
  round[p].open = round[p].open & (is_vouched_for || takes_any(p) -> 15 : counted(p));
  round[p].later = round[p].later & ~round[p].open;
  round[p].heard = 0; round[p].unblank = 0; round[p].is_accepting = true;
  best[p].ballot = round[p].ballot; best[p].third = round[p].third
}
#define is_decided(p) (round[p].is_accepting && is_most(round[p].acks))
inline spread(p) {
  if
  :: best[p].owner > decided -> decided = best[p].owner; assert((answered & ~seal[decided]) == 0)
  :: else
  fi
}
/* A voter that did not count is given the vote last, and only on the channel of its promise. */
inline enrol(p, v) {
  if
  :: is_in(v, round[p].later) && promised[v] <= round[p].ballot -> copy_vote(vote[v], best[p])
  :: true
  fi
}
inline conclude(p) { spread(p); enrol(p, 0); enrol(p, 1); enrol(p, 2); enrol(p, 3) }

/* --- An owner */

#ifdef ENROL_UNASKED
#define vouches(i) true
#else
#define vouches(i) answers(i)
#endif
#ifdef VOUCHES_FOR_AN_HEIR
#define may_vouch_for(i) true
#else
#define may_vouch_for(i) (best[i].owner <= number[i])
#endif
#ifdef UNNAMED_VOTERS
#define is_named(i) true
#else
#define is_named(i) (is_alone[i] || named[i] == third[i])
#endif
#define needs_to_enrol(i) (was_harmed || vote[i].third != third[i] || !key.is_won)
#define may_replace(i) (key.owner <= number[i] || (key.state == HANDING_OVER && !key.is_fresh))

#define is_own_key(i) (key.is_fresh && key.owner == number[i] && key.tail == tail[i] && \
  (key.state == MIRRORED || key.state == ALONE))
#ifdef LIES
#define note_claim(i) key.claim = best[i].claim
#define count_claim(i) best[i].claim = round[i].ballot
#else /* Nothing reads these. */
#define note_claim(i) skip
#define count_claim(i) skip
#endif

inline swap(i, to) {
  swaps++;
#if defined(NEW_PARTNER) && !defined(NEW_HEIR_AT_ONCE)
  key.is_barred = !answers(i) && (key.is_barred || key.state == ALONE || key.third != third[i]);
#endif
#if defined(LIES) && !defined(GOES_ALONE)
  stop(i);
#elif !defined(TITLE_OUTLASTS_LEASE)
  if :: !has_lease(i) -> stop(i) :: else fi;
#endif
  if
  :: key.owner > number[i] -> key.is_won = false; key.claim = 0
  :: else
  fi;
  runs[i] = true; is_alone[i] = to == ALONE; tail[i] = (to == ALONE -> 0 : swaps);
  write[i] = swaps; named[i] = third[i]; tail_end[tail[i]] = (to == ALONE -> tail_end[0] : has[i]);
  key.state = to; key.owner = number[i]; key.tail = tail[i]; key.end = 0; key.third = third[i];
  key.is_fresh = true
}

inline node(i) {
  if
  :: owns(i) && swaps < SWAPS && may_replace(i) ->
     if
     :: swap(i, MIRRORED)
#if !defined(LIES) || defined(GOES_ALONE)
     :: swap(i, ALONE)
#endif
     fi
  :: runs[i] && (!has_title[i] || needs_to_enrol(i)) && is_named(i) && may_begin(i) ->
     begin_round(i, third[i])
  :: has_quorum(i) || (has_promises(i) && vouches(i) && may_vouch_for(i)) ->
     propose(i, !has_quorum(i));
     if
     :: best[i].owner <= number[i] -> best[i].owner = number[i]; count_claim(i)
     :: else
     fi
  :: is_decided(i) ->
     conclude(i);
     if
     :: best[i].owner == number[i] ->
        has_title[i] = true;
        if /* The key may hear of it. */
        :: is_own_key(i) -> key.is_won = true; note_claim(i)
        :: true
        fi
     :: else
     fi;
     end_round(i)
#if defined(NO_VOTE)
  :: runs[i] && !has_title[i] -> has_title[i] = true
#elif defined(ANY_FRESH_KEY)
  :: runs[i] && !has_title[i] && key.is_fresh && key.owner == number[i] -> has_title[i] = true
#elif !defined(LIES)
  :: runs[i] && !has_title[i] && key.is_won && key.owner == number[i] -> has_title[i] = true
#endif
  :: number[i] < decided -> stop(i); number[i] = decided; has[i] = seal[decided]
#ifdef NEW_THIRD
  :: owns(i) && third[i] == key.third -> third[i] = 5 - third[i]; end_round(i)
#endif
#ifdef NEW_PARTNER
  :: i == 0 && third[i] == 2 -> third[i] = 3; end_round(i)
#endif
#ifdef UNSTORED_ROSTER
  :: i == 0 && third[i] == 3 -> stop(i); third[i] = 2
#endif
  fi
}

/* Whoever can answer does, which is the worst case. Each swap of the key begins a new write. */
inline answer(i) {
  if
  :: answers(i) ->
     assert((answered & ~has[i]) == 0);
     has[i] = has[i] | bit_of(write[i]); answered = has[i];
     if :: !is_alone[i] -> tail_end[tail[i]] = answered :: else fi
  :: else
  fi
}

/* --- The leader */

#ifdef LIES
#define is_believed true
#else
#define is_believed key.is_fresh
#endif
#define stands (key.state == HANDING_OVER && key.owner == round[LEADER].heir)
#ifdef CLAIMS_UNCOUNTED
#define is_latest true
#else
#define is_latest (best[LEADER].claim <= key.claim)
#endif
#ifdef UNGUARDED
#define is_evidence true
#else
#define is_evidence key.is_fresh
#endif

inline leader() {
  if
#ifdef NEW_PARTNER /* The other copy knows nothing of a handover, and would take the shard again. */
  :: key.state == MIRRORED && key.is_fresh && !key.is_barred && key.owner < decided ->
     assert(key.third == third[1])
#endif
  :: key.state != ALONE && !key.is_barred && key.owner <= decided && key.owner < HANDOVERS &&
     !owns((key.owner + 1) % 2) -> /* The heir says that it is a local copy. */
     if /* It first seals the shard, also of an owner that lives. */
     :: key.state == MIRRORED -> fenced = fenced | bit_of(key.tail); key.end = tail_end[key.tail]
     :: else
     fi;
     key.owner++; key.tail = 0; key.state = HANDING_OVER
  :: key.state == HANDING_OVER && key.owner > decided && may_begin(LEADER) ->
#ifdef VOTERS_BY_CONFIG
     begin_round(LEADER, 3);
#else
     begin_round(LEADER, key.third);
#endif
     round[LEADER].heir = key.owner
  :: stands && best[LEADER].owner < key.owner &&
     ((is_evidence && has_promises(LEADER)) || (is_believed && is_latest && has_quorum(LEADER))) ->
     propose(LEADER, is_evidence); best[LEADER].owner = key.owner; seal[key.owner] = key.end
#ifdef NEW_PARTNER
     ; third[1] = key.third
#endif
  :: has_quorum(LEADER) && best[LEADER].owner >= round[LEADER].heir -> propose(LEADER, false)
  :: is_decided(LEADER) -> conclude(LEADER); end_round(LEADER)
#ifdef SPREAD_UNDECIDED
  :: key.state == HANDING_OVER && key.owner > decided -> decided++; seal[decided] = key.end
#endif
  fi
}

/* --- Faults */

inline hang_up(p, v) {
#ifndef ANY_CHANNEL
  round[p].open = round[p].open & ~bit_of(v); round[p].later = round[p].later & ~bit_of(v);
  round[p].heard = round[p].heard & ~bit_of(v); round[p].unblank = round[p].unblank & ~bit_of(v)
#else
  skip
#endif
}
inline harm(v, its_third) {
  was_harmed = true; promised[v] = 0; clear(vote[v]); vote[v].third = its_third;
  hang_up(0, v); hang_up(1, v); hang_up(LEADER, v);
  if :: v < 2 -> stop(v % 2) :: else fi
}

init {
  d_step {
    vote[0].third = 2; vote[1].third = 2; vote[2].third = 2;
    has[0] = 1; answered = 1; tail_end[0] = 1;
    third[0] = 2; third[1] = 2; named[0] = 2; runs[0] = true; has_title[0] = true;
    key.state = MIRRORED; key.third = 2; key.is_fresh = true; key.is_won = true;
    copy_key(backup, key)
  }
end:
  do
  :: atomic {
       if
       :: node(0)
       :: node(1)
       :: leader()
       :: exchange(0, 0) :: exchange(0, 1) :: exchange(0, 2) :: exchange(0, 3)
       :: exchange(1, 0) :: exchange(1, 1) :: exchange(1, 2) :: exchange(1, 3)
       :: exchange(2, 0) :: exchange(2, 1) :: exchange(2, 2) :: exchange(2, 3)
#ifdef RESTORES
       :: copy_key(backup, key)
       :: copy_key(key, backup)
#endif
#ifdef WIPES
       :: !was_harmed -> if :: harm(0, 0) :: harm(1, 0) :: harm(2, 0) fi
#endif
#ifdef OLD_DISKS
       :: !was_harmed -> if :: harm(0, 2) :: harm(1, 2) :: harm(2, 2) fi
#endif
       fi;
       assert(!answers(0) || number[0] >= decided);
       assert(!answers(1) || number[1] >= decided);
       answer(0);
       answer(1);
#ifdef REACH /* Must fail: it shows that the shard can go there and back. */
       assert(!(answers(0) && number[0] == 2))
#endif
     }
  od
}
