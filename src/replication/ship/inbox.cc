#include "ship/inbox.h"

#include <algorithm>

#include "base/rules.h"
#include "store/copying.h"
#include "wire/images.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kNoteBytes = 512;  // More than any Progress takes.
constexpr std::size_t kMaxCuts = 8192;     // Past this the sender waits, and thins its own cuts.
constexpr Nanos kWorkInterval = 500ms;
constexpr Nanos kStoreDelay = 200ms;  // Delays applying, not the commit.

std::uint64_t number_of(const proto::HeldCut& held) { return held.cut().name().number(); }

bool is_cut(const proto::HeldCut& held, const wire::CutName& name) {
  if (!rule_holds("commit-by-identity")) return number_of(held) == name.number();
  return wire::cut_of(held.cut().name()) == wire::cut_of(name);
}

proto::HeldCut cut_at(Lsn end, const proto::Progress& progress) {
  proto::HeldCut held;
  *held.mutable_cut() = progress.cut();
  *held.mutable_source_position() = progress.exact();
  held.set_lsn(std::to_underlying(end));
  return held;
}

}  // namespace

const proto::KeptCut* find_kept(const KeptCuts& kept, const wire::CutName& cut) {
  const auto found = std::ranges::find_if(
      kept, [&](const proto::KeptCut& one) { return is_cut(one.held(), cut); });
  return found == kept.end() ? nullptr : &*found;
}

const proto::HeldCut* Commitment::whole() const {
  const proto::KeptCut* found = find_kept(kept, record.members().whole().cut());
  return found != nullptr && found->volumes().empty() ? &found->held() : nullptr;
}

Result<std::unique_ptr<Inbox>> Inbox::open(env::Env env, store::Store& store, Commitment stored,
                                           Events events) {
  auto inbox = std::make_unique<Inbox>(env, store, std::move(stored), std::move(events));
  TRY(inbox->recover());
  return inbox;
}

Inbox::Inbox(env::Env env, store::Store& store, Commitment stored, Events events)
    : env_(env),
      store_(store),
      events_(std::move(events)),
      known_(stored),
      stored_(std::move(stored)),
      durable_end_(store.tail()),
      store_timer_(env.loop.timer([this] { store_now(); })) {}

Status Inbox::recover() {
  for (const store::Note& note : store_.take_recovered_notes()) {
    if (note.bytes.empty()) continue;  // From when the shard was a source.
    const auto progress = wire::unpack<proto::Progress>(note.bytes);
    if (!progress) return fail("a note in the journal cannot be parsed");
    TRY(wire::check_format("a note in the journal", progress->format(), kVersion));
    take_as_durable(note.end, *progress);
  }
  newest_ = durable_;
  doubt_cuts_of_other_terms();
  // The applier may have stopped, and the journal been released, inside a whole batch.
  durable_end_ = std::max(durable_end_, store_.tail());
  auto opened = lifetime_.guard([this] {
    is_open_ = true;
    act_on(stored_);
    events_.on_cuts();
  });
  if (store_.head() > durable_end_ && rule_holds("drop-half-a-batch")) {
    store_.truncate(durable_end_, opened);
  } else {
    env_.loop.post(opened);
  }
  return {};
}

bool Inbox::has_room(const Pieces& pieces) const {
  const bool is_first_copy = newest_.round() != 0 && !known_.image && cuts_.empty();
  if (is_first_copy && store::should_hold_copy_back(store_)) return false;
  return is_open_ && cuts_.size() < kMaxCuts &&
         store_.has_room(pieces.data_bytes + kNoteBytes, pieces.list.size() + 1);
}

void Inbox::append(const Pieces& pieces, ByteView data, const proto::Progress& after) {
  for (const auto& [extent, is_zero, checksum] : pieces.list) {
    if (is_zero) {
      store_.append_zero(extent);
      if (on_trim_) on_trim_(extent);
    } else {
      store_.append_write(extent.volume, extent.offset, {data.substr(0, extent.length), checksum});
      data.remove_prefix(extent.length);
    }
  }
  unsynced_.push_back({store_.append_note(after.SerializeAsString()), after, env_.clock.steady()});
  newest_ = after;
  newest_.clear_cut();
  newest_.clear_is_committed();
}

std::optional<Nanos> Inbox::unsynced_since() const {
  return unsynced_.empty() ? std::nullopt : std::optional(unsynced_.front().since);
}

std::vector<proto::HeldCut> Inbox::unsynced_cuts() const {
  std::vector<proto::HeldCut> cuts;
  for (const auto& batch : unsynced_) {
    if (batch.progress.has_cut()) cuts.push_back(cut_at(batch.end, batch.progress));
  }
  return cuts;
}

void Inbox::on_store_progress() {
  if (!is_open_) return;
  const auto offered = std::tuple(cuts_.size(), durable_.next_cut(), work_);
  while (!unsynced_.empty() && unsynced_.front().end <= store_.durable()) {
    take_as_durable(unsynced_.front().end, unsynced_.front().progress);
    unsynced_.pop_front();
  }
  set_limits();
  store_soon();
  if (offered != std::tuple(cuts_.size(), durable_.next_cut(), work_)) events_.on_cuts();
  events_.on_change();
}

void Inbox::take_as_durable(Lsn end, const proto::Progress& progress) {
  // A stand-in brings no cut before the seal. Its positions have no hash.
  const bool is_of_a_tail = progress.exact().hash() == 0 &&
                            progress.exact().lsn() > durable_.exact().lsn() &&
                            rule_holds("a-stand-ins-tail-is-a-backlog");
  durable_ = progress;
  durable_.clear_cut();
  durable_.clear_is_committed();
  durable_end_ = end;
  const bool is_of_backlog = progress.has_newest() || progress.round() != 0 || is_of_a_tail;
  if (is_of_backlog && work_noted_at_ < env_.clock.steady() - kWorkInterval) {
    work_noted_at_ = env_.clock.steady();
    ++work_;
  }
  const std::uint64_t number = progress.cut().name().number();
  if (progress.has_cut()) last_cut_ = number;
  const std::uint64_t streams_next = progress.has_cut() ? number : progress.next_cut();
  if (!cuts_.empty() && streams_next <= number_of(cuts_.back())) {
    stale_below_ = number_of(cuts_.back()) + 1;
  }
  if (!progress.has_cut() || progress.epoch() != stored_.record.epoch().number()) return;
  if (!stored_.takes_cuts) return;
  // An heir that was handed back has applied all before its image, though that is no cut.
  if (stored_.image && number_of(*stored_.image) == 0 && end <= Lsn{stored_.image->lsn()} &&
      rule_holds("no-cut-before-the-last-image")) {
    return;
  }
  proto::HeldCut held = cut_at(end, progress);
  // What the applier has passed, before a restart, can no longer be told from what followed it.
  const bool is_committed =
      is_cut(held, known_.record.committed()) || (progress.is_committed() && number > image_cut());
  if (is_committed && lacks_committed() && end > store_.scheduled()) {
    known_.image = std::move(held);
  } else if (number >= wire::lowest_live_number(stored_.record) &&
             (cuts_.empty() || number > number_of(cuts_.back()))) {
    cuts_.push_back(std::move(held));
  }
}

void Inbox::on_record(const wire::SiteRecord& record) {
  // Looked up first: a cut that an earlier record voided must never become the image.
  const auto held = find(record.committed());
  const Cut before = wire::cut_of(known_.record.committed());
  KeptCuts kept = find_all(wire::cuts_to_keep(record));
  if (!wire::raise(known_.record, record)) return;
  if (known_.record.members().version() == record.members().version() &&
      wire::cut_of(known_.record.committed()) == wire::cut_of(record.committed())) {
    known_.kept = std::move(kept);
    // Each was committed. Staging would fold one that lay past the image into what follows it.
    for (const proto::KeptCut& one : known_.kept) {
      if (number_of(one.held()) > image_cut() && Lsn{one.held().lsn()} >= store_.scheduled()) {
        known_.image = one.held();
      }
    }
  }
  if (held) known_.image = held;
  if (wire::cut_of(known_.record.committed()) != before) doubt_cuts_of_other_terms();
  store_soon();
  events_.on_cuts();
  events_.on_change();
}

void Inbox::keep(proto::KeptCut kept) {
  *known_.kept.Add() = std::move(kept);
  known_.kept = find_all(wire::cuts_to_keep(known_.record));
  store_soon();
  events_.on_change();
}

// Without the committed cut, this copy cannot tell whether another term came before or after it.
void Inbox::doubt_cuts_of_other_terms() {
  const wire::CutName& committed = known_.record.committed();
  if (committed.number() == 0 || is_in_step() || !rule_holds("commits-never-go-back")) return;
  auto doubt = [&](const wire::CutName& cut) {
    if (cut.term() != committed.term()) stale_below_ = std::max(stale_below_, cut.number() + 1);
  };
  for (const proto::HeldCut& held : cuts_) doubt(held.cut().name());
  for (const Unsynced& batch : unsynced_) {
    if (batch.progress.has_cut()) doubt(batch.progress.cut().name());
  }
}

std::optional<proto::HeldCut> Inbox::find(const wire::CutName& cut) const {
  if (known_.image && is_cut(*known_.image, cut)) return known_.image;
  if (cut.number() < wire::lowest_live_number(known_.record)) return std::nullopt;
  const auto found = std::ranges::lower_bound(cuts_, cut.number(), {}, number_of);
  if (found == cuts_.end() || !is_cut(*found, cut)) return std::nullopt;
  return *found;
}

KeptCuts Inbox::find_all(const std::vector<wire::Parting>& wanted) const {
  KeptCuts found;
  for (const wire::Parting& parting : wanted) {
    proto::KeptCut kept;
    auto& volumes = *kept.mutable_volumes();
    for (const std::uint32_t volume : parting.volumes()) {
      if (store_.volume_size(VolumeId{volume})) volumes.Add(volume);
    }
    if (volumes.empty() && !parting.volumes().empty()) continue;
    const proto::KeptCut* earlier = find_kept(known_.kept, parting.cut());
    if (const auto held = find(parting.cut())) {
      *kept.mutable_held() = *held;
    } else if (earlier != nullptr) {
      *kept.mutable_held() = earlier->held();
      // The applier may have passed it, so it can gain only a volume that is newer than the image.
      auto is_too_late = [&](std::uint32_t id) {
        return !std::ranges::binary_search(earlier->volumes(), id) &&
               (!known_.image || events_.has_volume(*known_.image, VolumeId{id}));
      };
      if (!earlier->volumes().empty()) {
        volumes.erase(std::remove_if(volumes.begin(), volumes.end(), is_too_late), volumes.end());
        if (volumes.empty()) continue;
      }
    } else {
      continue;
    }
    *found.Add() = std::move(kept);
  }
  return found;
}

bool Inbox::is_in_step() const {
  return known_.image && is_cut(*known_.image, known_.record.committed());
}

std::uint64_t Inbox::image_cut() const { return known_.image ? number_of(*known_.image) : 0; }

bool Inbox::lacks_committed() const {
  const std::uint64_t committed = known_.record.committed().number();
  return committed != 0 && !is_in_step() &&
         (cuts_.empty() || number_of(cuts_.back()) < wire::lowest_live_number(known_.record));
}

std::vector<wire::CutName> Inbox::live_cuts(std::size_t most) const {
  std::vector<wire::CutName> names;
  const std::uint64_t lowest = std::max(wire::lowest_live_number(known_.record), stale_below_);
  auto cut = std::ranges::lower_bound(cuts_, lowest, {}, number_of);
  for (; cut != cuts_.end() && names.size() < most; ++cut) names.push_back(cut->cut().name());
  return names;
}

bool Inbox::has_unstored_image() const {
  return known_.image && (!stored_.image || stored_.image->lsn() != known_.image->lsn());
}

void Inbox::store_soon() {
  if (!is_open_ || is_storing_) return;
  if (wire::same(known_.record, stored_.record) && !has_unstored_image() &&
      known_.kept.size() <= stored_.kept.size()) {
    return;
  }
  if (store_.head() - store_.applied() > store_.capacity() / 8) return store_now();
  if (!store_timer_->is_set()) store_timer_->set(kStoreDelay);
}

void Inbox::store_now() {
  store_timer_->cancel();
  is_storing_ = true;
  if (!rule_holds("store-commit-before-apply") && known_.image) {
    store_.set_apply_limit(Lsn{known_.image->lsn()});
  }
  events_.store(known_, lifetime_.guard([this, stored = known_] {
    is_storing_ = false;
    act_on(stored);
  }));
}

void Inbox::act_on(const Commitment& stored) {
  stored_ = stored;
  const std::uint64_t lowest = wire::lowest_live_number(stored_.record);
  while (!cuts_.empty() && number_of(cuts_.front()) < lowest) cuts_.pop_front();
  set_limits();
  store_soon();
  events_.on_change();
}

void Inbox::set_limits() {
  const bool protects_cut = !cuts_.empty() && rule_holds("keep-reported-cuts");
  Lsn foldable = protects_cut ? Lsn{cuts_.front().lsn()} : durable_end_;
  if (has_unstored_image()) foldable = std::min(foldable, Lsn{known_.image->lsn()});
  for (const proto::KeptCut& kept : known_.kept) {
    const bool is_stored = find_kept(stored_.kept, kept.held().cut().name()) != nullptr;
    if (!is_stored && (!stored_.image || kept.held().lsn() > stored_.image->lsn())) {
      foldable = std::min(foldable, Lsn{kept.held().lsn()});
    }
  }
  if (!stored_.image) return store_.set_apply_limit(foldable);
  store_.set_apply_limit(Lsn{stored_.image->lsn()});
  store_.set_spill_limit(foldable);
}

}  // namespace tidemark::ship
