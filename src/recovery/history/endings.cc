#include "history/endings.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "undo/protocol.h"

namespace tidemark::history {
namespace {

using Ended = proto::Endings::Snapshot;

constexpr std::size_t kMostOwn = 8000;
// Every shard is told of each deletion, and cannot know whether an absent copy has that snapshot.
constexpr std::size_t kMostUnseen = 2000;
constexpr std::string_view kLocked = "which is locked: promote a later cut";

void add(std::map<std::uint64_t, Ended>& all, const Ended& one) {
  Ended& known = all.try_emplace(one.id(), one).first->second;
  known.set_serial(std::min(known.serial(), one.serial()));
  known.set_age_ms(std::max(known.age_ms(), one.age_ms()));
  known.set_is_deleted(known.is_deleted() || one.is_deleted());
  known.set_has_expired(known.has_expired() || one.has_expired());
  known.set_keeps_only_changes(known.keeps_only_changes() || one.keeps_only_changes());
}

void drop_the_oldest(std::map<std::uint64_t, Ended>& all, bool was_seen, std::size_t most) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> by_age;
  for (const auto& [id, one] : all) {
    if ((one.age_ms() != 0) == was_seen) by_age.emplace_back(one.serial(), id);
  }
  if (by_age.size() <= most) return;
  std::ranges::sort(by_age, std::greater());
  for (const auto& [serial, id] : by_age | std::views::drop(most)) all.erase(id);
}

}  // namespace

bool undoes(const proto::Undone& undone, const proto::Point& point,
            std::optional<VolumeId> volume) {
  return point.epoch() < undone.by_epoch() &&
         undo::order_of(point) > std::pair(undone.epoch(), undone.cut()) &&
         (undone.volumes().empty() ||
          (volume && std::ranges::count(undone.volumes(), std::to_underlying(*volume)) > 0));
}

Status check_spares_lock(const proto::Point& point, const proto::NamedSnapshot& snapshot) {
  const bool is_about_to_be = snapshot.is_unconfirmed() && snapshot.lock_ms() != 0 &&
                              snapshot.ended_because().empty() && !snapshot.keeps_only_changes();
  if (!(snapshot.is_locked() || is_about_to_be) ||
      undo::order_of(snapshot.point()) <= undo::order_of(point)) {
    return {};
  }
  return fail("going back would end snapshot {}, {}, and then use `tidemark rollback`",
              snapshot.name(), kLocked);
}

// A refusal has no code, and earlier releases use the same words.
bool is_refusal_for_a_lock(const Error& error) { return error.message.contains(kLocked); }

bool Endings::merge(const proto::Endings& other) {
  std::map<std::uint64_t, Ended> snapshots;
  std::map<Bytes, proto::Undone> undone;
  std::set<std::string> holders;
  for (const proto::Endings* record : {&std::as_const(all_), &other}) {
    for (const Ended& one : record->snapshots()) add(snapshots, one);
    for (const proto::Undone& one : record->undone()) undone[one.SerializeAsString()] = one;
    holders.insert(record->holders().begin(), record->holders().end());
  }
  drop_the_oldest(snapshots, true, kMostOwn);
  drop_the_oldest(snapshots, false, kMostUnseen);
  all_.Clear();
  for (const Ended& one : std::views::values(snapshots)) *all_.add_snapshots() = one;
  for (const proto::Undone& one : std::views::values(undone)) *all_.add_undone() = one;
  all_.mutable_holders()->Assign(holders.begin(), holders.end());
  const Bytes bytes = all_.SerializeAsString();
  const std::uint64_t hash = bytes.empty() ? 0 : XXH3_64bits(bytes.data(), bytes.size());
  return std::exchange(hash_, hash) != hash;
}

bool Endings::note(const proto::NamedSnapshot& snapshot) {
  const Ended& known = of(snapshot.id());
  if (snapshot.is_deleted() <= known.is_deleted() &&
      snapshot.has_expired() <= known.has_expired() &&
      snapshot.keeps_only_changes() <= known.keeps_only_changes()) {
    return false;
  }
  proto::Endings news;
  Ended& ended = *news.add_snapshots();
  for (const Ended& one : all_.snapshots()) {
    ended.set_serial(std::max(ended.serial(), one.serial() + 1));
  }
  ended.set_id(snapshot.id());
  ended.set_age_ms(snapshot.age_ms());
  ended.set_is_deleted(snapshot.is_deleted());
  ended.set_has_expired(snapshot.has_expired());
  ended.set_keeps_only_changes(snapshot.keeps_only_changes());
  return merge(news);
}

bool Endings::note(const proto::Undone& undone) {
  proto::Endings news;
  *news.add_undone() = undone;
  return merge(news);
}

bool Endings::note_holder(const std::string& node) {
  proto::Endings news;
  news.add_holders(node);
  return !has_held(node) && merge(news);
}

const Ended& Endings::of(std::uint64_t id) const {
  const auto found = std::ranges::lower_bound(all_.snapshots(), id, {}, &Ended::id);
  return found != all_.snapshots().end() && found->id() == id ? *found : Ended::default_instance();
}

bool Endings::undoes(const proto::Point& point, std::optional<VolumeId> volume) const {
  return std::ranges::any_of(
      all_.undone(), [&](const proto::Undone& one) { return history::undoes(one, point, volume); });
}

bool Endings::undoes(const proto::NamedSnapshot& snapshot) const {
  return !all_.undone().empty() &&
         std::ranges::any_of(snapshot.volumes(), [&](const proto::PastVolume& volume) {
           return undoes(snapshot.point(), volume_id(volume.name()));
         });
}

bool Endings::covers(const proto::NamedSnapshot& snapshot) const {
  const Ended& ended = of(snapshot.id());
  return ended.is_deleted() || ended.has_expired() ||
         (ended.keeps_only_changes() && !snapshot.keeps_only_changes()) || undoes(snapshot);
}

bool Endings::has_held(const std::string& node) const {
  return std::ranges::count(all_.holders(), node) > 0;
}

}  // namespace tidemark::history
