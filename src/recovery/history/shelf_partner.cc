// The shelf's part in keeping level with the site's other copy.
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "history/shelf.h"
#include "undo/protocol.h"

namespace tidemark::history {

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

bool Shelf::lacks(const proto::NamedSnapshot& theirs) const {
  if (theirs.volumes().empty() || theirs.is_being_made() ||
      !undo::check_snapshot_name(theirs.name())) {
    return false;
  }
  return std::ranges::none_of(entries_, [&](const Entry& entry) {
    const proto::NamedSnapshot& own = entry.about;
    return own.id() == theirs.id() &&
           (own.is_deleted() || own.has_expired() ||
            (own.keeps_only_changes() && !theirs.keeps_only_changes()) ||
            present_part_of(entry).volumes_size() >= theirs.volumes_size());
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

// It may have had the snapshot before, or have it with fewer volumes.
void Shelf::regain(proto::NamedSnapshot about, const undo::Held& hold) {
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

}  // namespace tidemark::history
