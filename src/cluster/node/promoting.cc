#include "node/promoting.h"

#include <cerrno>

#include "base/rules.h"
#include "group/placement.h"
#include "node/layouts.h"
#include "ship/resume.h"
#include "wire/images.h"

namespace tidemark::node {
namespace {

// Going back to where a database parted uncovers what a volume's file held before its first copy
// or its growth had got there. That differs from copy to copy.
void redo_what_partings_undid(Copy& copy, const ship::proto::Layout& all,
                              const ship::KeptCuts& kept) {
  proto::ShardState& state = copy.disk.state();
  for (const wire::Parting& parting : state.record().epoch().partings()) {
    const ship::proto::KeptCut* cut = ship::find_kept(kept, parting.cut());
    if (cut == nullptr) continue;
    const auto then = ship::layout_at(all, Lsn{cut->held().source_position().lsn()});
    for (ship::proto::Volume& volume : *state.mutable_layout()->mutable_volumes()) {
      const ship::proto::Volume* old = ship::find_volume(then, volume.name());
      if (old == nullptr || !wire::lists(parting, volume_id(volume.name()))) continue;
      if (!old->has_whole_from()) volume.clear_whole_from();
      if (ship::size_of(*old) < ship::size_of(volume)) {
        state.mutable_unzeroed()->insert({volume.name(), ship::size_of(*old)});
      }
    }
  }
}

void take_volumes(Copy& copy, const ship::proto::HeldCut& promoted, const ship::KeptCuts& kept) {
  const ship::proto::Layout all = copy.layout();
  take_volumes_at(copy, Lsn{promoted.source_position().lsn()});
  if (rule_holds("redo-what-a-parting-undid")) redo_what_partings_undid(copy, all, kept);
}

}  // namespace

bool Promoting::is_covered() const { return wire::began_with(epoch(), copy_.shard.name); }

Status Promoting::follow() {
  store().release_adopted_files_warily();
  *state().mutable_record() = wire::record_entering(copy_.record.epoch(), copy_.node.site);
  *state().mutable_image() = held_;
  *state().mutable_layout() = layout_of(copy_, held_);
  *state().mutable_kept() = kept_;
  copy_.disk.save_state(lifetime_.guard([this] {
    copy_.disk.history().kept().follow(kept_);
    store().set_apply_limit(Lsn{held_.lsn()});
    store().truncate(Lsn{held_.lsn()}, lifetime_.guard([this] {
      copy_.events.make_room(lifetime_.guard([this] { roll_back(); }));
    }));
  }));
  return {};
}

const ship::proto::HeldCut& Promoting::promoted() const {
  const ship::proto::KeptCut* whole = ship::find_kept(kept_, epoch().parent_cut());
  return whole != nullptr && epoch().has_newest_cut() && is_covered() ? whole->held() : held_;
}

// Each with just this shard's volumes. One that is newer than the cut goes back too, or its file
// would bring later writes along when it is added again.
std::vector<history::WayBack> Promoting::cuts_to_return_to() const {
  const ship::proto::Layout now = copy_.layout();
  std::vector<history::WayBack> ways;
  for (const wire::Parting& listed : wire::cuts_to_return_to(epoch())) {
    const ship::proto::KeptCut* kept = ship::find_kept(kept_, listed.cut());
    const ship::proto::HeldCut& held = kept != nullptr ? kept->held() : promoted();
    const auto then = ship::layout_at(now, Lsn{held.source_position().lsn()});
    const bool is_whole = listed.volumes().empty();
    history::WayBack way;
    *way.by_layer.mutable_cut() = listed.cut();
    std::set<std::uint32_t> volumes;
    for (const ship::proto::Volume& volume : now.volumes()) {
      const VolumeId id = volume_id(volume.name());
      if (has_left(copy_, volume) || !(is_whole ? is_covered() : wire::lists(listed, id))) continue;
      const bool is_newer =
          wire::is_later(listed, id) || ship::find_volume(then, volume.name()) == nullptr;
      // The layer may have the content of an earlier volume of that name.
      if (is_newer && (!is_whole || store().reborn_as(id) != 0)) {
        way.to_blank.push_back({id, 0, ship::size_of(volume)});
      } else {
        volumes.insert(std::to_underlying(id));
      }
    }
    way.by_layer.mutable_volumes()->Assign(volumes.begin(), volumes.end());
    if (!volumes.empty() || !way.to_blank.empty()) ways.push_back(std::move(way));
  }
  return ways;
}

void Promoting::roll_back() {
  history::HistoryService& history = copy_.disk.history();
  auto done = [this](const Status& outcome) { on_rolled_back(outcome); };
  if (epoch().has_back_to()) {
    const bool is_owner =
        group::Placement(copy_.config, epoch(), copy_.shard).owner() == copy_.node.name;
    if (!is_owner && is_covered() && history.doubts(epoch().back_to())) {
      return done(fail("its history may keep what a trusted file held"));
    }
    return history.roll_back(epoch().number(), is_covered() ? epoch().back_to() : wire::CutName{},
                             done);
  }
  const std::string folder =
      rejoin::SetAside::folder_of(copy_.disk.folder(), epoch().number() - 1) + "-newest";
  auto set_aside = [files = std::make_shared<rejoin::SetAside>(copy_.env.disk, folder, store(),
                                                               copy_.layout(), copy_.layout())](
                       store::Image& image, std::span<const Extent> extents) {
    return rule_holds("set-aside-the-other-image") ? files->keep(image, extents) : Status{};
  };
  history.return_to_kept(epoch().number(), cuts_to_return_to(), set_aside, done);
}

void Promoting::on_rolled_back(const Status& rolled_back) {
  has_failed_to_roll_back_ = !rolled_back;
  if (!rolled_back && rolled_back.error().code == ENOSPC) {
    return copy_.fail_with(rolled_back.error());
  }
  if (group::Placement(copy_.config, epoch(), copy_.shard).owner() != copy_.node.name) {
    if (rolled_back || !is_covered()) return begin_as_second_copy();
    copy_.give_up_image(epoch());
    return copy_.change_role({});
  }
  if (!rolled_back && copy_.epoch_without_rollback != epoch().number()) {
    return copy_.stop(
        {StopReason::kLostHistory,
         fmt::format("cannot go back to cut {}: {}. `tidemark promote --yes` rebuilds it from its "
                     "second copy, if that has gone back. Otherwise --without-history keeps its "
                     "volumes as they are, withheld",
                     epoch().has_back_to() ? epoch().back_to().number()
                                           : cuts_to_return_to().back().by_layer.cut().number(),
                     rolled_back.error().message)});
  }
  const auto heir = epoch().heirs().find(copy_.shard.name);
  if (heir != epoch().heirs().end() && heir->second.gives_up_writes()) {
    return copy_.fail_with({"release 0.1.0 began to move it here, and must finish that"});
  }
  begin_backlog();
}

void Promoting::begin_backlog() {
  // Unless the volumes are at a cut of the other site's journal, a rejoin must compare. A second
  // copy that went the same way need not, and a comparison would give it the owner's bad blocks.
  const bool is_at_one_cut =
      !epoch().has_back_to() &&
      (std::ranges::all_of(cuts_to_return_to(),
                           [this](const history::WayBack& one) {
                             return one.by_layer.cut().number() == promoted().cut().name().number();
                           }) ||
       !rule_holds("compare-a-shard-of-several-cuts"));
  std::optional<wire::Position> parent;
  if (is_a_cut(held_) && !has_failed_to_roll_back_) parent = promoted().source_position();
  if (parent && !is_at_one_cut) parent->set_lsn(ship::kNoParentLsn);
  auto begin = [&disk = copy_.env.disk, remove = copy_.disk.backlog_removal(),
                options = backlog::Options{.folder = copy_.disk.backlog_folder(epoch().number()),
                                           .random = copy_.env.loop.random()},
                base = Lsn{held_.lsn()}, left = epoch().number() - 1, parent]() -> Status {
    TRY(remove());
    return parent ? ship::begin_chain(disk, options, base, left, *parent) : Status{};
  };
  auto on_read = [this](const Status& read) {
    read ? begin_epoch() : copy_.fail_with(read.error());
  };
  copy_.disk.run(begin, lifetime_.guard([this, on_read](const Status& begun) {
    if (!begun) return copy_.fail_with(begun.error());
    copy_.disk.read_backlog(copy_.backlog_to_ship(epoch().number(), Lsn{held_.lsn()}),
                            lifetime_.guard(on_read));
  }));
}

void Promoting::note_place() {
  restore::proto::Promoted& place = *state().mutable_promoted();
  place.set_epoch(epoch().number());
  place.set_lsn(is_a_cut(held_) ? promoted().source_position().lsn() : 0);
  place.set_incarnation(is_a_cut(held_) ? promoted().source_position().incarnation() : 0);
  place.set_is_of_a_tail(promoted().source_position().hash() == 0);
}

void Promoting::begin_epoch() {
  take_volumes(copy_, promoted(), kept_);
  for (ship::proto::Volume& volume : *state().mutable_layout()->mutable_volumes()) {
    if (has_failed_to_roll_back_) volume.set_is_withheld(true);
  }
  state().set_served_epoch(epoch().number());
  state().set_unnoted_epoch(epoch().number());
  note_place();
  state().set_epoch_begin(held_.lsn());
  state().clear_image();
  copy_.disk.end_fork(Lsn{held_.lsn()});
  copy_.disk.save_state(lifetime_.guard([this] { copy_.serve_promoted(); }));
}

void Promoting::on_store_progress() {
  if (!is_marking_) return;
  copy_.env.loop.post(lifetime_.guard([this] { begin_as_second_copy(); }));
}

void Promoting::begin_as_second_copy() {
  is_marking_ = true;
  const auto image = mark_end_of(epoch().number() - 1);
  if (!image) return;
  take_volumes(copy_, promoted(), kept_);
  note_place();
  *state().mutable_image() = *image;
  copy_.disk.end_fork(Lsn{held_.lsn()});
  // No cut ties its image to the owner's, which may be older or blank.
  if (!is_covered()) copy_.disk.keep_unpromoted(epoch().number() - 1, Lsn{held_.lsn()});
  copy_.change_role({});
}

}  // namespace tidemark::node
