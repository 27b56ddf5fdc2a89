// The keeper's life beside its shard. keeper_orders.cc has its answers to the command line.
#include "history/history_service.h"

#include <cerrno>

#include "base/birth.h"
#include "base/rules.h"
#include "history/drill_note.h"
#include "history/findings.h"
#include "history/offering.h"
#include "history/offers.h"
#include "history/scan.h"
#include "history/sending.h"
#include "history/shelf_leveller.h"
#include "history/snapshot_list.h"
#include "history/undo_expiry.h"
#include "history/waiting_trims.h"
#include "history/window.h"
#include "ship/half_rollback.h"
#include "ship/layout.h"
#include "undo/protocol.h"
#include "wire/images.h"

namespace tidemark::history {
namespace {

constexpr Nanos kLongestHold = 1500ms;
constexpr Nanos kLongestCommitGap = 2s;  // Beyond it, some shard may lack the cuts between.
constexpr std::uint64_t kMostCutsBehindToRegain = 40;

bool reaches(const wire::CutName& cut, const wire::CutName& wanted) {
  return cut.number() >= wanted.number() &&
         (cut.term() != wanted.term() || cut.time_ns() >= wanted.time_ns());
}

// A shard that is left behind is waited for, so a point without it is not whole.
wire::Members members_of(const wire::SiteRecord& record) {
  wire::Members members;
  const bool is_recorded = record.members().version() != 0;
  *members.mutable_shards() = is_recorded ? record.members().shards() : record.epoch().members();
  members.mutable_shards()->MergeFrom(record.members().whole().left_behind());
  return members;
}

bool is_long_before(const wire::CutName& cut, const wire::CutName& later) {
  return cut.term() == later.term() && Nanos{later.time_ns() - cut.time_ns()} > kLongestCommitGap;
}

// A promoted site makes points until the other site has committed. Then only time can end them.
bool has_had_its_last_cut(const wire::SiteRecord& record) {
  return record.is_protected() && rule_holds("a-promoted-sites-points-expire");
}

// The copy may lack that point. If no other of its term tells, the latest epoch ends the least.
std::uint64_t epoch_gone_back_to(const wire::Epoch& now, const std::vector<proto::Point>& points) {
  for (const proto::Point& point : points) {
    if (point.cut().term() == now.back_to().term()) return point.epoch();
  }
  return now.number() - 1;
}

}  // namespace

HistoryService::HistoryService(env::Env env, store::Store& store, const config::Config& config,
                               std::string node, std::string shard, std::string folder,
                               LayoutSource layout, HasOtherFile has_other_file,
                               HistoryServices& neighbours)
    : env_(env),
      store_(store),
      config_(config),
      node_(std::move(node)),
      shard_(std::move(shard)),
      folder_(std::move(folder)),
      layout_(std::move(layout)),
      has_other_file_(std::move(has_other_file)),
      neighbours_(neighbours),
      cleaner_(env.loop.worker("history", env::Priority::kBackground)),
      meter_(env.loop.worker("space", env::Priority::kBackground)),
      partners_note_(std::make_unique<DrillNote>(env, shard_, folder_)),
      kept_(env, store, folder_ + kKeptFolder),
      hold_timer_(env.loop.timer([this] { release(); })),
      watch_timer_(env.loop.timer([this] { watch(); })),
      service_(env.network, undo::service_of(shard_),
               {[](const env::Peer&) { return true; },
                [this](wire::CallerId id, const proto::Request& request, Bytes body) {
                  on_request(id, request, std::move(body));
                },
                [this](wire::CallerId id) { auto gone = callers_.extract(id); }}) {
  neighbours_.push_back(this);
}

HistoryService::~HistoryService() {
  leave({"the node is stopping", ESHUTDOWN});
  std::erase(neighbours_, this);
}

Status HistoryService::load(Findings findings) {
  origins_ = std::move(findings.origins);
  if (findings.has_drill_on_partner && !partner().empty()) {
    drill_notes_.runs_on_partner = true;
    partners_note_->check(partner(), [this] { drill_notes_.runs_on_partner = false; });
  }
  free_bytes_ = findings.free_bytes;
  kept_.set_found(std::move(findings.kept));
  const undo::UndoFolder folder{env_.disk, folder_ + kLogFolder};
  undo::Recovered& found = findings.log;
  for (auto& span : found.spans) {
    if (!findings.layers_of_format_1.contains(span->first())) continue;
    proto::IndexHeader about;
    about.set_file_bytes(span->disk_bytes());
    proto::LayerHeader& header = *about.mutable_first() = span->header();
    header.mutable_point()->set_epoch(header.epoch());
    *header.mutable_volumes() = volumes_by_layout(header.point(), false);
    undo::Shares shares;
    for (const VolumeId volume : terms_of_view(false).volumes) shares[volume] = {header.number()};
    set_shares(header, shares);
    span = std::make_shared<undo::Span>(folder, about, undo::Span::Form::kUnread);
  }
  past_ = std::make_unique<Past>(env_, store_, folder, found, origins_.grafted_at);
  window_ = std::make_unique<Window>(
      env_, *past_, *cleaner_, config_.history,
      Window::Copy{[this]() -> const config::Shard& { return config_.shards.at(shard_); },
                   std::bind_front(&HistoryService::still_has, this),
                   std::bind_front(&HistoryService::has_changed_unseen, this),
                   [this](const proto::Point& point, std::optional<VolumeId> volume) {
                     return shelf_->endings().undoes(point, volume);
                   },
                   folder_ + kRegainedPointsFile, store_.id()},
      found, findings.regained_points);
  const auto expiry =
      std::make_shared<UndoExpiry>(env_, config_, config_.nodes.at(node_).site, shard_);
  auto shelf = Shelf::open(
      env_, *past_,
      {shard_, folder_ + kShelfFile, store_.id(), std::bind_front(&HistoryService::still_has, this),
       std::bind_front(&HistoryService::has_changed_unseen, this),
       std::bind_front(&HistoryService::make_view, this),
       std::bind_front(&HistoryService::partner, this),
       std::bind_front(&HistoryService::is_needed_by_a_rollback, this),
       std::bind_front(&UndoExpiry::allows, expiry), [this] { window_->end_undone(); }},
      findings.shelf);
  TRY(shelf);
  shelf_ = std::move(*shelf);
  if (!shelf_->endings().all().undone().empty()) window_->end_undone();
  const std::uint64_t spare_bytes = kept_free_bytes() + store_.capacity();
  ShelfLeveller::Copy copy{shard_,
                           std::bind_front(&HistoryService::partner, this),
                           std::bind_front(&HistoryService::as_own, this),
                           std::bind_front(&HistoryService::present_beside, this),
                           std::bind_front(&HistoryService::make_view, this),
                           [=, this] {
                             watch_soon();  // It is asked again and again.
                             return free_bytes_ != UINT64_MAX && free_bytes_ > spare_bytes;
                           },
                           spare_bytes,
                           [this] {
                             const std::string& site = config_.nodes.at(node_).site;
                             return config::seats_of(config_.shards.at(shard_), site).extra ==
                                    node_;
                           },
                           std::bind_front(&HistoryService::may_regain_points_from, this),
                           std::bind_front(&HistoryService::doubts, this)};
  leveller_ = std::make_unique<ShelfLeveller>(env_, *past_, *shelf_, *cleaner_, copy);
  point_leveller_ = std::make_unique<PointLeveller>(env_, *past_, *window_, *cleaner_, copy);
  lost_ = std::make_unique<LostBlocks>(env_, past_->log());
  const OwnPast own{*past_, *shelf_, *window_, *lost_, *cleaner_};
  mender_ = std::make_unique<PastMender>(env_, own, copy);
  // What both have comes from the site's other copy, and only once.
  copy.present = [this](const proto::State& giver) {
    const bool is_busy = leveller_->is_regaining() || point_leveller_->is_regaining();
    return is_busy ? std::nullopt : present_beside(giver);
  };
  copy.may_regain_points_from = [this](const proto::State&) { return !awaits_comparison(); };
  offers_ = std::make_unique<Offers>(env_, own, copy);
  offering_ = std::make_unique<Offering>(env_, shard_, *shelf_,
                                         std::bind_front(&HistoryService::past_to_offer, this));
  if (!found.spans.empty() || shelf_->is_unstored()) watch_soon();
  return {};
}

Status HistoryService::follow(ship::Inbox& inbox, const ship::Vitals& vitals, bool is_second_copy) {
  const auto& [record, image, kept, takes_cuts] = inbox.commitment();
  // A restart in mid-promotion finds the new epoch's record, with the old one's image and history.
  const bool is_being_promoted =
      image && image->cut().name().number() != 0 && record.committed().number() == 0;
  const std::uint64_t epoch = record.epoch().number() - (is_being_promoted ? 1 : 0);
  if (const std::uint64_t before = std::exchange(epoch_, epoch); before != epoch) {
    pledged_cut_ = 0;
    first_commit_.reset();
    window_->enter_epoch(epoch);
    if (!image || image->cut().name().number() == 0) window_->end_pledge();
  }
  if (has_had_its_last_cut(record)) window_->enter_epoch(UINT64_MAX);
  // One that could not go back was rebuilt, and the owner would regain from it what was discarded.
  if (const wire::Epoch& now = record.epoch();
      is_second_copy && now.has_back_to() && wire::began_with(now, shard_)) {
    proto::Undone undone;
    undone.set_epoch(epoch_gone_back_to(now, window_->points()));
    undone.set_cut(now.back_to().number());
    undone.set_by_epoch(now.number());
    end_undone(undone);
  }
  inbox_ = &inbox;
  vitals_ = &vitals;
  image_ = image;
  whole_members_.reset();
  is_second_copy_ = is_second_copy;
  limit_old_content();
  received_until_ = store_.head();
  applied_cut_ = 0;
  trims_ = std::make_unique<WaitingTrims>(store_);
  if (!is_second_copy)
    inbox.watch_trims(role_.guard([this](const Extent& trim) { trims_->add(trim); }));
  if (!is_second_copy && record.committed().number() != 0) {
    std::vector<Extent> volumes;
    for (const VolumeId volume : terms_of_view(false).volumes) {
      if (const auto size = store_.volume_size(volume)) volumes.push_back({volume, 0, *size});
    }
    trims_->find_earlier(std::move(volumes));
  }
  if (!kept.empty()) watch_soon();
  if (is_second_copy || partner().empty()) return {};
  borrower_.emplace(env_, Borrower::Copy{inbox, kept_, image_, layout_, [this] { hold(); }},
                    *cleaner_, shard_, partner(), folder_ + kBorrowedFolder, kept_free_bytes());
  borrower_->follow();
  return {};
}

void HistoryService::note_applied_cut() {
  if (!image_ || std::min(store_.imaged(), store_.applied()) < Lsn{image_->lsn()}) return;
  applied_cut_ = image_->cut().name().number();
}

void HistoryService::on_store_progress() {
  if (last_commit_) last_commit_->on_store_progress();
  if (inbox_ == nullptr) return;
  note_applied_cut();
  if (!callers_.empty() && !inbox_->commitment().takes_cuts) {
    for (const auto& held : inbox_->unsynced_cuts()) offer(point_of(held), Lsn{held.lsn()});
  }
  if (std::exchange(received_until_, store_.head()) < store_.head()) {
    received_at_ = env_.clock.boot();
  }
}

void HistoryService::leave(const Error& reason) {
  borrower_.reset();
  trims_.reset();
  if (leveller_) leveller_->interrupt();
  if (point_leveller_) point_leveller_->give_up();
  if (offers_) stop_taking();
  is_serving_ = is_inheriting_ = long_write_waits_ = false;
  inbox_ = nullptr;
  if (past_) past_->recorder()->leave_free(0);
  image_.reset();
  newest_complete_.Clear();
  held_back_ = {};
  hold_timer_->cancel();
  rest_timer_.reset();
  const Error why{reason.message.empty() ? "the site is being promoted" : reason.message, EIO};
  if (last_commit_) last_commit_->end_view(why);
  end_drill(why);
  for (auto& [id, caller] : callers_) {
    if (caller.snapshot) caller.snapshot->end(why);
  }
  last_commit_.reset();
  received_at_.reset();
  for (auto& [id, caller] : callers_) reply(id, std::unexpected(why));
  role_.renew();
}

void HistoryService::begin_serving() {
  is_serving_ = true;
  long_write_waits_ = false;
  epoch_ = 0;
  window_->enter_epoch(UINT64_MAX);
  window_->end_pledge();
  limit_old_content();
  kept_.follow({});
}

void HistoryService::hold() { hold_timer_->set(kLongestHold); }

void HistoryService::release() {
  hold_timer_->cancel();
  if (held_back_) std::exchange(held_back_, {})();
}

void HistoryService::on_stored(const ship::Commitment& stored, Callback<> apply) {
  kept_.follow(stored.kept, wire::cuts_to_keep(stored.record));
  if (!stored.kept.empty() && !watch_timer_->is_set()) watch_timer_->set(0ns);
  const std::uint64_t committed = stored.record.committed().number();
  if (!first_commit_ && committed != 0) first_commit_ = committed;
  if (has_had_its_last_cut(stored.record)) window_->enter_epoch(UINT64_MAX);
  if (inbox_ == nullptr || !stored.image) return apply();
  if (hold_timer_->is_set() && store_.head() - store_.applied() < store_.capacity() / 2) {
    held_back_ = [this, stored, apply = std::move(apply)]() mutable {
      on_stored(stored, std::move(apply));
    };
    return;
  }
  pass_cuts(stored);
  image_ = stored.image;
  if (borrower_) borrower_->follow();
  apply();
}

void HistoryService::pass_cuts(const ship::Commitment& stored) {
  const wire::Members members = members_of(stored.record);
  auto is_whole_image = [&](const ship::proto::HeldCut& held) {
    return wire::has_two_images(stored.record) &&
           wire::cut_of(held.cut().name()) == wire::cut_of(stored.record.members().whole().cut());
  };
  auto pass = [&](const ship::proto::HeldCut& held, const wire::Members& shards, bool is_stop) {
    // An earlier one has been folded into staging, or applied in a first copy.
    if (Lsn{held.lsn()} < store_.scheduled()) return;
    proto::Point point = point_of(held);
    *point.mutable_members() = shards;
    if (config_.history.window != 0ns && Lsn{held.lsn()} >= past_->earliest() &&
        !awaits_comparison()) {
      window_->on_cut(point, Lsn{held.lsn()}, is_stop,
                      [&] { return volumes_by_layout(point, false); });
      watch_soon();
    }
    offer(point, Lsn{held.lsn()});
  };
  if (image_ && whole_members_ &&
      (is_whole_image(*image_) ||
       is_long_before(image_->cut().name(), stored.image->cut().name()))) {
    pass(*image_, *whole_members_, true);
  }
  const std::uint64_t number = stored.image->cut().name().number();
  for (const ship::proto::HeldCut& held : inbox_->cuts()) {
    if (held.cut().name().number() >= number) break;
    pass(held, members, is_whole_image(held));
  }
  // The inbox does not list a cut that came after its commit.
  if (number != 0) pass(*stored.image, members, is_whole_image(*stored.image));
  const bool is_whole = number != 0 && number == stored.record.committed().number() &&
                        !wire::has_two_images(stored.record);
  whole_members_ = is_whole ? std::optional(members) : std::nullopt;
}

void HistoryService::set_long_write_waits(bool waits) {
  long_write_waits_ = waits;
  if (waits && last_commit_) std::ignore = last_commit_->view();
}

void HistoryService::follow_second_copies(const wire::CutName* committed,
                                          const std::function<void(Lsn)>& apply) {
  if (committed == nullptr) return last_commit_.reset();
  if (!last_commit_) {
    last_commit_.emplace(env_.loop, store_, [this, apply](const proto::Point& point, Lsn lsn) {
      auto snapshot = take_snapshot(point, lsn);
      if (snapshot) apply(lsn);
      return snapshot;
    });
  }
  last_commit_->on_commit(*committed);
}

bool HistoryService::on_complete(const cut::CompleteCut& cut) {
  if (last_commit_) last_commit_->on_complete(cut);
  newest_complete_ = wire::name_of(cut.cut);
  newest_complete_lsn_ = cut.lsn;
  if (callers_.empty()) return false;
  proto::Point point;
  *point.mutable_cut() = newest_complete_;
  return offer(point, cut.lsn);
}

proto::Point HistoryService::point_of(const ship::proto::HeldCut& held) const {
  proto::Point point;
  *point.mutable_cut() = held.cut().name();
  point.set_epoch(epoch_);
  point.set_source_lsn(held.source_position().lsn());
  point.set_unix_ms(ship::unix_ms_of(env_.clock, held.cut()));
  return point;
}

undo::PastVolumes HistoryService::volumes_by_layout(const proto::Point& point,
                                                    bool with_withheld) const {
  const Lsn lsn{point.has_source_lsn() ? point.source_lsn() : UINT64_MAX};
  const ship::proto::Layout then = ship::layout_at(layout_(), lsn);
  undo::PastVolumes volumes;
  for (const ship::proto::Volume& volume : then.volumes()) {
    const VolumeId id = volume_id(volume.name());
    const auto size = store_.volume_size(id);
    if (!size || !volume.has_whole_from() || has_other_file_(volume)) continue;
    if (volume.is_withheld() && !with_withheld) continue;
    proto::PastVolume& past = *volumes.Add();
    past.set_name(volume.name());
    past.set_size(std::min(*size, ship::size_of(volume)));
    past.set_born(volume.born());
    past.set_reborn_as(store_.reborn_as(id));
    past.set_serial(origins_.serial_of(id));
  }
  return volumes;
}

std::optional<proto::PastVolume> HistoryService::as_own(proto::PastVolume volume) const {
  volume.set_reborn_as(store_.reborn_as(volume_id(volume.name())));
  volume.set_serial(origins_.serial_of(volume_id(volume.name())));
  return still_has(volume) ? std::optional(volume) : std::nullopt;
}

bool HistoryService::awaits_apply_limit() const {
  return store_.imaged() < store_.scheduled() && image_ && Lsn{image_->lsn()} >= store_.scheduled();
}

bool HistoryService::awaits_comparison() const {
  proto::State state;
  tell_trust_(state);
  return inbox_ != nullptr && state.follows_a_trust() && rule_holds("a-trusted-file-has-no-past");
}

// A copy that has missed a promotion may still have points which that undid.
bool HistoryService::may_regain_points_from(const proto::State& partner) const {
  if (awaits_comparison() || !present_beside(partner)) return false;
  if (inbox_ != nullptr && !is_second_copy_ && inbox_->commitment().takes_cuts) {
    return partner.is_standby() && partner.epoch() == epoch_;
  }
  return !partner.is_standby() && (partner.has_second_copy() || partner.has_newest());
}

// Any moment would give the right content, but a stale one would have all that it lacks saved too.
std::optional<Lsn> HistoryService::present_beside(const proto::State& partner) const {
  if (awaits_apply_limit() || window_->is_pledged()) return std::nullopt;
  if (inbox_ == nullptr || !inbox_->commitment().takes_cuts) {
    const bool is_whole = inbox_ == nullptr ? is_serving_ : ship::is_exact(inbox_->durable());
    if (!is_whole || store_.imaged() < store_.scheduled()) return std::nullopt;
    return past_->earliest();
  }
  if (!image_ || Lsn{image_->lsn()} < past_->earliest()) return std::nullopt;
  const std::uint64_t cut = image_->cut().name().number();
  if (cut == 0 && !is_second_copy_) return std::nullopt;
  if (cut + kMostCutsBehindToRegain < partner.image_cut().number()) return std::nullopt;
  return Lsn{image_->lsn()};
}

std::vector<proto::NamedSnapshot> HistoryService::snapshots() const {
  proto::State state;
  shelf_->describe(state);
  return snapshots_in(state);
}

bool HistoryService::is_needed_by_a_rollback(const proto::NamedSnapshot& about) const {
  auto may_be_half_done = [this](const proto::PastVolume& past) {
    const ship::proto::Volume* now = ship::find_volume(layout_(), past.name());
    return now != nullptr && now->is_withheld() && ship::is_life_of_an_older_promotion(now->life());
  };
  return ship::needs_snapshot(layout_(), about.id(), about.name()) ||
         (ship::is_name_of_an_undo(about.name()) &&
          std::ranges::any_of(about.volumes(), may_be_half_done));
}

bool HistoryService::still_has(const proto::PastVolume& volume) const {
  const VolumeId id = volume_id(volume.name());
  const ship::proto::Volume* now = ship::find_volume(layout_(), volume.name());
  return now != nullptr &&
         std::ranges::count(config_.shards.at(shard_).volumes, volume.name(),
                            &config::Volume::name) > 0 &&
         known_birth(now->born()) == known_birth(volume.born()) &&
         store_.reborn_as(id) == volume.reborn_as() && store_.volume_size(id) >= volume.size();
}

bool HistoryService::has_changed_unseen(const proto::PastVolume& volume) const {
  return origins_.serial_of(volume_id(volume.name())) != volume.serial() && still_has(volume) &&
         origins_.serials.contains(volume_id(volume.name())) &&
         rule_holds("a-trusted-file-has-no-past");
}

undo::PastVolumes HistoryService::volumes_at(const proto::Point& point) const {
  if (point.epoch() == epoch_) return volumes_by_layout(point, true);
  undo::PastVolumes volumes;
  if (const Window::Step* step = window_->find(point.cut())) {
    for (const proto::PastVolume& volume : step->volumes) {
      if (still_has(volume)) *volumes.Add() = volume;
    }
  }
  return volumes;
}

undo::PastVolumes HistoryService::volumes_of_view(const Caller& caller) const {
  undo::PastVolumes volumes;
  for (const proto::PastVolume& volume :
       caller.volumes ? *caller.volumes : volumes_by_layout(caller.snapshot->point(), false)) {
    if (caller.snapshot->hold()->has(volume_id(volume.name()))) *volumes.Add() = volume;
  }
  return volumes;
}

Status HistoryService::check_whole(const wire::CutName& cut) const {
  const Window::Step* step = window_->find(cut);
  if (step == nullptr) return fail("its history does not hold cut {}", cut.number());
  if (!step->point.evicted().empty()) {
    return fail("its history no longer holds cut {} of {}", cut.number(), step->point.evicted(0));
  }
  for (const proto::PastVolume& volume : volumes_at(step->point)) {
    if (step->hold->has(volume_id(volume.name()))) continue;
    return fail("its history no longer holds cut {} of {}", cut.number(), volume.name());
  }
  return {};
}

bool HistoryService::offer(const proto::Point& point, Lsn lsn) {
  bool was_awaited = false;
  for (auto& [id, caller] : callers_) {
    if (!caller.awaited || !reaches(point.cut(), *caller.awaited)) continue;
    was_awaited = true;
    const auto snapshot = take_snapshot(point, lsn, caller.pin.is_lasting());
    caller.snapshot = snapshot.value_or(nullptr);
    if (snapshot && inbox_ != nullptr) caller.snapshot->track_changes();
    if (snapshot && inbox_ != nullptr && caller.pin.with_partings()) {
      caller.awaited.reset();
      go_back_to_kept(id, partings_before(point.cut()));
      continue;
    }
    reply(id, snapshot ? Status{} : std::unexpected(snapshot.error()));
  }
  return was_awaited;
}

undo::Hold::Terms HistoryService::terms_of_view(bool is_lasting) const {
  undo::Hold::Terms terms{.kind =
                              is_lasting ? undo::Hold::Kind::kSnapshot : undo::Hold::Kind::kView};
  for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
    terms.volumes.insert(volume_id(volume.name));
  }
  return terms;
}

Result<std::shared_ptr<Snapshot>> HistoryService::take_snapshot(const proto::Point& point, Lsn lsn,
                                                                bool is_lasting) {
  if (lsn < past_->earliest()) return fail("its volumes have passed cut {}", point.cut().number());
  return make_view(past_->hold(lsn, terms_of_view(is_lasting)), point);
}

std::shared_ptr<Snapshot> HistoryService::make_view(const undo::Held& hold, proto::Point point) {
  // The file has no name, so nothing is left of it after a crash.
  auto make_scratch = [&disk = env_.disk,
                       path = folder_ + "/view"]() -> Result<std::shared_ptr<env::File>> {
    auto scratch = disk.open(path, env::OpenMode::kCreate);
    TRY(scratch);
    TRY(disk.remove(path));
    return scratch;
  };
  const undo::ViewLimits limits{config_.history.view_size, config_.history.view_memory};
  watch_soon();
  return std::make_shared<Snapshot>(
      store_, *cleaner_, std::make_shared<undo::View>(past_->log(), hold, make_scratch, limits),
      std::move(point));
}

bool HistoryService::follows_layout(const std::string& name) const {
  return name == drill_export(undo::volume_of_export(name)) && !drill_volumes_;
}

Result<std::shared_ptr<nbd::Export>> HistoryService::open(const std::string& name) {
  if (!repair_.expired()) return std::unexpected(Error{"a repair is under way: try again", EAGAIN});
  if (name.starts_with("snapshot-")) return shelf_->open(name);
  const std::string volume = undo::volume_of_export(name);
  if (drill_ && name == drill_export(volume)) {
    const Snapshot& view = drill_->snapshot();
    for (const proto::PastVolume& past :
         drill_volumes_ ? *drill_volumes_ : volumes_at(view.point())) {
      if (past.name() == volume && view.hold()->has(volume_id(volume))) {
        return drill_->open(volume_id(volume), past.size());
      }
    }
    return std::unexpected(Error{"the drill's cut lacks this volume", EPERM});
  }
  const bool has_ended = !drill_notes_.ended_because.empty();
  return std::unexpected(Error{
      has_ended ? "the drill has ended: " + drill_notes_.ended_because : "no such drill is running",
      ENOENT});
}

std::string HistoryService::drill_export(const std::string& volume) const {
  if (!drill_) return "";
  return undo::drill_export_name(drill_->snapshot().point().cut().number(), drill_id_, volume);
}

std::optional<std::uint64_t> HistoryService::drill_written_bytes() const {
  return drill_ ? std::optional(drill_->written_bytes()) : std::nullopt;
}

// Empty if every earlier drill of that cut showed just what a new one does. A copy knows only
// its own drills, and a client's address may move to the other, so only the home goes without.
std::string HistoryService::id_for_drill_at(std::uint64_t cut) const {
  const bool is_home = config_.shards.at(shard_).home.at(config_.nodes.at(node_).site) == node_;
  const bool is_unwritten = first_commit_ && cut > *first_commit_ && !written_drills_.contains(cut);
  // Another epoch may have a cut of that number, and a clone may have fewer volumes.
  return is_home && is_unwritten && !drill_volumes_ ? ""
                                                    : fmt::format("{:x}", env_.clock.wall() / 1us);
}

void HistoryService::end_drill(const Error& reason) {
  if (!drill_) return;
  partners_note_->stop_telling();
  if (drill_->written_bytes() != 0) {
    written_drills_.insert(drill_->snapshot().point().cut().number());
  }
  env_.log.info("{}: the drill ends: {}", shard_, reason.message);
  drill_notes_.ended_because = reason.message;
  std::exchange(drill_, nullptr)->snapshot().end({"the drill has ended: " + reason.message, EIO});
}

Lsn HistoryService::committed_lsn() const {
  return inbox_ != nullptr && inbox_->commitment().image ? Lsn{inbox_->commitment().image->lsn()}
                                                         : Lsn{};
}

std::uint64_t HistoryService::unsaved_bytes(bool only_committed) const {
  if (inbox_ == nullptr) return 0;
  const Lsn until = only_committed ? committed_lsn() : store_.head();
  return kept_.unsaved_bytes(until) + trims_->bytes_until(until);
}

void HistoryService::describe(admin::proto::ShardStatus& status) const {
  if (received_at_) status.set_silence_ns((env_.clock.boot() - *received_at_).count());
  if (inbox_ != nullptr && config_.history.window != 0ns) {
    if (!is_second_copy_) window_->describe(*status.mutable_history());
    // That is only since when this copy has had it. The layout tells better, unless it was
    // restored.
    for (const ship::proto::Volume& volume : layout_().volumes()) {
      if (ship::is_whole_between_restores(volume)) {
        status.mutable_whole_since_cut()->erase(volume.name());
      }
    }
  }
  describe_problems(status);
  if (waits_for_snapshots()) {  // What is still to come may replace as much old content.
    const std::uint64_t floor = bytes_free_of_snapshots();
    status.set_space_wanted_bytes(2 * status.space_wanted_bytes() + floor -
                                  std::min(floor, free_bytes_));
  }
  if (!status.has_keeping()) return;
  const bool is_elsewhere =
      std::ranges::any_of(config_.shards.at(shard_).volumes,
                          [&](const auto& one) { return one.paths.contains(node_); });
  kept_.describe(committed_lsn(), is_elsewhere, *status.mutable_keeping());
  status.mutable_keeping()->set_free_bytes(free_bytes_ == UINT64_MAX ? 0 : free_bytes_);
}

}  // namespace tidemark::history
