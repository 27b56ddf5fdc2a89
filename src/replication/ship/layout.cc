#include "ship/layout.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/birth.h"
#include "base/life.h"
#include "base/rules.h"
#include "ship/half_rollback.h"

namespace tidemark::ship {
namespace {

// A carry-back is the volume's last restore. Other shards may have taken theirs in at any cut that
// lies before its end.
std::string life_at(const proto::Volume& volume, Lsn lsn) {
  const std::string& life = volume.life();
  const auto restores = std::views::reverse(volume.restores());
  const auto last = std::ranges::find(restores, false, &proto::Volume::Restore::is_idle);
  if (!life.ends_with(kCarriedLife) || last == restores.end()) return life;
  if (last->has_until() && lsn >= Lsn{last->until()}) return life;
  return life.substr(0, life.size() - kCarriedLife.size()).append(kMixedLife);
}

}  // namespace

const proto::Volume::Restore* restore_at(const proto::Volume& volume, Lsn lsn) {
  const auto found = std::ranges::find_if(volume.restores(), [lsn](const auto& restore) {
    return Lsn{restore.from()} <= lsn && (!restore.has_until() || lsn < Lsn{restore.until()});
  });
  return found == volume.restores().end() ? nullptr : &*found;
}

bool is_half_restored_at(const proto::Volume& volume, Lsn lsn) {
  return restore_at(volume, lsn) != nullptr && rule_holds("no-image-holds-half-a-restore");
}

bool is_whole_between_restores(const proto::Volume& volume) {
  return std::ranges::all_of(volume.restores(), [](const proto::Volume::Restore& restore) {
    return restore.is_withheld() || !restore.rollback().to().empty();
  });
}

void note_withheld_until(proto::Volume& volume, Lsn until) {
  // It was withheld as its layout began, or as a restore was abandoned.
  const std::uint64_t from = volume.restores().empty() ? 0 : volume.restores().rbegin()->until();
  if (!volume.is_withheld() || Lsn{from} >= until || !rule_holds("an-attach-has-a-position"))
    return;
  proto::Volume::Restore& wait = *volume.add_restores();
  wait.set_from(from);
  wait.set_until(std::to_underlying(until));
  wait.set_is_withheld(true);
  wait.set_is_idle(true);
  if (volume.has_mixed_by()) *wait.mutable_rollback() = volume.mixed_by();
}

const proto::Volume* find_volume(const proto::Layout& layout, const std::string& name) {
  const auto found = std::ranges::find(layout.volumes(), name, &proto::Volume::name);
  return found == layout.volumes().end() ? nullptr : &*found;
}

bool same(const proto::Layout& a, const proto::Layout& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

bool has_same_files(const proto::Layout& a, const proto::Layout& b) {
  return std::ranges::is_permutation(a.volumes(), b.volumes(), [](const auto& x, const auto& y) {
    return x.name() == y.name() && size_of(x) == size_of(y) &&
           known_birth(x.born()) == known_birth(y.born());
  });
}

Terms terms_of(std::string shard, wire::Epoch epoch, proto::Layout layout) {
  Terms terms{.shard = std::move(shard), .epoch = std::move(epoch)};
  for (const proto::Volume& volume : layout.volumes()) {
    terms.volumes[volume_id(volume.name())] = size_of(volume);
  }
  terms.layout = std::move(layout);
  return terms;
}

Terms without_too_large(Terms terms) {
  if (!terms.layout) return terms;
  auto& volumes = *terms.layout->mutable_volumes();
  for (const proto::Volume& volume : volumes) {
    if (!volume.is_too_large()) continue;
    terms.volumes.erase(volume_id(volume.name()));
    terms.layout->add_removed(std::to_underlying(volume_id(volume.name())));
  }
  volumes.erase(
      std::remove_if(volumes.begin(), volumes.end(), std::mem_fn(&proto::Volume::is_too_large)),
      volumes.end());
  return terms;
}

proto::Layout layout_at(const proto::Layout& layout, Lsn lsn) {
  proto::Layout then;
  *then.mutable_removed() = layout.removed();
  for (const proto::Volume& volume : layout.volumes()) {
    std::uint64_t bytes = 0;
    for (const proto::Volume::Size& size : volume.sizes()) {
      if (Lsn{size.from()} <= lsn || !rule_holds("size-belongs-to-the-cut")) bytes = size.bytes();
    }
    if (bytes == 0) continue;
    proto::Volume& kept = *then.add_volumes();
    kept.set_name(volume.name());
    kept.add_sizes()->set_bytes(bytes);
    if (volume.has_whole_from() && Lsn{volume.whole_from()} <= lsn &&
        !is_half_restored_at(volume, lsn)) {
      kept.set_whole_from(0);
    }
    const proto::Volume::Restore* restore = restore_at(volume, lsn);
    kept.set_is_withheld(volume.is_withheld() || (restore != nullptr && restore->is_withheld()));
    kept.set_life(life_at(volume, lsn));
    kept.set_born(volume.born());
    kept.set_sector_bytes(volume.sector_bytes());
    if (const Rollback* rollback = rollback_of(volume, lsn)) *kept.mutable_mixed_by() = *rollback;
  }
  return then;
}

}  // namespace tidemark::ship
