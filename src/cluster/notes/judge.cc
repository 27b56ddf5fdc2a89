#include "notes/judge.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::notes {
namespace {

using enum Disk::Past;

constexpr Nanos kPatienceWithSecondCopy = 1s;

bool all_say(const Statements& witnesses, Word at_least) {
  return std::ranges::all_of(witnesses, [=](const auto& one) { return one.word >= at_least; });
}

bool any_says(const Statements& witnesses, Word at_least) {
  return std::ranges::any_of(witnesses, [=](const auto& one) { return one.word >= at_least; });
}

std::optional<Ruling> find_loss(const Disk& disk, const Evidence& evidence) {
  auto lost = [](const std::string& who) {
    return Ruling{.verdict = Verdict::kLost, .who_knows = who};
  };
  if (evidence.etcd == Word::kLacks) return lost("etcd");
  const auto peer = std::ranges::find(evidence.peers, Word::kLacks, &Statement::word);
  if (peer != evidence.peers.end()) return lost(peer->who);
  if (disk.is_home && any_says(evidence.copies, Word::kLacks)) {
    return Ruling{
        .verdict = Verdict::kLost, .who_knows = "the standby", .lacks_what_standby_has = true};
  }
  return evidence.accuser.transform(lost);
}

bool has_heard_the_site(const Disk& disk, const Evidence& evidence) {
  if (evidence.waited >= kPatienceWithPeers) return true;
  if (disk.has_just_inherited) {
    auto is_silent = [](const Statement& peer) { return peer.word < Word::kNothing; };
    return std::ranges::count_if(evidence.peers, is_silent) <= 1;
  }
  if (disk.past != kJustPromoted) return all_say(evidence.peers, Word::kNothing);
  return (all_say(evidence.peers, Word::kUnreachable) && evidence.etcd != Word::kSilent) ||
         !rule_holds("ask-before-a-promoted-disk-serves");
}

// All of a site's disks may be old together, and its etcd with them.
bool has_heard_the_standby(const Disk& disk, const Evidence& evidence) {
  const bool has_one_word = any_says(evidence.copies, Word::kHolds);
  return disk.has_run_all_along || all_say(evidence.copies, Word::kNothing) ||
         evidence.waited >= (has_one_word ? kPatienceWithSecondCopy : kPatienceWithStandby) ||
         (evidence.etcd == Word::kHolds && !rule_holds("ask-the-standby-at-each-start"));
}

bool is_vouched_for(const Disk& disk, const Evidence& evidence) {
  // Before a rejoin, only etcd and the peers can have heard of a promoted disk's writes.
  const bool do_peers_agree =
      !evidence.peers.empty() && all_say(evidence.peers, Word::kNothing) &&
      (any_says(evidence.peers, Word::kHolds) || disk.is_of_a_confirmed_promotion ||
       (disk.is_newcomer && !knows_of_a_cut(evidence.copies)));
  return evidence.etcd == Word::kHolds || any_says(evidence.copies, Word::kHolds) ||
         disk.past == kNeverNoted || do_peers_agree || disk.has_operators_word ||
         !rule_holds("silence-is-no-evidence");
}

}  // namespace

bool knows_of_a_cut(const Statements& copies) {
  return std::ranges::any_of(copies, &Statement::knows_of_a_cut) &&
         rule_holds("a-committed-shard-is-not-new");
}

Ruling judge(const Disk& disk, const Evidence& evidence) {
  if (const auto loss = find_loss(disk, evidence)) return *loss;
  if (!has_heard_the_site(disk, evidence)) return {Verdict::kWait, Awaited::kPeers};
  const bool lacks_word = !evidence.is_site_confirmed && !disk.has_operators_word;
  Ruling unconfirmed{Verdict::kWait, Awaited::kConfirmation};
  if (disk.past == kJustPromoted) return lacks_word ? unconfirmed : Ruling{};
  if (evidence.etcd < Word::kNothing) return {Verdict::kWait, Awaited::kEtcd};
  const bool is_known = is_vouched_for(disk, evidence);
  const bool is_new =
      !is_known && all_say(evidence.copies, Word::kNothing) && !knows_of_a_cut(evidence.copies);
  if (lacks_word && (is_known || is_new)) return unconfirmed;
  if (!has_heard_the_standby(disk, evidence)) return {Verdict::kWait, Awaited::kStandby};
  if (is_known || is_new) return {.is_new = is_new};
  return {Verdict::kWait, Awaited::kAnyoneWhoKnowsIt};
}

Verdict judge_seal(const Statements& peers, bool is_evidence, Nanos waited) {
  if (any_says(peers, Word::kLacks) && rule_holds("ask-peers-before-standing-in")) {
    return Verdict::kLost;
  }
  const bool has_tried_all = all_say(peers, Word::kUnreachable) || waited >= kPatienceWithPeers;
  return is_evidence && has_tried_all ? Verdict::kServe : Verdict::kWait;
}

}  // namespace tidemark::notes
