#include "node/receiving.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "group/placement.h"
#include "node/found_data.h"
#include "node/last_image.h"
#include "node/layouts.h"
#include "source/source_site.h"
#include "status/coverage.h"
#include "status/problem_code.h"
#include "status/two_images.h"
#include "store/run_ends.h"
#include "takeover/handover.h"
#include "wire/images.h"
#include "wire/members.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

using ship::proto::HeldCut;
using ship::proto::Volume;

constexpr Nanos kEnquiryInterval = 2s;
constexpr Nanos kRoomInterval = 2s;
constexpr Nanos kRoomIntervalWhileFilling = 50ms;
constexpr std::size_t kMostCutsOnTheirWay = 16;

// An owner lists them all, down to a place without a run. The door gives only the last two.
std::vector<store::Position> runs_in(const ship::proto::Follow& order,
                                     const std::vector<store::Position>& known) {
  std::vector<store::Position> told = ship::from_wire(order.run_ends());
  if (told.size() != 2 || told.back().incarnation == 0) return told;
  return store::with_next_run(known, told.back(), told.front());
}

}  // namespace

Status Receiving::follow() {
  if (copy_.site() == wire::Role::kSource && (copy_.is_owner() || is_of_last_epoch())) {
    return drain();
  }
  if (is_current()) {
    follow_commits();
    follow_rejoin();
    judge_folder();
    return {};
  }
  if (replica_ || state().record().epoch().number() != copy_.epoch() ||
      state().record().deposed()) {
    if (!state().has_layout()) TRY(take_new_files(copy_.layout()));
    copy_.give_up_image(copy_.record.epoch());
    *state().mutable_record() = copy_.record;
    copy_.disk.begin_refill();
    // A later config must not pass for what the stream held.
    *state().mutable_layout() = copy_.layout();
    copy_.change_role(copy_.why_not_serving());
    return {};
  }
  if (!take_store()) return {};
  if (state().diverged_epoch() != 0 && !state().has_fork()) {  // 0.1.0 began this rejoin.
    proto::Fork& fork = *state().mutable_fork();
    *fork.mutable_layout() = copy_.layout();
    fork.set_salvaged_epoch(state().diverged_epoch());
    fork.set_begin(std::to_underlying(store().head()));
    copy_.change_role(copy_.why_not_serving());
    return {};
  }
  if (drop_removed_volumes(copy_)) {  // A stand-in sends no layout that would.
    copy_.change_role(copy_.why_not_serving());
    return {};
  }
  TRY(start());
  // What follows its last whole batch is gone, and new records will lie across those places.
  if (const Lsn end = replica_->inbox().durable_end(); Lsn{state().unpromoted().begin()} > end) {
    state().mutable_unpromoted()->set_begin(std::to_underlying(end));
    copy_.change_role(copy_.why_not_serving());
    return {};
  }
  replica_->inbox().on_record(copy_.record);
  follow_rosters();
  follow_rejoin();
  judge_folder();
  enquiry_timer_->set(kEnquiryInterval);
  copy_.events.on_phase();
  return {};
}

void Receiving::follow_rosters() {
  if (copy_.site() != wire::Role::kStandby || !is_current() || copy_.other_copy().empty()) return;
  const config::Seats& seats = config::seats_of(copy_.shard, copy_.node.site);
  const bool is_extra = copy_.is_extra();
  replica_->set_copies(copy_.other_copy(), seats.former.empty() && !is_extra ? seats.extra : "",
                       is_extra);
  if (is_extra && !replica_->follows_partner()) copy_.hang_up();
  if (is_extra && seats.former.empty()) return room_timer_->set(kRoomIntervalWhileFilling);
  room_timer_->cancel();
  replica_->set_cramped(false);
}

// A promotion stores the new epoch with the old one's cut, before it has finished.
bool Receiving::is_of_last_epoch() const {
  const wire::SiteRecord& stored = state().record();
  if (stored.epoch().number() != copy_.epoch())
    return stored.epoch().number() + 1 == copy_.epoch() && state().has_record();
  return is_a_cut(state().image()) && stored.committed().number() == 0;
}

void Receiving::follow_commits() {
  ship::Inbox& inbox = replica_->inbox();
  const std::uint64_t term = inbox.commitment().record.committed().term();
  inbox.on_record(copy_.record);
  // Its caller may be long dead, with cuts on their way that are older than the committed one.
  if (inbox.commitment().record.committed().term() != term && !inbox.is_in_step() &&
      rule_holds("hang-up-on-an-older-term")) {
    copy_.hang_up();
  }
}

void Receiving::follow_rejoin() {
  const std::string& site = copy_.node.site;
  const bool is_under_way = wire::feeds_second_copies(copy_.record, site) &&
                            !wire::awaits_rejoin(copy_.record, site) &&
                            rule_holds("a-second-copy-ships-for-a-dead-owner");
  replica_->set_rejoining_copies(
      is_under_way
          ? group::Placement(copy_.config, copy_.record.epoch(), copy_.shard).standby_copies()
          : std::vector<std::string>{});
}

bool Receiving::lacks_a_commit() const {
  if (!takes_cuts()) return first_channel_.has_value();
  const ship::Inbox& inbox = replica_->inbox();
  const wire::SiteRecord& record = copy_.record;
  if (wire::is_member(record, copy_.shard.name)) {
    return record.committed().number() != 0 && !inbox.find(record.committed());
  }
  const auto& last_cuts = record.members().whole().last_cuts();
  const auto last = last_cuts.find(std::to_underlying(wire::shard_id(copy_.shard.name)));
  return last != last_cuts.end() && std::max(inbox.last_cut(), inbox.image_cut()) < last->second;
}

// A copy that lacks a commit was away, or is an old folder beside adopted files that have the only
// image. So it leaves them alone until someone is there to bring it up to date.
void Receiving::judge_folder() {
  if (copy_.disk.has_been_in_step() || !copy_.is_informed || !is_settled()) return;
  if (!lacks_a_commit()) return copy_.disk.note_in_step();
  if (replica_->follows_partner()) return store().release_adopted_files();
  if (replica_->is_connected()) store().release_adopted_files_warily();
}

Status Receiving::drain() {
  if (!replica_ && !take_store()) return {};
  if (!replica_) TRY(start());
  copy_.hang_up();
  is_draining_ = true;
  if (is_drained()) copy_.settle_soon();
  return {};
}

std::optional<Promoting::Cuts> Receiving::cut_to_promote() const {
  const wire::Epoch& epoch = copy_.record.epoch();
  const ship::Inbox& inbox = replica_->inbox();
  const bool is_covered = wire::began_with(epoch, copy_.shard.name);
  const ship::KeptCuts kept = inbox.find_all(wire::cuts_to_return_to(epoch));
  auto held = inbox.find(epoch.parent_cut());
  if (epoch.has_newest_cut() && ship::find_kept(kept, epoch.parent_cut()) != nullptr) {
    if (const auto newest = inbox.find(epoch.newest_cut())) held = newest;
    if (!held) held = inbox.commitment().image;
  }
  if (!held && (!is_covered || (copy_.is_owner() && !rule_holds("serve-only-the-promoted-cut")))) {
    held = inbox.commitment().image;
    // A copy that was away may hear only now that a later cut of its journal was committed.
    for (const ship::proto::KeptCut& one : kept) {
      const auto found = inbox.find(one.held().cut().name());
      if (found && (!held || found->lsn() > held->lsn())) held = found;
    }
  }
  if (!copy_.is_owner() && !is_covered && !(held && is_a_cut(*held))) return std::nullopt;
  if (!held && !is_covered) {  // What it has of a first copy.
    held.emplace().set_lsn(std::to_underlying(store().head()));
    held->mutable_source_position()->set_lsn(UINT64_MAX);
  }
  return held.transform([&](const HeldCut& last) { return Promoting::Cuts{last, kept}; });
}

bool Receiving::take_store() {
  if (state().diverged_epoch() == 0) return copy_.take_store();
  rejoin::Remains::Options options{
      .layout = state().fork().layout(),
      .listed_until = state().has_fork() ? Lsn{state().fork().begin()} : store().head(),
      .set_aside = copy_.disk.set_aside()};
  const auto backlog = copy_.take_store_with(rejoin::Remains::wants(
      copy_.env.loop, store(), options, copy_.disk.backlog_folder(state().diverged_epoch())));
  if (!backlog) return false;
  remains_ = rejoin::Remains::open(copy_.env.loop, store(), std::move(options), *backlog, {});
  return true;
}

Status Receiving::start() {
  ShardDisk& disk = copy_.disk;
  ship::Commitment stored{state().record()};
  if (state().has_image()) stored.image = state().image();
  if (!is_a_cut(state().image())) state().clear_kept();
  TRY(disk.history().kept().open(*state().mutable_kept()));
  stored.kept = state().kept();
  const bool is_second_copy =
      copy_.site() == wire::Role::kSource && (!copy_.is_owner() || copy_.last_move().number() != 0);
  stored_owner_ = wire::last_move(state().record().epoch(), copy_.shard.name);
  // By what is stored alone: its journal may still name cuts that the volumes have passed.
  stored.takes_cuts = !is_second_copy || state().has_image() || is_of_last_epoch() ||
                      wire::feeds_second_copies(state().record(), copy_.node.site);

  standby::Replica::Events events;
  events.store = std::bind_front(&Receiving::store_commitment, this);
  events.on_offer = [this] { copy_.events.on_offer(); };
  events.is_cut_off = [this] { return copy_.events.is_cut_off(); };
  events.on_settled = [this] {
    if (is_draining_) copy_.settle_soon();
  };
  if (is_second_copy) {
    events.read_tail = [this](std::uint64_t id, Lsn from, Lsn to,
                              Callback<Result<mirror::proto::Tail>> done) {
      if (!is_current()) return done(fail("the epoch has ended"));
      copy_.events.source().station().keeper().read(copy_.shard.name, id, from, to,
                                                    std::move(done));
    };
  }
  events.changes = [this, is_second_copy](const ship::proto::ChangesRequest& request,
                                          Callback<ship::proto::Changes> done) {
    auto needs_refill = std::bind_front(&ShardDisk::needs_refill, &copy_.disk);
    if (std::ranges::any_of(state().layout().volumes(), needs_refill)) return done({});
    if (remains_) return remains_->changes(request, std::move(done));
    // At the cut that was promoted, it has changed nothing. Its own last image may be another.
    ship::proto::Changes none;
    none.set_is_known(is_second_copy && state().has_image() && !is_a_cut(state().image()) &&
                      wire::began_with(copy_.record.epoch(), copy_.shard.name));
    done(none);
  };

  auto replica = standby::Replica::start(copy_.env, store(), copy_.terms(),
                                         is_second_copy ? "" : copy_.other_copy(),
                                         std::move(stored), std::move(events));
  TRY(replica);
  replica_ = std::move(*replica);
  if (!takes_cuts()) first_channel_ = replica_->inbox().durable().channel();
  if (is_second_copy) room_timer_->set(kRoomInterval);
  if (is_second_copy) store().keep_ready_for_graft();
  return disk.history().follow(replica_->inbox(), replica_->vitals(), is_second_copy);
}

void Receiving::store_commitment(const ship::Commitment& commitment, Callback<> done) {
  ShardDisk& disk = copy_.disk;
  *state().mutable_record() = commitment.record;
  *state().mutable_kept() = commitment.kept;
  if (commitment.image && is_a_cut(*commitment.image)) {
    *state().mutable_image() = *commitment.image;
    note_whole_volumes(*commitment.image);
    end_old_content(Lsn{commitment.image->lsn()});
  }
  disk.save_state([&disk, commitment, done = std::move(done)]() mutable {
    disk.history().on_stored(commitment, std::move(done));
  });
}

// From `lsn` of its journal on, the copy holds nothing but the source's content.
void Receiving::end_old_content(Lsn lsn) {
  ShardDisk& disk = copy_.disk;
  disk.end_refill();
  disk.end_fork(lsn);
  // At worst it stays until the next promotion.
  if (std::exchange(remains_, nullptr)) disk.run(disk.backlog_removal(), [](const Status&) {});
}

Status Receiving::follow_owner(const ship::proto::Follow& order) {
  auto later = [](const char* why) { return std::unexpected(Error{why, EAGAIN}); };
  if (lacks_room_to_fill())
    return fail("the disk of {} has no room for more of it", copy_.node.name);
  if (room_timer_->is_set()) room_timer_->set(kRoomIntervalWhileFilling);
  const bool sets_aside = state().has_unpromoted() && !state().unpromoted().has_end();
  const bool must_set_aside =
      order.is_foreign() && !sets_aside && rule_holds("a-local-copy-sets-lost-writes-aside");
  if (!takes_cuts() && !must_set_aside) {
    const auto known = ship::from_wire(state().owners_run_ends());
    const auto runs = runs_in(order, known);
    *state().mutable_owners_run_ends() = ship::to_wire(runs);
    // An heir whose list lacked a run that it holds could not tell the standby's history from its
    // own.
    if (std::ranges::equal(runs, known, {}, &store::Position::incarnation,
                           &store::Position::incarnation) ||
        !rule_holds("a-local-copy-stores-each-run-first")) {
      copy_.disk.save_state([] {});
      return unstored_layouts_ == 0 ? Status{} : later("it is storing its owner's runs");
    }
    ++unstored_layouts_;
    copy_.disk.save_state(lifetime_.guard([this] { --unstored_layouts_; }));
    return later("it is storing its owner's runs");
  }
  // A restore takes the later of the two images.
  const bool is_dated = is_a_cut(state().image()) || is_last_image(state().image(), copy_.epoch());
  const std::uint64_t image = is_dated ? state().image().source_position().lsn() : 1;
  if (wire::feeds_second_copies(copy_.record, copy_.node.site) ||
      (state().has_image() && order.committed() < image)) {
    return later("it keeps its image until the other site has a later one");
  }
  if (must_set_aside) {
    copy_.disk.keep_writes_of_lost_disk();
    copy_.env.log.warn("{}: its local copy may hold writes that the owner lacks, which go to {}/{}",
                       copy_.shard.name, copy_.disk.folder(), state().unpromoted().folder());
  }
  *state().mutable_record() = copy_.record;
  state().clear_image();
  copy_.change_role({"it is becoming a local copy"});
  return later("it is becoming a local copy");
}

// Only the owner names a channel, and it calls a copy exact only once that has its own content.
void Receiving::note_catching_up() {
  const ship::proto::Progress& held = replica_->inbox().durable();
  if (!first_channel_ || held.channel() == first_channel_ || !ship::is_exact(held)) return;
  first_channel_.reset();
  end_old_content(store().durable());
  copy_.disk.save_state([] {});
}

void Receiving::on_store_progress() {
  if (!replica_) return;
  copy_.disk.history().on_store_progress();
  replica_->inbox().on_store_progress();
  note_catching_up();
  judge_folder();
  if (may_drop_staging()) copy_.env.loop.post(lifetime_.guard([this] { drop_staging(); }));
}

// A promotion drops it anyway, and one that holds a committed cut stops the store.
bool Receiving::may_drop_staging() const {
  const auto from = store().damaged_staging();
  if (!from || !is_settled() || !replica_->inbox().is_settled()) return false;
  const auto& image = replica_->inbox().commitment().image;
  return image && Lsn{image->lsn()} == *from && rule_holds("drop-damaged-staging");
}

// The copy keeps its image, and is sent the rest again.
void Receiving::drop_staging() {
  if (!may_drop_staging()) return;
  copy_.env.log.warn("{}: what it had staged since its last cut is damaged, and is dropped",
                     copy_.shard.name);
  is_dropping_staging_ = true;
  copy_.hang_up();
  enquiry_timer_->cancel();
  copy_.disk.history().leave({"the copy is being opened again"});
  replica_.reset();
  copy_.events.on_offer();
  store().truncate(*store().damaged_staging(), lifetime_.guard([this] {
    copy_.env.loop.post(lifetime_.guard([this] { copy_.reopen(); }));
  }));
}

// A site that has lost its etcd and its disks has forgotten that it was promoted. Both sites then
// wait as standbys, and neither would ever call the other.
void Receiving::ask_the_other_site() {
  auto earlier = std::move(enquiry_);
  if (copy_.site() != wire::Role::kStandby) return;
  enquiry_timer_->set(kEnquiryInterval);
  if (replica_->is_connected() || !rule_holds("an-uncalled-standby-asks-for-the-epoch")) return;
  const std::string& site = copy_.node.site;
  const auto nodes = copy_.config.copies_of(copy_.shard, copy_.config.other_site(site));
  if (earlier) {  // Every copy may be waiting for a source that starts, and handshakes slow that.
    enquiry_ = std::move(earlier);
    enquiry_->aim_at(nodes);
    return enquiry_->ask_again();
  }
  auto on_higher_epoch = [this, site](const wire::Epoch& higher) {
    copy_.env.loop.post(lifetime_.guard([this] { enquiry_.reset(); }));
    // A disk with that very cut may be an old one, which must not serve on this news alone.
    if (higher.source_site() != site || replica_->inbox().find(higher.parent_cut())) return;
    copy_.learn_soon(higher);
  };
  enquiry_ = std::make_unique<notes::NoteClient>(
      copy_.env,
      notes::NoteClient::Question{copy_.shard.name, copy_.epoch(),
                                  [](const auto&) { return notes::Word::kNothing; }},
      nodes, notes::NoteClient::Events{[] {}, on_higher_epoch});
}

// A rejoin sets aside what the volumes of its fork hold.
Status Receiving::take_new_files(const ship::proto::Layout& next) {
  std::vector<const config::Volume*> fresh;
  for (const Volume& volume : next.volumes()) {
    auto is_in = [&](const ship::proto::Layout& layout) {
      const Volume* had = ship::find_volume(layout, volume.name());
      return had != nullptr && !(has_left(copy_, *had) && volume.born() > had->born());
    };
    const config::Volume* configured = configured_as(copy_.shard, volume.name());
    if (configured == nullptr || !configured->paths.contains(copy_.node.name) ||
        is_in(state().layout()) || is_in(state().fork().layout())) {
      continue;
    }
    if (copy_.disk.occupied().contains(volume.name())) {
      const Status allowed = check_may_overwrite(copy_.env.disk, copy_.node, *configured);
      if (!allowed) return refuse_files(allowed.error().message + ". Then restart the node");
    }
    fresh.push_back(configured);
  }
  refusal_.clear();
  for (const config::Volume* volume : fresh) {
    TRY(use_up_the_word(copy_.env.disk, copy_.node, *volume));
  }
  return {};
}

// Only the source would report it, and a second copy hears from its partner.
Status Receiving::refuse_files(const std::string& why) {
  if (std::exchange(refusal_, why) != why) copy_.env.log.warn("{}: {}", copy_.shard.name, why);
  return fail("{}", why);
}

Status Receiving::take_layout(const ship::proto::Layout& theirs) {
  if (copy_.site() == wire::Role::kStandby && lacks_room_to_fill()) {
    return fail("the disk of {} has no room for more of it", copy_.node.name);
  }
  std::vector<std::string> too_large;
  for (const Volume& volume : theirs.volumes()) {
    const config::Volume* configured = configured_as(copy_.shard, volume.name());
    if (configured != nullptr && configured->size >= ship::size_of(volume)) continue;
    if (configured == nullptr && copy_.events.is_too_large(volume.name())) {
      too_large.push_back(volume.name());
      continue;
    }
    return fail(
        "the sites' configs differ, as that of {} lacks volume {} at its present size: "
        "give both the same file, and run `tidemark reload`",
        copy_.node.name, volume.name());
  }
  if (!too_large.empty()) {
    return std::unexpected(Error{fmt::format("{} cannot hold a file as large as volume {}",
                                             copy_.node.name, fmt::join(too_large, ", ")),
                                 EFBIG});
  }
  TRY(take_new_files(theirs));
  const ship::proto::Progress& held = replica_->inbox().durable();
  const ship::proto::Layout next = held.epoch() == copy_.epoch()
                                       ? with_past(theirs, state().layout(), held.exact().lsn())
                                       : theirs;
  const bool is_same_owner =
      wire::same(std::exchange(stored_owner_, copy_.last_move()), copy_.last_move());
  wire::add_moves_of(*state().mutable_record()->mutable_epoch(), copy_.record.epoch());
  const bool is_as_assumed = ship::same(next, copy_.layout()) && is_same_owner;
  const bool has_same_volumes = ship::has_same_files(next, copy_.layout());
  *state().mutable_layout() = next;
  if (is_as_assumed && unstored_layouts_ == 0) {
    promoted_place_.on_owners_call();
    return {};
  }
  if (!has_same_volumes) {
    copy_.change_role({"the shard's volumes have changed"});
  } else if (!is_as_assumed) {
    // It keeps its role, and so its drill, and the views that a restore reads from.
    copy_.hang_up();
    replica_->set_layout(next);
    ++unstored_layouts_;
    copy_.disk.save_state(lifetime_.guard([this] { --unstored_layouts_; }));
  }
  return std::unexpected(Error{"the standby is storing the list of volumes", EAGAIN});
}

mirror::proto::Readiness Receiving::readiness() const {
  mirror::proto::Readiness readiness;
  const mirror::proto::HeirTerms known = takeover::sums_for_heir(copy_.layout());
  readiness.set_layout(known.layout());
  *readiness.mutable_volume_sums() = known.volume_sums();
  if (copy_.disk.mender().follows_a_trust()) {
    readiness.set_problem(
        "a volume that was trusted there has yet to be compared with the owner's");
  }
  if (replica_->is_sick()) readiness.set_problem("its disk is slow, or its processor is starved");
  if (replica_->is_cramped() || store().space_wanted() != 0) {
    readiness.set_problem("its disk has less free space than one journal takes");
  }
  return readiness;
}

void Receiving::measure_room() {
  if (!copy_.is_local_copy() && !copy_.is_extra()) return room_timer_->set(kRoomInterval);
  const auto free = std::make_shared<std::uint64_t>();
  auto measure = [&disk = copy_.env.disk, folder = copy_.disk.folder(), free] {
    *free = disk.free_bytes(folder).value_or(UINT64_MAX);
    return Status{};
  };
  copy_.disk.run(measure, lifetime_.guard([this, free](const Status&) { on_room(*free); }));
}

// An owner that cannot apply its journal soon answers no write. That goes for this copy if it
// inherits, and for the node's own shards, so a copy that is being filled stops short of it.
void Receiving::on_room(std::uint64_t free_bytes) {
  if (!replica_ || (copy_.site() == wire::Role::kStandby && !copy_.is_extra())) return;
  const bool is_filling = replica_->inbox().newest().round() != 0;
  const std::uint64_t to_come = is_filling ? store().capacity() : 0;
  replica_->set_cramped(free_bytes < store().capacity() + to_come);
  room_timer_->set(is_filling || (first_channel_ && replica_->is_connected())
                       ? kRoomIntervalWhileFilling
                       : kRoomInterval);
  if (lacks_room_to_fill()) copy_.hang_up();
}

bool Receiving::lacks_room_to_fill() const {
  return replica_->is_cramped() && replica_->inbox().newest().round() != 0 &&
         (!takes_cuts() || copy_.is_extra()) && rule_holds("a-local-copy-leaves-room");
}

void Receiving::note_whole_volumes(const HeldCut& image) {
  auto& since = *state().mutable_whole_since_cut();
  const std::uint64_t number = image.cut().name().number();
  for (const Volume& volume : state().layout().volumes()) {
    auto is_half_restored = [&](const HeldCut& held) {
      return held.cut().name().number() <= number &&
             ship::is_half_restored_at(volume, Lsn{held.source_position().lsn()});
    };
    // The history also keeps the cuts that lie between two images.
    const bool has_passed_a_restore =
        !volume.restores().empty() && replica_ &&
        std::ranges::any_of(replica_->inbox().cuts(), is_half_restored);
    if (!volume.has_whole_from() || volume.whole_from() > image.source_position().lsn() ||
        is_half_restored(image)) {
      since[volume.name()] = UINT64_MAX;
    } else if (has_passed_a_restore) {
      since[volume.name()] = number;
    } else if (was_always_whole(state(), volume)) {
      since.erase(volume.name());
    } else {
      std::uint64_t& cut = since.insert({volume.name(), UINT64_MAX}).first->second;
      cut = std::min(cut, number);
    }
  }
}

std::optional<site::proto::Offer> Receiving::offer() const {
  auto offer = is_settled() ? replica_->offer() : std::nullopt;
  if (!offer) return offer;
  const ship::Inbox& inbox = replica_->inbox();
  const wire::SiteRecord& record = inbox.commitment().record;
  offer->set_work(inbox.work());
  offer->set_is_full(replica_->is_full());
  if (wire::has_two_images(record) && !wire::is_member(record, copy_.shard.name) &&
      inbox.is_in_step() && offer->next_cut() > record.committed().number()) {
    *offer->mutable_committed() = record.committed();
  }
  return offer;
}

void Receiving::leave(const Error&) {
  if (!is_settled() || copy_.site() != wire::Role::kStandby ||
      !rule_holds("an-opening-copy-keeps-its-word")) {
    return;
  }
  std::vector<wire::CutName> cuts = replica_->inbox().live_cuts(kMostCutsOnTheirWay);
  cuts.push_back(copy_.record.committed());
  copy_.last_words.emplace(copy_.env.clock.boot());
  for (const wire::CutName& cut : cuts) {
    wire::SiteRecord record = copy_.record;
    *record.mutable_committed() = cut;
    admin::proto::ShardStatus status;
    describe(record, status);
    if (status.has_image()) copy_.last_words->add(std::move(record), std::move(status));
  }
}

void Receiving::describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const {
  if (!is_current()) return Role::describe(known, status);
  status.set_pledged_cut(copy_.disk.history().pledged_cut());
  const auto held = replica_->describe(known, status);
  if (copy_.site() == wire::Role::kSource && copy_.is_owner()) {
    // An heir that still drains holds the second copies' cut, which is not the other site's.
    status.clear_committed_cut();
    status.clear_lag_ns();
  }
  if (remains_ && !remains_->problem().empty()) {
    status::set_problem(status, {status::Code::kShardStopped, remains_->problem()});
  }
  if (!refusal_.empty()) status::set_problem(status, {status::Code::kForeignData, refusal_});
  if (held) describe_image(*held, status);
  wire::SiteRecord record = replica_->inbox().commitment().record;
  if (known.epoch().number() == record.epoch().number()) wire::raise(record, known);
  describe_kept(record, status);
  copy_.disk.history().describe(status);
}

void Receiving::describe_kept(const wire::SiteRecord& record,
                              admin::proto::ShardStatus& status) const {
  ship::KeptCuts kept = replica_->inbox().find_all(wire::cuts_to_keep(record));
  if (copy_.disk.history().kept().lacks_a_file()) kept.Clear();
  for (const ship::proto::KeptCut& one : kept) {
    wire::Parting& listed = *status.mutable_keeping()->add_cuts();
    *listed.mutable_cut() = one.held().cut().name();
    *listed.mutable_volumes() = one.volumes();
  }
  for (const auto* partings :
       {&record.members().partings(), &record.members().whole().partings()}) {
    for (const wire::Parting& parting : *partings) describe_parting(parting, kept, status);
  }
  if (!wire::has_two_images(record)) return;
  status::set_newest_apart(status);
  const ship::proto::KeptCut* whole = ship::find_kept(kept, record.members().whole().cut());
  if (whole == nullptr || !whole->volumes().empty()) return;
  status.set_is_in_step(true);
  status.set_committed_cut(whole->held().cut().name().number());
  if (const auto age = ship::age_of(copy_.env.clock, whole->held().cut().at_standby())) {
    status.set_lag_ns(age->count());
  }
  describe_image(whole->held(), status);
}

void Receiving::describe_parting(const wire::Parting& parting, const ship::KeptCuts& kept,
                                 admin::proto::ShardStatus& status) const {
  const ship::proto::KeptCut* found = ship::find_kept(kept, parting.cut());
  if (found == nullptr) return;
  admin::proto::Keeping& keeping = *status.mutable_keeping();
  auto& listed =
      *std::ranges::find(*keeping.mutable_cuts(), parting.cut().number(), [](const auto& one) {
         return one.cut().number();
       })->mutable_volumes();
  const auto then = ship::layout_at(copy_.layout(), Lsn{found->held().source_position().lsn()});
  for (const config::Volume& configured : copy_.shard.volumes) {
    const std::uint32_t id = std::to_underlying(volume_id(configured.name));
    if (!wire::lists(parting, VolumeId{id})) continue;
    const Volume* volume = ship::find_volume(then, configured.name);
    if (volume == nullptr || (volume->has_whole_from() && !volume->is_withheld())) {
      status.add_returnable_volumes(configured.name);
    }
    // It goes back to blank, which needs no old content.
    if (volume == nullptr && !listed.empty() && !std::ranges::binary_search(listed, id)) {
      listed.Add(id);
      std::sort(listed.begin(), listed.end());
    }
  }
}

void Receiving::describe_image(const HeldCut& held, admin::proto::ShardStatus& status) const {
  status.set_dated_on(held.cut().at_source().boot_id());
  auto is_whole = [&](const Volume& then, const Volume& stored) {
    if (!then.has_whole_from() || was_always_whole(state(), stored)) return then.has_whole_from();
    // The stored image may be older than the cut that this speaks of.
    const auto since = state().whole_since_cut().find(then.name());
    const std::uint64_t cut = since == state().whole_since_cut().end() ? UINT64_MAX : since->second;
    if (cut != UINT64_MAX || rule_holds("date-a-volume-before-it-is-stored")) {
      (*status.mutable_whole_since_cut())[then.name()] = std::min(cut, status.committed_cut());
    }
    return true;
  };
  describe_volumes(copy_, layout_of(copy_, held), Lsn{held.source_position().lsn()}, is_whole,
                   status);
}

}  // namespace tidemark::node
