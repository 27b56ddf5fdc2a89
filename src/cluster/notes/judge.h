// Whether a source shard's disk may serve, and whether a seal may be stood in on. Does no I/O.
//
// Silence is no evidence. For a disk, the first row that fits decides.
//
//   the evidence                                                         | verdict
//   ---------------------------------------------------------------------|--------
//   anyone knows of a position that it lacks and cannot get back         | lost
//   a peer is silent, for under 0.3 s; an heir does without one          | wait
//   it has just been promoted, and etcd has answered or is given up on   | serve
//   etcd is silent                                                       | wait
//   a copy is silent, for under 5 s; 1 s if the other copy vouches       | wait
//   etcd or a copy has a position that it holds                          | serve
//   it was promoted, and etcd has had no note of that yet                | serve
//   both peers answer, and one has such a position or the shard is added | serve
//   the operator vouches for it                                          | serve
//   the operator confirms a site with no standby yet, and peers answer   | serve
//   no copy knows a position or a cut: it is new, and first tells them   | serve
//   anything else                                                        | wait
//
// In place of serving it waits while its site is not confirmed, unless the operator vouches for it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace tidemark::notes {

// What one witness says of a disk or a seal, in rising order of weight.
enum class Word {
  kSilent,
  kUnreachable,
  kNothing,  // It knows no position of this epoch.
  kHolds,
  kLacks,
};

struct Statement {
  std::string who;
  Word word = Word::kSilent;
  bool knows_of_a_cut = false;  // Of the shard, though it may have lost it: the shard is not new.
};
using Statements = std::vector<Statement>;

bool knows_of_a_cut(const Statements& copies);

struct Disk {
  enum class Past {
    kAny,
    kNeverNoted,    // Promoted, and etcd has not taken a note since.
    kJustPromoted,  // The same, in this process.
  };
  Past past = Past::kAny;
  // This process has served or promoted it, so the standby cannot know better.
  bool has_run_all_along = false;
  bool is_newcomer = false;  // The site's cuts go on without this shard.
  bool has_operators_word = false;
  // It has got back what its neighbours had. Until then, the standby may rightly be ahead of it.
  bool is_home = false;
  // Its site was promoted, has had no standby since, and has just been confirmed by the operator.
  bool is_of_a_confirmed_promotion = false;
  bool has_just_inherited = false;  // So one of its peers is the old owner, and may be dead.
};

struct Evidence {
  Word etcd = Word::kSilent;
  Statements peers;   // Other nodes of its site.
  Statements copies;  // At the standby.
  // Who else has met a position that it lacks: a mirror, a seal, or the standby in shipping.
  std::optional<std::string> accuser;
  Nanos waited{};
  bool is_site_confirmed = true;  // See source/confirmation.h.
};

enum class Verdict { kServe, kWait, kLost };
enum class Awaited { kNobody, kPeers, kConfirmation, kEtcd, kStandby, kAnyoneWhoKnowsIt };

struct Ruling {
  Verdict verdict = Verdict::kServe;
  Awaited awaited = Awaited::kNobody;
  std::string who_knows;  // Of what a lost one lacks.
  bool is_new = false;    // It may serve only once a copy's node has saved that it has begun.
  bool lacks_what_standby_has = false;  // And neither etcd nor a peer knows of more.

  bool operator==(const Ruling&) const = default;
};

// How long a source waits for a standby that is silent. Its writes must not depend on the link.
inline constexpr Nanos kPatienceWithStandby = 5s;
// One failed machine must not keep another down.
inline constexpr Nanos kPatienceWithPeers = 300ms;

Ruling judge(const Disk& disk, const Evidence& evidence);

// A seal that etcd shows may come from a backup. It is lost if a peer of its shard knows of a later
// write. Their silence proves nothing, so it serves only if it `is_evidence` by site/continuity.h.
Verdict judge_seal(const Statements& peers, bool is_evidence, Nanos waited);

}  // namespace tidemark::notes
