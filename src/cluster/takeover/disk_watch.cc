#include "takeover/disk_watch.h"

#include "base/rules.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kProbeAfter = 500ms;
}

void DiskWatch::look(Nanos now, bool is_awaited, bool is_aside) {
  now_ = now;
  if (std::exchange(durable_, store_.durable()) != store_.durable()) {
    was_sync_overdue_ = is_overdue(syncing_since_) && rule_holds("a-slow-disk-stays-aside");
    // Syncs that were under way together end together, which shows nothing good of the later ones.
    if (!is_aside || !was_sync_overdue_) syncing_since_.reset();
  }
  const bool is_syncing = durable_ < store_.head();
  syncing_since_ = is_syncing ? syncing_since_.value_or(now) : std::optional<Nanos>();
  // A sealed shard's clients soon stop writing, and only a sync can show that the disk is well.
  if (is_aside && was_sync_overdue_ && !is_syncing && store_.has_room(0, 1)) store_.append_note({});

  // A thread that is slow may keep the probe waiting behind work that it does get done.
  const std::uint64_t work_done = store_.work_done();
  const bool has_worked = std::exchange(work_done_, work_done) != work_done;
  const bool is_wanted = is_awaited || is_journal_full();
  if (probed_at_ && (has_worked || (!is_wanted && !is_aside))) probed_at_ = now;
  awaited_since_ = is_wanted ? awaited_since_.value_or(now) : std::optional<Nanos>();
  if (probed_at_ || now - awaited_since_.value_or(now) < kProbeAfter) return;
  if (!rule_holds("probe-the-applier")) return;
  probed_at_ = awaited_since_ = now;
  // Past the cache, since that thread may be idle while another waits for the device.
  auto probe = [&disk = disk_, path = folder_ + "/witness"](store::Image&) {
    Bytes sector(env::kSectorBytes, '\0');
    const auto file = disk.open(path, env::OpenMode::kDirect);
    if (file) std::ignore = (*file)->read(0, sector);
  };
  store_.run_between_steps(probe, lifetime_.guard([this] { probed_at_.reset(); }));
}

bool DiskWatch::holds_writes() const {
  const bool is_applier_stuck = is_overdue(probed_at_) || store_.space_wanted() != 0;
  return is_overdue(syncing_since_) || (is_applier_stuck && is_journal_full());
}

// For the longest write that is advertised, or a longer one that has come.
bool DiskWatch::is_journal_full() const {
  return long_write_waits_ || !store_.has_room(store_.capacity() / 4, 1);
}

}  // namespace tidemark::takeover
