// The shelf's part in keeping level with the site's other copy.
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/rules.h"
#include "history/shelf.h"
#include "undo/protocol.h"

namespace tidemark::history {

void Shelf::learn(const proto::Endings& endings) {
  const int undone = endings_.all().undone_size();
  if (endings.ByteSizeLong() == 0 || !endings_.merge(endings)) return;
  follow_endings();
  store();
  if (endings_.all().undone_size() > undone) copy_.on_undone();
}

void Shelf::note_holder(const std::string& node) {
  if (endings_.note_holder(node)) store();
}

// Of one that has expired there, it takes only the age: each copy goes by its own wall clock.
void Shelf::follow_endings() {
  for (Entry& entry : entries_) {
    if (!entry.hold) continue;
    const proto::Endings::Snapshot& ended = endings_.of(entry.about.id());
    entry.born_at = std::min<Nanos>(entry.born_at, env_.clock.boot() - ended.age_ms() * 1ms);
    if (is_locked(entry) && rule_holds("no-order-ends-a-locked-snapshot")) continue;
    const bool was_deleted =
        ended.is_deleted() || (ended.keeps_only_changes() && !entry.about.keeps_only_changes());
    if (endings_.undoes(entry.about)) {
      delete_entry(entry, false, "a promotion went back past it");
    } else if (was_deleted && !is_pledged(entry)) {
      delete_entry(entry, !ended.is_deleted(), "it was deleted");
      is_unstored_ = true;
    }
  }
}

bool Shelf::has_news() const {
  return std::ranges::any_of(
      entries_, [](const Entry& entry) { return entry.hold || entry.about.awaits_partner(); });
}

std::uint64_t Shelf::fingerprint() const {
  std::uint64_t sum = 0;
  for (const Entry& entry : entries_) {
    if (!entry.hold) continue;
    const auto volumes = std::ranges::count_if(entry.about.volumes(), copy_.still_has);
    const std::array<std::int64_t, 2> facts{volumes, (entry.about.keeps_only_changes() ? 1 : 0) +
                                                         (entry.about.is_unconfirmed() ? 2 : 0)};
    sum += XXH3_64bits_withSeed(facts.data(), sizeof facts, entry.about.id());
  }
  return sum;
}

// Not what has expired there: each copy goes by its own clock.
void Shelf::learn_from(const std::vector<proto::NamedSnapshot>& theirs) {
  for (const proto::NamedSnapshot& other : theirs) {  // Releases up to 0.3.0 send no endings.
    if (rule_holds("endings-go-with-a-copy")) is_unstored_ |= endings_.note(other);
  }
  for (Entry& entry : entries_) {
    const auto other = std::ranges::find(theirs, entry.about.id(), &proto::NamedSnapshot::id);
    const bool is_known = other != theirs.end();
    const bool was_deleted =
        is_known && (other->is_deleted() ? !entry.about.is_deleted()
                                         : other->keeps_only_changes() && entry.check_readable());
    if (is_known) entry.born_at = std::min(entry.born_at, birth_of(*other));
    if (is_known && entry.about.is_unconfirmed() && !other->is_unconfirmed()) {
      entry.about.clear_is_unconfirmed();
      is_unstored_ = true;
    }
    if (was_deleted && !is_pledged(entry) && !is_locked(entry)) {
      delete_entry(entry, !other->is_deleted(), other->ended_because());
      past_.tend();
      is_unstored_ = true;
    }
    if (entry.about.awaits_partner() && !(is_known && other->ended_because().empty())) {
      entry.about.clear_awaits_partner();
      is_unstored_ = true;
    }
  }
  if (is_unstored_) store();
}

// A copy counts no time for which it was down.
bool Shelf::is_locked(const proto::NamedSnapshot& theirs) const {
  return theirs.is_locked() &&
         is_locked(theirs, std::max(theirs.age_ms(), endings_.of(theirs.id()).age_ms()) * 1ms);
}

bool Shelf::lacks(const proto::NamedSnapshot& theirs) const {
  if (theirs.volumes().empty() || theirs.is_being_made() ||
      !undo::check_snapshot_name(theirs.name())) {
    return false;
  }
  if (endings_.covers(theirs) && !is_locked(theirs)) return false;
  return std::ranges::none_of(entries_, [&](const Entry& entry) {
    return entry.about.id() == theirs.id() && entry.hold && entry.hold->health() &&
           (theirs.keeps_only_changes() || !entry.about.keeps_only_changes()) &&
           present_part_of(entry).volumes_size() >= theirs.volumes_size();
  });
}

undo::Held Shelf::hold_next_after(const proto::NamedSnapshot& about) const {
  const undo::Hold::Terms terms = terms_of(about);
  const Entry* next = nullptr;
  for (const Entry& entry : entries_) {
    const auto order = undo::order_of(entry.about.point());
    if (order < undo::order_of(about.point())) continue;
    if (next != nullptr && order > undo::order_of(next->about.point())) continue;
    if (entry.check_readable() && past_.has_reached(*entry.hold) &&
        std::ranges::includes(terms_of(present_part_of(entry)).volumes, terms.volumes)) {
      next = &entry;
    }
  }
  return next != nullptr ? past_.log()->hold_like(*next->hold, terms) : nullptr;
}

// It may have had the snapshot before, or have it with fewer volumes. Or the snapshot may have come
// from another copy meanwhile, or have ended.
void Shelf::regain(proto::NamedSnapshot about, const undo::Held& hold) {
  if (!lacks(about)) return past_.log()->release(hold);
  const auto known =
      std::ranges::find(entries_, about.id(), [](const Entry& one) { return one.about.id(); });
  Entry& entry = known != entries_.end() ? *known : entries_.emplace_back();
  about.clear_bytes();
  about.clear_is_pledged();
  about.clear_is_locked();
  about.set_repairs(std::max(about.repairs(), entry.about.repairs()));
  entry.born_at = birth_of(about);
  entry.about = std::move(about);
  past_.log()->release(std::exchange(entry.hold, hold));
  entry.exports.reset();
  note_place(entry);
  store();
}

bool Shelf::replace(const undo::Held& old, const undo::Held& mended) {
  const auto entry = std::ranges::find(entries_, old, &Entry::hold);
  if (entry == entries_.end()) return false;
  // A start wants the hold to have each volume that is listed.
  proto::NamedSnapshot left = present_part_of(*entry);
  entry->about.mutable_volumes()->Swap(left.mutable_volumes());
  entry->about.mutable_point()->Swap(left.mutable_point());
  past_.log()->release(std::exchange(entry->hold, mended));
  entry->exports.reset();
  note_place(*entry);
  store();
  return true;
}

}  // namespace tidemark::history
