#include "history/shelf.h"

#include <algorithm>
#include <cerrno>

#include "env/faults.h"
#include "env/whole_file.h"
#include "undo/overlay.h"
#include "undo/protocol.h"
#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::history {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::ptrdiff_t kMostSnapshots = 500;
constexpr std::ptrdiff_t kMostEnded = 100;             // That are remembered.
constexpr std::ptrdiff_t kMostAwaitingPartner = 2000;  // And besides, while the other copy is away.
constexpr std::uint64_t kMostFileBytes = 256 * kMiB;

// A restart makes a snapshot younger by up to so much.
Nanos most_unstored_age(Nanos keep) { return std::clamp<Nanos>(keep / 20, 1s, 10min); }

bool is_expendable(const proto::NamedSnapshot& about) {
  return about.is_expendable() || about.keeps_only_changes();
}

std::unexpected<Error> refuse(int code, std::string message) {
  return std::unexpected(Error{std::move(message), code});
}

// Each half of the file has it all.
Result<proto::NamedSnapshots> read_list(env::Disk& disk, const std::string& path) {
  proto::NamedSnapshots stored;
  const auto file = disk.open(path, env::OpenMode::kExisting);
  if (!file && file.error().code == ENOENT) return stored;
  TRY(file);
  if (undo::read_frame(**file, 0, stored, kMostFileBytes)) return stored;
  const auto size = (*file)->size();
  TRY(size);
  TRY(undo::read_frame(**file, *size / 2, stored, kMostFileBytes));
  return stored;
}

Result<undo::Spans> open_overlays(const undo::UndoFolder& folder,
                                  const proto::NamedSnapshot& about) {
  undo::Spans overlays;
  for (const std::uint64_t number : about.overlays()) {
    const auto overlay =
        undo::insist([&] { return open_overlay(folder, number, about.keeps_only_changes()); });
    TRY(overlay);
    overlays.push_back(*overlay);
  }
  return overlays;
}

}  // namespace

undo::Hold::Terms terms_of(const proto::NamedSnapshot& about, undo::Hold::Kind kind) {
  undo::Hold::Terms terms{.kind = kind, .only_lists = about.keeps_only_changes()};
  for (const auto& volume : about.volumes()) terms.volumes.insert(volume_id(volume.name()));
  return terms;
}

admin::proto::History::Snapshot outline_of(const proto::NamedSnapshot& about) {
  admin::proto::History::Snapshot outline;
  outline.set_id(about.id());
  outline.set_name(about.name());
  for (const VolumeId volume : terms_of(about).volumes) {
    outline.add_volumes(std::to_underlying(volume));
  }
  return outline;
}

bool Shelf::is_pledged(const Entry& entry) const {
  if (entry.hold && copy_.is_needed(entry.about)) return true;
  return std::ranges::any_of(entry.readers, [](const Reader& reader) {
    const auto view = reader.view.lock();
    return reader.is_pledge && view && view->health();
  });
}

// As with --keep, the time must have passed by both clocks.
bool Shelf::is_locked(const proto::NamedSnapshot& about, Nanos age) const {
  const Nanos time = about.lock_ms() * 1ms;
  return time > 0ns && !about.is_unconfirmed() &&
         (age < time || env_.clock.wall() - about.created_unix_ms() * 1ms < time);
}

bool Shelf::is_locked(const Entry& entry) const {
  return entry.hold && is_locked(entry.about, age_of(entry));
}

Status Shelf::check_no_lock_after(const proto::Point& point) const {
  for (const Entry& entry : entries_) {
    proto::NamedSnapshot about = entry.about;
    about.set_is_locked(is_locked(entry));
    TRY(check_spares_lock(point, about));
  }
  return {};
}

Status Shelf::Entry::check_readable() const {
  const Status health = hold ? hold->health() : fail("{}", about.ended_because());
  if (!health) {
    return refuse(ENOENT,
                  fmt::format("snapshot {} is gone: {}", about.name(), health.error().message));
  }
  if (!about.keeps_only_changes()) return {};
  return refuse(
      ENOENT,
      fmt::format("snapshot {} is gone, but for the list of what has changed since", about.name()));
}

void Shelf::Entry::end_readers(const Error& reason) {
  for (const Reader& reader : std::exchange(readers, {})) {
    if (const auto view = reader.view.lock()) view->end(reason);
  }
}

Shelf::Found Shelf::read(const undo::UndoFolder& folder, const std::string& path) {
  Found found{undo::insist([&] { return read_list(folder.disk, path); })};
  if (!found.stored) return found;
  for (const proto::NamedSnapshot& about : found.stored->all()) {
    if (!about.ended_because().empty()) continue;
    if (auto all = open_overlays(folder, about)) found.overlays[about.id()] = std::move(*all);
  }
  return found;
}

Result<std::unique_ptr<Shelf>> Shelf::open(env::Env env, Past& past, Copy copy,
                                           const Found& found) {
  auto shelf = std::make_unique<Shelf>(env, past, std::move(copy));
  const auto& stored = found.stored;
  if (!stored) {
    if (env::is_shortage(stored.error())) TRY(stored);
    shelf->damage_ = "its list of snapshots cannot be read: " + stored.error().message;
    env.log.error("{}: {}", shelf->copy_.shard, shelf->damage_);
    return shelf;
  }
  if (!stored->all().empty()) TRY(wire::check_format(shelf->copy_.path, stored->format(), kFormat));
  shelf->endings_.merge(stored->endings());
  if (stored->store_id() != shelf->copy_.store_id) return shelf;
  for (const proto::NamedSnapshot& about : stored->all()) shelf->take_up(about, found);
  shelf->follow_endings();
  if (!shelf->is_unstored_) past.log()->note_stored(shelf->holds());
  return shelf;
}

std::vector<undo::Held> Shelf::holds() const {
  std::vector<undo::Held> all;
  std::ranges::transform(entries_, std::back_inserter(all), &Entry::hold);
  return all;
}

Shelf::~Shelf() {
  for (Entry& entry : entries_) entry.end_readers({"the copy is being closed", ESHUTDOWN});
}

void Shelf::note_place(Entry& entry) const {
  const undo::Hold& hold = *entry.hold;
  entry.about.set_layer(hold.overlays().empty() ? hold.layer() : 0);
  entry.about.set_base_layer(hold.overlays().empty() ? 0 : hold.layer());
  entry.about.clear_overlays();
  for (const auto& overlay : hold.overlays()) entry.about.add_overlays(overlay->first());
  for (const auto& span : past_.log()->spans(hold.layer(), hold.layer() + 1)) {
    entry.about.set_lsn(span->header().lsn());
  }
}

void Shelf::take_up(const proto::NamedSnapshot& about, const Found& found) {
  Entry& entry = entries_.emplace_back(Entry{.about = about, .born_at = birth_of(about)});
  endings_.note(about);  // Releases up to 0.3.0 kept no such record.
  if (!about.ended_because().empty()) return;
  if (found.overlays.contains(about.id())) {
    const std::uint64_t layer = about.overlays().empty() ? about.layer() : about.base_layer();
    entry.hold = past_.log()->hold_again(layer, terms_of(about), found.overlays.at(about.id()));
  }
  if (!entry.hold || past_.log()->spans(entry.hold->layer())[0]->header().lsn() != about.lsn() ||
      std::ssize(entry.hold->terms().volumes) != about.volumes_size()) {
    end(entry, "what it had kept is damaged or lost");
  } else if (std::ranges::any_of(about.volumes(), copy_.has_changed_unseen)) {
    end(entry, "the file of one of its volumes was taken as it was found");
  }
}

void Shelf::store(Callback<Status> done) {
  for (Entry& entry : entries_) {
    if (entry.hold) entry.about.set_age_ms(age_of(entry) / 1ms);
    endings_.note(entry.about);
  }
  for (const bool awaits : {false, true}) {
    auto has_ended = [&](const Entry& one) {
      return !one.hold && one.about.awaits_partner() == awaits;
    };
    const std::ptrdiff_t most = awaits ? kMostAwaitingPartner : kMostEnded;
    for (auto ended = std::ranges::count_if(entries_, has_ended); ended > most; --ended) {
      entries_.erase(std::ranges::find_if(entries_, has_ended));
    }
  }
  proto::NamedSnapshots stored;
  stored.set_format(kFormat);
  stored.set_store_id(copy_.store_id);
  for (const Entry& entry : entries_) *stored.add_all() = entry.about;
  *stored.mutable_endings() = endings_.all();
  is_unstored_ = false;
  ++stores_under_way_;
  if (!worker_) worker_ = env_.loop.worker("snapshots", env::Priority::kBackground);
  worker_->compute(
      [&disk = env_.disk, path = copy_.path, stored = std::move(stored)] {
        Bytes content;
        for (int half = 0; half < 2; ++half) {
          content += undo::frame(stored, content.size());
          content.resize(undo::whole_pages(content.size()));
        }
        return env::replace_file(disk, path, content);
      },
      [this, holds = holds(), done = std::move(done)](const Status& written) mutable {
        if (written) past_.log()->note_stored(std::move(holds));
        is_unstored_ |= !written;
        --stores_under_way_;
        if (done) done(written);
      });
}

// The hold goes at once, since the file may need its space. If a crash comes first, the next start
// finds the snapshot whole or knows that it is not.
void Shelf::end(Entry& entry, const std::string& reason) {
  env_.log.info("{}: snapshot {} ends: {}", copy_.shard, entry.about.name(), reason);
  past_.log()->release(std::exchange(entry.hold, nullptr));
  entry.about.set_ended_because(reason);
  entry.about.set_age_ms(age_of(entry) / 1ms);
  entry.about.set_awaits_partner(!copy_.partner().empty());
  entry.about.clear_overlays();
  entry.about.clear_volumes();
  entry.end_readers({entry.check_readable().error().message, EIO});
  is_unstored_ = true;
}

void Shelf::keep(proto::NamedSnapshot about, const std::shared_ptr<Snapshot>& view,
                 Callback<Status> done) {
  if (const Status named = undo::check_snapshot_name(about.name()); !named) return done(named);
  for (const Entry& other : entries_) {
    if (other.about.name() != about.name() || !other.hold || !other.hold->health()) continue;
    return done(fail("it has another snapshot {}", about.name()));
  }
  auto is_kept = [](const Entry& entry) { return entry.hold != nullptr; };
  if (std::ranges::count_if(entries_, is_kept) >= kMostSnapshots) {
    return done(fail("it has {} snapshots, which is the most: delete some", kMostSnapshots));
  }
  undo::Held hold = past_.log()->hold_like(*view->hold(), terms_of(about));
  if (!hold->health()) return done(hold->health());
  about.mutable_point()->clear_members();
  about.mutable_point()->clear_evicted();
  about.set_created_unix_ms(env_.clock.wall() / 1ms);
  note_place(
      entries_.emplace_back(Entry{std::move(about), std::move(hold), view, env_.clock.boot()}));
  damage_.clear();
  store(std::move(done));
}

void Shelf::confirm(std::uint64_t id, Callback<Status> done) {
  const auto entry =
      std::ranges::find(entries_, id, [](const Entry& one) { return one.about.id(); });
  if (entry == entries_.end()) return done(refuse(ENOENT, "it has no such snapshot"));
  entry->about.clear_is_unconfirmed();
  store(std::move(done));
}

void Shelf::rename_exports(VolumeId volume, Callback<Status> done) {
  bool has_renamed = false;
  for (Entry& entry : entries_) {
    if (!entry.check_readable() || !entry.hold->has(volume)) continue;
    entry.about.set_repairs(entry.about.repairs() + 1);
    entry.exports.reset();
    has_renamed = true;
  }
  has_renamed ? store(std::move(done)) : done({});
}

std::vector<std::shared_ptr<Snapshot>> Shelf::exported_views() const {
  std::vector<std::shared_ptr<Snapshot>> views;
  for (const Entry& entry : entries_) {
    for (const Reader& reader : entry.readers) {
      if (auto view = reader.view.lock(); view && reader.is_export)
        views.push_back(std::move(view));
    }
  }
  return views;
}

void Shelf::delete_entry(Entry& entry, bool keeps_changes, const std::string& reason) {
  if (entry.about.is_deleted()) return;
  if (!keeps_changes) {
    entry.about.set_is_deleted(true);
    end(entry, reason);
  } else if (entry.hold) {
    entry.about.set_keeps_only_changes(true);
    const undo::Held list = past_.log()->hold_like(*entry.hold, terms_of(entry.about));
    past_.log()->release(std::exchange(entry.hold, list));
    entry.end_readers({entry.check_readable().error().message, EIO});
  }
}

Status Shelf::check_made_by(const std::string& key, const std::vector<std::uint64_t>& ids) const {
  for (const Entry& entry : entries_) {
    if (std::ranges::count(ids, entry.about.id()) == 0 || entry.about.made_by() == key) continue;
    return fail("another key has made snapshot {}", entry.about.name());
  }
  return {};
}

void Shelf::remove(const proto::DeleteSnapshots& order, Callback<Status> done) {
  for (const Entry& entry : entries_) {
    if (!is_locked(entry) || std::ranges::count(order.ids(), entry.about.id()) == 0) continue;
    return done(fail("snapshot {} is locked", entry.about.name()));
  }
  for (Entry& entry : entries_) {
    if (std::ranges::count(order.ids(), entry.about.id()) == 0) continue;
    if (is_pledged(entry)) return done(fail("a rollback is using snapshot {}", entry.about.name()));
    delete_entry(entry, order.keeps_changes(), "it was deleted");
    if (order.is_gone_from_partner()) entry.about.clear_awaits_partner();
  }
  // A copy that is away may have one that this one lacks.
  for (const std::uint64_t id : order.ids()) {
    if (std::ranges::any_of(entries_, [&](const Entry& one) { return one.about.id() == id; })) {
      continue;
    }
    proto::NamedSnapshot unseen;
    unseen.set_id(id);
    order.keeps_changes() ? unseen.set_keeps_only_changes(true) : unseen.set_is_deleted(true);
    endings_.note(unseen);
  }
  damage_.clear();
  past_.tend();
  store(std::move(done));
}

// A wall clock can be wrong for good, so the time must also have been seen to pass.
void Shelf::expire() {
  follow_endings();
  for (Entry& entry : entries_) {
    if (!entry.hold) continue;
    const Nanos time = entry.about.keep_ms() * 1ms;
    const Nanos counted = std::max<Nanos>(time, entry.about.lock_ms() * 1ms);
    if (const Status health = entry.hold->health(); !health) {
      end(entry, "old content could not be saved: " + health.error().message);
    } else if (time != 0ns &&
               entry.overdue.check(env_.clock, entry.about.created_unix_ms(), time) &&
               age_of(entry) >= time && !is_pledged(entry) && !is_locked(entry) &&
               copy_.may_expire(entry.about)) {
      entry.about.set_has_expired(true);
      end(entry, "its --keep has passed");
    } else if (const Nanos stored = entry.about.age_ms() * 1ms; stored < counted) {
      is_unstored_ |= age_of(entry) - stored >= most_unstored_age(counted);
    }
  }
  if (is_unstored_) store();
}

void Shelf::give_up_expendable(const std::string& reason) {
  const Entry* first = find_expendable();
  for (Entry& entry : entries_) {
    if (&entry == first) end(entry, reason);
  }
}

// One that keeps only a list frees little, so it is the last. None of these takes a lock.
const Shelf::Entry* Shelf::find_expendable() const {
  const Entry* first = nullptr;
  auto rank = [](const Entry& one) {
    return std::pair(one.about.keeps_only_changes(), undo::order_of(one.about.point()));
  };
  for (const Entry& entry : entries_) {
    if (!entry.hold || !is_expendable(entry.about) || is_pledged(entry)) continue;
    if (first == nullptr || rank(entry) < rank(*first)) first = &entry;
  }
  return first;
}

std::string Shelf::first_expendable() const {
  const Entry* first = find_expendable();
  return first != nullptr ? first->about.name() : "";
}

std::string Shelf::first_to_stay() const {
  const auto first = std::ranges::find_if(
      entries_, [this](const Entry& entry) { return is_locked(entry) || is_pledged(entry); });
  return first != entries_.end() ? first->about.name() : "";
}

std::vector<undo::Held> Shelf::lasting() const {
  std::vector<undo::Held> holds;
  for (const Entry& entry : entries_) {
    if (entry.hold && !is_expendable(entry.about)) holds.push_back(entry.hold);
  }
  return holds;
}

std::vector<std::string> Shelf::to_delete_for(std::uint64_t bytes) const {
  std::multimap<std::pair<std::uint64_t, std::uint64_t>, const Entry*> by_age;
  for (const Entry& entry : entries_) {
    if (!entry.hold || entry.about.keeps_only_changes() || is_pledged(entry) || is_locked(entry))
      continue;
    by_age.emplace(undo::order_of(entry.about.point()), &entry);
  }
  std::vector<std::string> names;
  for (const auto& [order, entry] : by_age) {
    const std::uint64_t first = by_age.begin()->second->hold->layer();
    if (!names.empty() && past_.log()->disk_bytes(first, entry->hold->layer()) >= bytes) break;
    names.push_back(entry->about.name());
  }
  return names;
}

std::uint64_t Shelf::bytes() const {
  std::uint64_t first = undo::Hold::kNotBegun;
  std::set<std::uint64_t> overlays;
  std::uint64_t in_overlays = 0;
  for (const Entry& entry : entries_) {
    if (!entry.hold) continue;
    first = std::min(first, entry.hold->layer());
    for (const auto& overlay : entry.hold->overlays()) {
      if (!entry.about.keeps_only_changes() && overlays.insert(overlay->first()).second) {
        in_overlays += overlay->disk_bytes();
      }
    }
  }
  return past_.log()->disk_bytes(first) + in_overlays;
}

std::uint64_t Shelf::bytes_of(VolumeId volume) const {
  const Entry* oldest = nullptr;
  for (const Entry& entry : entries_) {
    if (!entry.hold || !entry.hold->has(volume) || entry.about.keeps_only_changes()) continue;
    if (oldest != nullptr &&
        undo::order_of(oldest->about.point()) <= undo::order_of(entry.about.point()))
      continue;
    if (!is_pledged(entry)) oldest = &entry;
  }
  return oldest != nullptr ? past_.log()->content_bytes(*oldest->hold, volume) : 0;
}

std::string Shelf::loss() const {
  for (const Entry& entry : entries_) {
    if (entry.hold || entry.about.is_deleted() || entry.about.has_expired()) continue;
    return fmt::format("snapshot {0} is gone: {1}. `tidemark snapshot delete {0}` forgets it",
                       entry.about.name(), entry.about.ended_because());
  }
  return damage_;
}

proto::NamedSnapshot Shelf::present_part_of(const Entry& entry) const {
  proto::NamedSnapshot about = entry.about;
  if (entry.hold) about.set_age_ms(age_of(entry) / 1ms);
  about.clear_volumes();
  for (const proto::PastVolume& volume : entry.about.volumes()) {
    if (copy_.still_has(volume)) {
      *about.add_volumes() = volume;
    } else {
      about.mutable_point()->add_evicted(volume.name());
    }
  }
  return about;
}

std::vector<std::pair<proto::NamedSnapshot, undo::Held>> Shelf::readable() const {
  std::vector<std::pair<proto::NamedSnapshot, undo::Held>> all;
  for (const Entry& entry : entries_) {
    if (!entry.hold || !entry.check_readable()) continue;
    all.emplace_back(present_part_of(entry), entry.hold).first.set_is_locked(is_locked(entry));
  }
  return all;
}

void Shelf::describe(proto::State& state) const {
  std::set<std::uint64_t> layers{undo::Hold::kNotBegun};
  std::set<std::uint64_t> own_overlays;
  for (const Entry& entry : entries_) {
    if (!entry.hold) continue;
    layers.insert(entry.hold->layer());
    if (entry.hold->overlays().empty() || entry.about.keeps_only_changes()) continue;
    own_overlays.insert(entry.hold->overlays().back()->first());
  }
  const proto::NamedSnapshot* before = nullptr;
  for (const Entry& entry : entries_) {
    proto::NamedSnapshot& about = *state.add_snapshots() = present_part_of(entry);
    if (entry.hold) {
      about.set_is_being_made(!entry.maker.expired());
      about.set_is_pledged(is_pledged(entry));
      about.set_is_locked(is_locked(entry));
      const std::uint64_t layer = entry.hold->layer();
      const undo::Spans& overlays = entry.hold->overlays();
      // All that it rests on counts, down to what is a later snapshot's own.
      std::uint64_t bytes = 0;
      auto overlay = overlays.rbegin();
      for (; overlay != overlays.rend(); ++overlay) {
        if (overlay != overlays.rbegin() && own_overlays.contains((*overlay)->first())) break;
        if (!about.keeps_only_changes()) bytes += (*overlay)->disk_bytes();
      }
      if (overlay == overlays.rend()) {
        bytes += past_.log()->disk_bytes(layer, *layers.upper_bound(layer));
      }
      about.set_bytes(bytes);
    }
    about.clear_overlays();
    if (before != nullptr && std::ranges::equal(before->databases(), about.databases()) &&
        std::ranges::equal(before->shards(), about.shards())) {
      about.clear_databases();
      about.clear_shards();
    }
    before = &entry.about;
  }
}

void Shelf::describe(admin::proto::ShardStatus& status) const {
  for (const Entry& entry : entries_) {
    admin::proto::History& history = *status.mutable_history();
    if (entry.hold && !entry.about.keeps_only_changes() && entry.maker.expired()) {
      (*history.add_snapshots() = outline_of(present_part_of(entry)))
          .set_is_locked(is_locked(entry));
    } else {
      history.add_known_snapshots(entry.about.id());
    }
  }
}

Result<Shelf::Entry*> Shelf::find_readable(std::uint64_t id) {
  for (Entry& entry : entries_) {
    if (entry.about.id() != id) continue;
    TRY(entry.check_readable());
    return &entry;
  }
  return refuse(ENOENT, damage_.empty() ? "it has no such snapshot" : damage_);
}

Result<std::shared_ptr<Snapshot>> Shelf::view_of(std::uint64_t id, bool is_pledge,
                                                 undo::PastVolumes& volumes) {
  const auto found = find_readable(id);
  TRY(found);
  Entry& entry = **found;
  if (!past_.has_reached(*entry.hold)) return refuse(EAGAIN, "the copy is starting");
  proto::NamedSnapshot about = present_part_of(entry);
  for (const std::string& shard : about.shards()) {
    about.mutable_point()->mutable_members()->add_shards(std::to_underlying(wire::shard_id(shard)));
  }
  volumes = about.volumes();
  auto view = copy_.make_view(
      past_.log()->hold_like(*entry.hold, terms_of(about, undo::Hold::Kind::kView)), about.point());
  std::erase_if(entry.readers, [](const Reader& reader) { return reader.view.expired(); });
  entry.readers.push_back({view, is_pledge});
  return view;
}

Result<undo::Held> Shelf::hold_of(std::uint64_t id) const {
  for (const Entry& entry : entries_) {
    if (entry.about.id() == id && entry.hold) return entry.hold;
  }
  return refuse(ENOENT, "it has no such snapshot");
}

void Shelf::let_go_of(const Snapshot& view) {
  for (Entry& entry : entries_) {
    std::erase_if(entry.readers, [&](const Reader& one) { return one.view.lock().get() == &view; });
  }
}

Result<ChangedBlocks::Earlier> Shelf::find_earlier(const std::string& name_and_id,
                                                   const std::string& volume) const {
  ChangedBlocks::Earlier earlier{name_and_id.substr(0, name_and_id.rfind('.'))};
  TRY(undo::check_snapshot_name(earlier.name));
  for (const Entry& entry : entries_) {
    const proto::NamedSnapshot& about = entry.about;
    if (undo::name_and_id_of(about) != name_and_id) continue;
    if (about.is_deleted()) TRY(entry.check_readable());
    const auto then = std::ranges::find(about.volumes(), volume, &proto::PastVolume::name);
    if (!entry.hold || then == about.volumes().end() || !copy_.still_has(*then)) break;
    earlier.hold = entry.hold;
    earlier.size = then->size();
  }
  return earlier;
}

Result<std::shared_ptr<nbd::Export>> Shelf::open(const std::string& asked_name) {
  const auto [export_name, since] = undo::split_changes_export_name(asked_name);
  const std::string name = undo::volume_of_export(export_name);
  const auto entry = std::ranges::find(entries_, export_name, [&](const Entry& one) {
    return undo::snapshot_export_name(one.about, name);
  });
  auto had_that_name = [&](const Entry& one) {
    return one.about.repairs() != 0 &&
           export_name.starts_with("snapshot-" + undo::name_and_id_of(one.about));
  };
  if (entry == entries_.end() && std::ranges::any_of(entries_, had_that_name)) {
    return refuse(ENOENT, "a repair has renamed this snapshot's exports: list them again");
  }
  TRY(find_readable(entry == entries_.end() ? 0 : entry->about.id()));
  const proto::NamedSnapshot& about = entry->about;
  const auto volume = std::ranges::find(about.volumes(), name, &proto::PastVolume::name);
  if (volume == about.volumes().end() || !copy_.still_has(*volume)) {
    return refuse(EPERM, fmt::format("snapshot {} lacks volume {}", about.name(), name));
  }
  std::shared_ptr<Drill> exports = entry->exports.lock();
  if (!exports) {
    undo::PastVolumes all;
    auto view = view_of(about.id(), false, all);
    TRY(view);
    entry->readers.back().is_export = true;
    exports = std::make_shared<Drill>(
        std::move(*view), PartnerView::of_snapshot(env_, copy_.shard, copy_.partner(), about.id()),
        Drill::Access::kReadOnly);
    exports->set_made_by(about.made_by());
    entry->exports = exports;
  }
  if (!since) return exports->open(volume_id(name), volume->size());
  auto earlier = find_earlier(*since, name);
  TRY(earlier);
  return exports->open(
      volume_id(name), volume->size(),
      std::make_shared<ChangedBlocks>(std::move(*earlier), exports->snapshot().shared_from_this(),
                                      volume_id(name)));
}

}  // namespace tidemark::history
