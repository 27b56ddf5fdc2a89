#include "node/served_volumes.h"

#include <algorithm>
#include <cerrno>

#include "base/join.h"
#include "base/life.h"
#include "base/rules.h"
#include "group/withheld.h"
#include "node/far_data.h"
#include "node/layouts.h"
#include "node/older_rollbacks.h"
#include "source/exports.h"
#include "status/problem_code.h"

namespace tidemark::node {
namespace {

using ship::proto::Volume;

constexpr std::uint64_t kCopyBacklogBytes = 8 * kMiB;

void begin_restore(Volume& volume, Lsn durable) {
  const std::uint64_t from = std::to_underlying(durable) + 1;
  ship::note_withheld_until(volume, Lsn{from});
  Volume::Restore& restore = *volume.add_restores();
  restore.set_from(from);
  restore.set_is_withheld(volume.is_withheld());
  if (volume.has_mixed_by()) *restore.mutable_rollback() = volume.mixed_by();
}

}  // namespace

std::shared_ptr<nbd::Export> ServedVolumes::export_of(const Volume& volume) const {
  return source::cut_to(primary_.frontend()->open(volume_id(volume.name())), ship::size_of(volume));
}

void ServedVolumes::cancel() {
  lifetime_.renew();
  copiers_.clear();
  renaming_.cancel();
  new_volume_wait_.cancel();
}

void ServedVolumes::on_serving() {
  for (const Volume& volume : state().layout().volumes()) {
    if (state().unzeroed().contains(volume.name())) finish_growth(volume);
    if (!volume.has_whole_from()) start_copier(volume);
  }
  follow_owners();
}

// The file of either site may hold anything there.
void ServedVolumes::finish_growth(const Volume& volume) {
  const std::string& name = volume.name();
  const auto all = export_of(volume);
  const std::uint64_t old = state().unzeroed().at(name);
  growing_.insert(name);
  all->zero(old, all->size() - old, true, lifetime_.guard([this, name](const Status& zeroed) {
    if (!zeroed) return void(cut_short_.insert(name));
    state().mutable_unzeroed()->erase(name);
    copy_.disk.save_state(lifetime_.guard([this, name] {
      growing_.erase(name);
      copy_.events.on_phase();
    }));
  }));
}

// The front end cannot tell this object's own exports from those of clients.
void ServedVolumes::withdraw(VolumeId id) {
  for (const Volume& volume : state().layout().volumes()) {
    if (volume_id(volume.name()) != id) continue;
    const bool was_copying =
        rule_holds("restart-a-withdrawn-copier") && copiers_.erase(volume.name()) > 0;
    primary_.frontend()->withdraw(id);
    if (cut_short_.erase(volume.name()) > 0 && state().unzeroed().contains(volume.name())) {
      finish_growth(volume);
    }
    if (was_copying && !volume.has_whole_from()) start_copier(volume);
  }
}

void ServedVolumes::follow_owners() {
  const auto names = renaming_.follow();
  if (!names) return;
  for (Volume& volume : *state().mutable_layout()->mutable_volumes()) {
    const std::string& name = volume.name();
    // A restore has ended its clients, and given it a name that none has used.
    if (!names->contains(name) || ship::is_being_restored(volume)) continue;
    begin_new_life(volume, carry_mark_of(volume.life()));
    if (growing_.contains(name) || copy_.is_quiesced()) continue;  // It has no client.
    withdraw(volume_id(name));
  }
  if (!names->empty()) {
    copy_.env.log.info("{}: renaming {}, as their databases have moved", copy_.shard.name,
                       fmt::join(*names, ", "));
    announce_layout();
  }
  copy_.disk.save_state(lifetime_.guard([this] { renaming_.on_stored(); }));
}

void ServedVolumes::start_copier(const Volume& volume) {
  // It would not see the restore's writes, and could put older bytes over them.
  if (ship::is_being_restored(volume)) return;
  const std::string& name = volume.name();
  auto all = export_of(volume);
  if (copiers_.contains(name)) return copiers_[name]->widen(std::move(all));
  auto may_go_on = [this, name] {
    const Volume* now = ship::find_volume(state().layout(), name);
    if (now == nullptr || now->is_too_large() || has_unwatched_client(name)) return false;
    admin::proto::ShardStatus status;
    primary_.describe(status);
    return status.backlog_bytes() < std::min(kCopyBacklogBytes, copy_.disk.store().capacity() / 4);
  };
  auto on_copied = [this, name](std::uint64_t offset) { note_copied(name, offset); };
  auto read_marking = [this, id = volume_id(name)](env::Range range, Callback<Result<Bytes>> done) {
    copy_.disk.store().read({id, range.offset, range.length}, std::move(done), store::OnBad::kMark);
  };
  copiers_[name] = std::make_unique<source::Copier>(
      copy_.env, volume_id(name), all, (*state().mutable_copied())[name],
      source::Copier::Events{may_go_on, on_copied, read_marking});
}

bool ServedVolumes::has_unwatched_client(const std::string& name) const {
  return unwatched_.contains(name) && rule_holds("copy-only-beside-watched-clients") &&
         !std::ranges::all_of(unwatched_.at(name), [](const auto& one) { return one.expired(); });
}

void ServedVolumes::set_too_large(const std::string& name, bool is_too_large) {
  const Volume* known = ship::find_volume(state().layout(), name);
  if (is_changing_ || copy_.is_quiesced() || known == nullptr ||
      known->is_too_large() == is_too_large ||
      !rule_holds("ship-past-a-volume-that-is-too-large")) {
    return;
  }
  is_changing_ = true;
  primary_.pause_shipping(lifetime_.guard([=, this] {
    copy_.env.log.warn("{}: {} copy of the standby can hold volume {}", copy_.shard.name,
                       is_too_large ? "no" : "now a", name);
    shown_layout_ = state().layout();
    Volume& volume = entry_of(*state().mutable_layout(), name);
    volume.set_is_too_large(is_too_large);
    if (is_too_large) {
      volume.clear_whole_from();
      state().mutable_copied()->erase(name);
      copiers_.erase(name);
      unwatched_[name] = opened_[name];
      start_copier(volume);
    }
    announce_layout();
  }));
}

void ServedVolumes::note_copied(const std::string& name, std::uint64_t offset) {
  Volume& volume = entry_of(*state().mutable_layout(), name);
  (*state().mutable_copied())[name] = offset;
  if (offset < ship::size_of(volume)) return copy_.disk.save_state([] {});
  copy_.env.log.info("{}: all of volume {} is in the journal", copy_.shard.name, name);
  volume.set_whole_from(std::to_underlying(copy_.disk.store().durable()));
  state().mutable_copied()->erase(name);
  announce_layout();
}

void ServedVolumes::attach(const std::vector<std::string>& names) {
  bool has_changed = false;
  for (Volume& volume : *state().mutable_layout()->mutable_volumes()) {
    if (!volume.is_withheld() || std::ranges::count(names, volume.name()) == 0) continue;
    if (ship::is_being_restored(volume)) continue;
    ship::note_withheld_until(volume, copy_.disk.store().durable());
    volume.set_is_withheld(false);
    volume.clear_mixed_by();
    if (volume.life().ends_with(kMixedLife)) volume.set_life(new_life(copy_).append(kCarriedLife));
    bar_carry_back(volume.name());
    attaching_.insert(volume.name());
    has_changed = true;
  }
  if (has_changed) announce_layout();
}

// Only this disk lists the unattached volumes, and a restore of it goes by their lives.
void ServedVolumes::begin_new_life(Volume& volume, std::string_view carry_mark) {
  const config::Volume* configured = configured_as(copy_.shard, volume.name());
  const bool is_kept = configured != nullptr &&
                       group::was_withheld(copy_.record.epoch(), *configured) &&
                       std::ranges::count(unattached_of(copy_), volume.name()) == 0;
  volume.set_life(new_life(copy_).append(is_kept ? kKeptLife : "").append(carry_mark));
}

void ServedVolumes::bar_carry_back(const std::string& name) {
  auto& unattached = *state().mutable_unattached();
  unattached.erase(std::remove(unattached.begin(), unattached.end(), name), unattached.end());
}

void ServedVolumes::announce_layout() {
  ++unannounced_;
  copy_.disk.save_state(lifetime_.guard([this] {
    if (--unannounced_ > 0) return;
    attaching_.clear();
    std::erase_if(copiers_, [this](const auto& entry) {
      return ship::find_volume(state().layout(), entry.first)->has_whole_from();
    });
    primary_.set_terms(copy_.terms());
    if (shown_layout_) end_change();
    copy_.events.on_phase();
  }));
}

Result<std::shared_ptr<nbd::Export>> ServedVolumes::open(const std::string& name,
                                                         bool takes_stale) {
  const Volume* volume = ship::find_volume(shown_layout_ ? *shown_layout_ : state().layout(), name);
  if (volume != nullptr && has_left(copy_, *volume)) volume = nullptr;
  auto refuse = [&](std::string_view why, int code) {
    return std::unexpected(Error{fmt::format("volume {} {}", name, why), code});
  };
  if (volume == nullptr && is_changing_) return refuse("is being added", EAGAIN);
  if (const config::Volume* configured = configured_as(copy_.shard, name);
      volume == nullptr && configured != nullptr && awaits_its_data(copy_, *configured)) {
    return std::unexpected(Error{why_it_awaits_its_data(copy_, name), EPERM});
  }
  if (volume == nullptr) {
    return refuse("is newer than the promoted cut: `tidemark reload` adds it again", EPERM);
  }
  if (half_restored(state().layout()).contains(volume_id(name)))
    return refuse("is being restored", EAGAIN);
  if (growing_.contains(name)) return refuse("is growing", EAGAIN);
  if (const auto why = renaming_.why_refused(name); !why.empty()) return refuse(why, EAGAIN);
  if (const auto why = new_volume_wait_.why_refused(name); !why.empty()) return refuse(why, EAGAIN);
  if (takes_stale && !volume->is_withheld()) return refuse("is not stale", ENOENT);
  // After a power cut it would pass as never written, and a carry-back would replace it.
  if (attaching_.contains(name)) return refuse("is being attached", EAGAIN);
  if (volume->is_withheld() && !takes_stale) {
    return refuse("was not part of the promoted cut: see `tidemark attach`", EPERM);
  }
  const auto copier = copiers_.find(name);
  auto all = copier != copiers_.end() ? copier->second->watched() : export_of(*volume);
  std::erase_if(opened_[name], [](const auto& one) { return one.expired(); });
  opened_[name].push_back(all);
  return takes_stale ? source::read_only(std::move(all), "the volume is stale")
                     : source::without_marks(std::move(all), volume_id(name));
}

bool ServedVolumes::has_settled_files() const {
  return !is_changing_ && std::ranges::all_of(copy_.shard.volumes, [&](const auto& volume) {
    return copy_.disk.store().volume_size(volume_id(volume.name)) >= volume.size;
  });
}

void ServedVolumes::withdraw_those_that_left() {
  for (const Volume& volume : state().layout().volumes()) {
    if (!has_left(copy_, volume)) continue;
    copiers_.erase(volume.name());
    growing_.erase(volume.name());
    primary_.frontend()->withdraw(volume_id(volume.name()));
  }
}

void ServedVolumes::change() {
  is_changing_ = true;
  withdraw_those_that_left();
  auto on_opened = [this](const Status& opened) {
    withdraw_those_that_left();
    if (opened) return primary_.pause_shipping(lifetime_.guard([this] { zero_growth(); }));
    copy_.env.log.error("{}: its volumes stay as they were: {}", copy_.shard.name,
                        opened.error().message);
    is_changing_ = false;
  };
  copy_.disk.store().set_volumes(copy_.disk.volumes(), lifetime_.guard(on_opened));
}

// The file of either site may hold anything there, so no cut has the new size without the zeroes.
void ServedVolumes::zero_growth() {
  if (copy_.is_quiesced()) return end_change();
  auto on_zeroed = [this](const Status& zeroed) {
    // A closed front end fails them, also while its primary is being taken apart.
    copy_.env.loop.post(
        lifetime_.guard([this, zeroed] { zeroed ? store_change() : end_change(); }));
  };
  const auto one_done = join(copy_.shard.volumes.size() + 1, lifetime_.guard(on_zeroed));
  for (const config::Volume& configured : copy_.shard.volumes) {
    const Volume* volume = ship::find_volume(state().layout(), configured.name);
    const std::uint64_t size =
        volume != nullptr && !has_left(copy_, *volume)
            ? std::min(configured.size, ship::size_of(*volume))
        : may_show_a_removed_volume(copy_, configured.name) && !awaits_its_data(copy_, configured)
            ? 0
            : configured.size;
    primary_.frontend()
        ->open(volume_id(configured.name))
        ->zero(size, configured.size - size, true, one_done);
  }
  one_done(Status{});
}

void ServedVolumes::store_change() {
  shown_layout_ = state().layout();
  const auto unzeroed = state().unzeroed();
  follow_configured_volumes(copy_);
  new_volume_wait_.begin();
  state().clear_unzeroed();
  for (const auto& [name, from] : unzeroed) {
    if (growing_.contains(name))
      state().mutable_unzeroed()->insert({name, from});  // Since its start.
  }
  announce_layout();
}

void ServedVolumes::end_change() {
  is_changing_ = false;
  shown_layout_.reset();
  primary_.resume_shipping();
  if (copy_.is_quiesced()) return;  // It starts anew if it is to serve again.
  for (const Volume& volume : state().layout().volumes()) {
    if (!volume.has_whole_from()) start_copier(volume);
  }
}

// As with a change of volumes, nothing that follows reaches the standby before the layout does.
void ServedVolumes::hold_for_restore(const std::set<VolumeId>& volumes,
                                     const ship::Rollbacks& rollbacks, Callback<> done) {
  for (Volume& volume : *state().mutable_layout()->mutable_volumes()) {
    if (!volumes.contains(volume_id(volume.name()))) continue;
    const auto rollback = rollbacks.find(volume.name());
    const bool ends_a_carry_back =
        rollback != rollbacks.end() && std::ranges::count(state().unattached(), volume.name()) > 0;
    if (ends_a_carry_back) bar_carry_back(volume.name());
    if (ends_a_carry_back || !ship::is_being_restored(volume)) {
      begin_new_life(volume, volume.is_withheld() ? carry_mark_of(volume.life()) : "");
    }
    if (!ship::is_being_restored(volume)) {
      copiers_.erase(volume.name());
      begin_restore(volume, copy_.disk.store().durable());
    }
    if (rollback != rollbacks.end()) {
      *volume.mutable_restores()->rbegin()->mutable_rollback() = rollback->second;
    }
  }
  is_changing_ = true;
  primary_.pause_shipping(lifetime_.guard([this, done = std::move(done)]() mutable {
    shown_layout_ = state().layout();
    announce_layout();
    copy_.disk.save_state(std::move(done));
  }));
}

void ServedVolumes::commit_carry_back(const std::vector<std::string>& names, Callback<> done) {
  for (const std::string& name : names) {
    Volume& volume = entry_of(*state().mutable_layout(), name);
    volume.set_life(new_life(copy_).append(kCarriedLife));
    end_doubt(volume);
  }
  announce_layout();
  copy_.disk.save_state(std::move(done));
}

void ServedVolumes::release_from_restore(const std::set<VolumeId>& volumes, bool withholds,
                                         Callback<> done) {
  for (Volume& volume : *state().mutable_layout()->mutable_volumes()) {
    if (!volumes.contains(volume_id(volume.name())) || !ship::is_being_restored(volume)) continue;
    const bool leaves_a_mix = withholds && ship::rollback_of(volume) != nullptr;
    Volume::Restore& restore = *volume.mutable_restores()->rbegin();
    restore.set_until(std::to_underlying(copy_.disk.store().durable()));
    volume.clear_mixed_by();
    if (leaves_a_mix) *volume.mutable_mixed_by() = restore.rollback();
    if (withholds) volume.set_is_withheld(true);
    if (!volume.has_whole_from()) start_copier(volume);
  }
  announce_layout();
  copy_.disk.save_state(std::move(done));
}

void ServedVolumes::describe(admin::proto::ShardStatus& status) const {
  const std::optional<Lsn> committed = primary_.committed();
  auto is_committed = [&](const Volume&, const Volume& stored) {
    if (!copy_.config.replicate) return stored.has_whole_from();
    // Its copier stays until the standby is told that it is whole.
    if (!stored.has_whole_from() || copiers_.contains(stored.name())) return false;
    auto is_whole_at = [&](Lsn lsn) {
      return Lsn{stored.whole_from()} <= lsn && !ship::is_half_restored_at(stored, lsn);
    };
    if (committed) return is_whole_at(*committed);
    // An earlier run may have shipped anything up to where this one began.
    if (!is_whole_at(began_at_)) return false;
    if (stored.whole_from() != 0 || !stored.restores().empty())
      status.add_unconfirmed_volumes(stored.name());
    return true;
  };
  describe_volumes(copy_, copy_.layout(), Lsn{UINT64_MAX}, is_committed, status);
  for (const config::Volume& configured : copy_.shard.volumes) {
    const Volume* volume = ship::find_volume(state().layout(), configured.name);
    if (volume == nullptr || has_left(copy_, *volume)) {
      status.add_missing_volumes(configured.name);
      if (awaits_its_data(copy_, configured)) {
        status::add_problem(status, {status::Code::kConfigNotApplied,
                                     why_it_awaits_its_data(copy_, configured.name)});
      }
      continue;
    }
    if (volume->is_too_large() || has_unwatched_client(configured.name)) {
      status::add_problem(
          status,
          {status::Code::kUnprotected,
           fmt::format("volume {} is not copied {}", configured.name,
                       volume->is_too_large() ? "while no copy of the standby can hold it"
                                              : "until its clients reconnect: restart its node")});
    }
    if (ship::is_being_restored(*volume)) status.add_half_restored_volumes(configured.name);
    if (const ship::Rollback* rollback = ship::rollback_of(*volume)) {
      (*status.mutable_half_rolled_back())[configured.name] =
          ship::how_to_end(*rollback, configured.database);
    }
  }
  for (const std::string& name : unattached_of(copy_)) status.add_returnable_volumes(name);
  for (const std::string& name : attaching_) status.add_withheld_volumes(name);
  renaming_.describe(status);
  new_volume_wait_.describe(status);
}

}  // namespace tidemark::node
