#include "wire/record.h"

#include <algorithm>

#include "base/rules.h"
#include "wire/owners.h"
#include "wire/pack.h"
#include "wire/warrant.h"

namespace tidemark::wire {
namespace {

// A rejoin clears `deposed` within an epoch, so a record without it is the later one.
auto stage(const SiteRecord& record) {
  return std::tuple(record.epoch().number(), !record.deposed(), record.epoch().ballot());
}

auto rejoin_of(const SiteRecord& record) {
  return std::pair(record.has_standby(), record.is_protected());
}

// A cut and its members go together. Two leaders may give one version to different members.
// A site that lost etcd and every disk numbers cuts afresh, so an old disk may know another cut by
// the same number. Either may win, but all must pick the same.
std::strong_ordering compare_commits(const SiteRecord& a, const SiteRecord& b) {
  auto rank = [](const SiteRecord& record) {
    const CutName& cut = record.committed();
    const std::uint64_t term = rule_holds("one-cut-for-each-number") ? cut.term() : 0;
    const Members& members = record.members();
    return std::tuple(cut.number(), term, members.version(), members.whole().cut().number());
  };
  const auto order = rank(a) <=> rank(b);
  if (std::is_neq(order)) return order;
  const auto& ours = a.members().shards();
  const auto& theirs = b.members().shards();
  return std::lexicographical_compare_three_way(ours.begin(), ours.end(), theirs.begin(),
                                                theirs.end());
}

// Only an owner with two disks could name two heirs. Either may win, but all must pick the same.
bool lacks_heir(const Epoch& epoch, const std::string& shard, const Heir& heir) {
  auto rank = [](const Heir& one) { return std::pair(one.gives_up_writes(), one.node()); };
  const auto known = epoch.heirs().find(shard);
  return known == epoch.heirs().end() || rank(known->second) < rank(heir);
}

bool lacks_heirs_of(const Epoch& epoch, const Epoch& other) {
  return std::ranges::any_of(other.heirs(), [&](const auto& entry) {
    return lacks_heir(epoch, entry.first, entry.second);
  });
}

}  // namespace

Role role_of(const SiteRecord& record, const std::string& site) {
  if (record.epoch().source_site() == site) return Role::kSource;
  return record.deposed() ? Role::kDeposed : Role::kStandby;
}

std::string_view to_string(Role role) {
  if (role == Role::kSource) return "source";
  return role == Role::kStandby ? "standby" : "fenced";
}

SiteRecord record_entering(const Epoch& epoch, const std::string& site) {
  SiteRecord record;
  record.set_format(kFirstRecordFormat);
  *record.mutable_epoch() = epoch;
  record.set_deposed(epoch.source_site() != site);
  return record;
}

SiteRecord first_record(const std::string& first_source) {
  Epoch epoch;
  epoch.set_number(1);
  epoch.set_source_site(first_source);
  return record_entering(epoch, first_source);
}

CutName end_of_epoch(std::uint64_t epoch) {
  CutName name;
  name.set_term(epoch);
  return name;
}

bool feeds_second_copies(const SiteRecord& record, const std::string& site) {
  return role_of(record, site) == Role::kSource && record.epoch().feeds_second_copies() &&
         !record.is_protected();
}

bool awaits_rejoin(const SiteRecord& record, const std::string& site) {
  return feeds_second_copies(record, site) && !record.has_standby();
}

bool raise(SiteRecord& record, const SiteRecord& other) {
  if (stage(other) < stage(record)) return false;
  const std::uint32_t format = std::max(record.format(), std::min(other.format(), kRecordFormat));
  const bool later_format = format != record.format();
  const bool later_stage = stage(other) > stage(record);
  if (later_stage) record = other;
  record.set_format(format);
  if (later_stage) return true;
  const bool later_cut = std::is_gt(compare_commits(other, record));
  const bool higher_floor = other.floor() > record.floor();
  if (later_cut) {
    *record.mutable_committed() = other.committed();
    *record.mutable_members() = other.members();
  }
  if (higher_floor) record.set_floor(other.floor());
  const bool more_refills = other.refills() > record.refills();
  if (more_refills) record.set_refills(other.refills());
  const bool new_standby = rejoin_of(other) > rejoin_of(record);
  if (new_standby) {
    record.set_has_standby(true);
    record.set_is_protected(other.is_protected());
  }
  bool new_heir = false;
  for (const auto& [shard, heir] : other.epoch().heirs()) {
    if (!lacks_heir(record.epoch(), shard, heir)) continue;
    (*record.mutable_epoch()->mutable_heirs())[shard] = heir;
    new_heir = true;
  }
  const bool new_move = other.has_epoch() && add_moves_of(*record.mutable_epoch(), other.epoch());
  return later_format || later_cut || higher_floor || more_refills || new_standby || new_heir ||
         new_move;
}

bool changes_epoch(const SiteRecord& record, const SiteRecord& other) {
  if (stage(other) == stage(record)) return lacks_heirs_of(record.epoch(), other.epoch());
  return stage(other) > stage(record) && !has_same_terms(record.epoch(), other.epoch());
}

bool same(const SiteRecord& a, const SiteRecord& b) {
  return stage(a) == stage(b) && std::is_eq(compare_commits(a, b)) && a.floor() == b.floor() &&
         a.refills() == b.refills() && rejoin_of(a) == rejoin_of(b) &&
         !lacks_heirs_of(a.epoch(), b.epoch()) && !lacks_heirs_of(b.epoch(), a.epoch()) &&
         !lacks_moves_of(a.epoch(), b.epoch()) && !lacks_moves_of(b.epoch(), a.epoch());
}

// Nodes hear of an epoch or a rejoin before etcd does, but of commits and members only from it.
bool has_forgotten(const SiteRecord& stored, const SiteRecord& known) {
  if (stage(known) < stage(stored) || !rule_holds("a-refilled-etcd-proves-nothing")) return false;
  if (stage(known) == stage(stored)) {
    return std::is_gt(compare_commits(known, stored)) || known.refills() > stored.refills();
  }
  return known.members().version() != 0 || (!stored.has_epoch() && known.epoch().number() > 1);
}

std::uint64_t lowest_live_number(const SiteRecord& record) {
  return std::max(record.floor(), record.committed().number() + 1);
}

Status check_format(std::string_view what, std::uint32_t found, std::uint32_t known) {
  if (found == known) return {};
  return fail("{} has format {}, but this build knows only format {}: run a build that knows it",
              what, found, known);
}

Status check_stored_format(std::string_view what, std::uint32_t found, std::uint32_t newest) {
  if (found >= 1 && found <= newest) return {};
  return fail("{} has format {}, but this build knows only up to format {}: run one that knows it",
              what, found, newest);
}

Result<SiteRecord> parse_record(const Bytes& bytes) {
  auto record = unpack<SiteRecord>(bytes);
  if (!record) return fail("the site record in etcd cannot be parsed");
  TRY(check_stored_format("the site record in etcd", record->format(), kRecordFormat));
  return *record;
}

}  // namespace tidemark::wire
