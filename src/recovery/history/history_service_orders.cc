// The keeper's answers to the command line. A caller has one request open at a time.
#include <algorithm>

#include "base/join.h"
#include "config/quantity.h"
#include "history/backup_orders.h"
#include "history/drill_note.h"
#include "history/history_service.h"
#include "history/lost_blocks.h"
#include "history/measuring.h"
#include "history/scan.h"
#include "history/sending.h"
#include "history/shelf_leveller.h"
#include "history/window.h"
#include "ship/layout.h"
#include "store/lull.h"
#include "undo/protocol.h"
#include "wire/images.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::history {

namespace {

constexpr Nanos kBookmarkLife = 24h;
constexpr std::size_t kMostChangesInReply = 1024;
constexpr const char* kMayGoBack =
    "a promotion may yet go back past that cut, so it cannot be locked now";

store::OnBad on_bad_of(const proto::Request& request) {
  return request.marks_lost_blocks() ? store::OnBad::kMark : store::OnBad::kFail;
}

Status check_lock(const proto::NamedSnapshot& about, const config::History& settings) {
  if (about.is_expendable() || about.keeps_only_changes()) return fail("such a one takes no lock");
  if (about.lock_ms() > 0 && about.lock_ms() <= settings.longest_lock / 1ms) return {};
  return fail("history.longest_lock is {}", config::format_duration(settings.longest_lock));
}

}  // namespace

void HistoryService::on_request(wire::CallerId id, const proto::Request& request, Bytes body) {
  Caller& caller = callers_[id];
  if (caller.owes_reply) {
    service_.drop(id);
    auto gone = callers_.extract(id);
    return;
  }
  caller.request = request.id();
  caller.owes_reply = true;
  caller.lists_snapshots = request.lists_snapshots();
  if (const Status taken = obey(id, request, std::move(body)); !taken) {
    reply(id, std::unexpected(taken.error()));
  }
}

// Replies, now or later, unless it fails.
Status HistoryService::obey(wire::CallerId id, const proto::Request& asked, Bytes body) {
  TRY(wire::check_format("the command's protocol", asked.version(), undo::kVersion));
  const env::Peer& peer = service_.peer(id);
  const bool is_backup = peer.guest == env::Peer::Guest::kBackup &&
                         asked.order_case() != proto::Request::ORDER_NOT_SET;
  const auto narrowed = is_backup ? narrow_for_backup(asked, peer.name, *shelf_) : proto::Request();
  TRY(narrowed);
  const proto::Request& request = is_backup ? *narrowed : asked;
  const bool reads_the_past =
      request.pin().has_back_to() || request.pin().snapshot() != 0 || request.has_read() ||
      request.has_read_all() || request.has_compare() || request.has_compare_shelves() ||
      request.has_borrow() || request.pin().since() != 0 || request.has_list_changes();
  if (request.has_bookmark() && service_.peer(id).is_operator) {
    bookmark_ = request.bookmark();
    bookmark_ends_at_ = env_.clock.boot() + kBookmarkLife;
    bookmarked_layout_ = layout_().SerializeAsString();
  }
  proto::Reply answer;
  auto add_endings = [&] {
    if (!request.has_endings_hash() || request.endings_hash() == shelf_->endings().hash()) return;
    *answer.mutable_endings() = shelf_->endings().all();
    leveller_->look_soon();
  };
  if (request.order_case() == proto::Request::ORDER_NOT_SET) {
    Bytes members;
    for (proto::Point& point : window_->points()) {
      const Bytes before = std::exchange(members, point.members().SerializeAsString());
      point.mutable_members();
      if (before == members) point.clear_members();
      *answer.mutable_state()->add_points() = std::move(point);
    }
    *answer.mutable_state()->mutable_undone() = shelf_->endings().all().undone();
  } else if (request.has_offer() && !peer.is_operator && peer.guest == env::Peer::Guest::kNo) {
    const auto why_needed = take_offer(peer.name, request.offer());
    TRY(why_needed);
    answer.set_why_needed(*why_needed);
    add_endings();
  } else if (!peer.is_operator && !is_backup &&
             !((reads_the_past || request.has_note_drill()) && is_copy(peer.name))) {
    return fail("only an operator's certificate may give orders");
  } else if (request.has_pin()) {
    return pin(id, request.pin(), request.is_pledge());
  } else if (request.has_compare_shelves()) {
    answer.set_has_same_shelf(request.compare_shelves() == shelf_->fingerprint());
    answer.set_has_spare_room(free_bytes_ >= kept_free_bytes() && store_.space_wanted() == 0);
    callers_.at(id).lists_snapshots = !answer.has_same_shelf();
    if (!answer.has_same_shelf()) leveller_->look_soon();
    add_endings();
  } else if (request.has_scan() || request.has_read() || request.has_read_all() ||
             request.has_send() || request.has_compare() || request.has_list_changes()) {
    return use_view(id, request, {});
  } else if (request.has_measure()) {
    return measure(id, request.measure());
  } else if (request.has_reserve_bytes()) {
    TRY(reserve_room(callers_.at(id), request.reserve_bytes()));
  } else if (request.has_stop_drill()) {
    if (drill_ && drill_->written_bytes() > request.stop_drill()) {
      return fail("{} were written to its drill", config::format_size(drill_->written_bytes()));
    }
    end_drill({"it was stopped"});
    if (std::exchange(drill_notes_, {}).runs_on_partner) partners_note_->store(false, [] {});
  } else if (request.has_note_drill() && drill_ && service_.peer(id).is_operator) {
    partners_note_->tell(partner());
  } else if (request.has_note_drill()) {
    drill_notes_.runs_on_partner = true;
    const bool waits = !disk_hangs();
    partners_note_->store(true, role_.guard([this, id, waits] {
      if (waits) reply(id, {});
    }));
    if (waits) return {};
  } else if (request.has_confirm_snapshot()) {
    shelf_->confirm(request.confirm_snapshot(),
                    [this, id](const Status& kept) { reply(id, kept); });
    return {};
  } else if (request.has_delete_snapshots()) {
    shelf_->remove(request.delete_snapshots(), [this, id](const Status& gone) { reply(id, gone); });
    leveller_->forget(request.delete_snapshots());
    watch_soon();
    return {};
  } else if (inbox_ == nullptr && !(callers_.at(id).volumes &&
                                    (request.has_start_drill() || request.has_keep_snapshot()))) {
    return fail("it is not a standby");
  } else if (request.has_borrow()) {
    return lend(id, request.borrow());
  } else if (request.has_hold()) {
    hold();
  } else if (request.has_end_pledge()) {
    if (sole_pledger_ == id) window_->end_pledge();
    window_->reserve(kReserveTime);  // The next run will ask for the same point.
  } else if (request.has_reserve()) {
    TRY(check_no_lock_after(request.reserve()));
    // Whichever comes first.
    const auto done = join(1, [this, id, cut = request.reserve()](const Status& kept) {
      reply_reserved(id, cut, kept);
    });
    callers_.at(id).reserving = std::make_unique<StallWatch>(
        env_.loop, checked_pieces_,
        [done](const Error& stall) { done(Status(std::unexpected(stall))); });
    const store::OnBad on_bad = on_bad_of(request);
    request.is_pledge() ? pledge(id, request.reserve(), on_bad, done)
                        : reserve(request.reserve(), on_bad, done);
    return {};
  } else {
    return use_view(id, request, std::move(body));
  }
  send(id, answer);
  return {};
}

std::string HistoryService::partner() const {
  if (!is_copy(node_)) return "";
  return config_.partner_of(config_.shards.at(shard_), config_.nodes.at(node_));
}

Status HistoryService::use_view(wire::CallerId id, const proto::Request& request, Bytes body) {
  std::shared_ptr<Snapshot>& snapshot = callers_.at(id).snapshot;
  if (!snapshot) return fail("it has no view for this command");
  TRY(snapshot->health());
  if (request.has_start_drill()) {
    if (drill_) return fail("another drill is running");
    start_drill(id);
    return {};
  }
  if (request.has_keep_snapshot()) return keep_snapshot(id, request);
  const store::OnBad on_bad = on_bad_of(request);
  if (request.has_send()) return send_view(id, request.send(), on_bad);
  if (request.has_compare()) return compare_view(id, request.compare());
  if (request.has_list_changes()) return list_changes(id, undo::extent_of(request.list_changes()));
  if (request.has_read() || request.has_read_all()) {
    proto::Ranges ranges = request.read_all();
    if (request.has_read()) *ranges.add_ranges() = request.read();
    return read_view(id, ranges, on_bad);
  }
  const Extent extent =
      undo::extent_of(request.has_scan() ? request.scan().range() : request.mend());
  const std::uint64_t size = store_.volume_size(extent.volume).value_or(0);
  if (extent.length == 0 || !extent.lies_within(size) ||
      (!request.has_scan() && extent.length > undo::kTurnBytes) ||
      (request.has_mend() && body.size() != extent.length)) {
    return fail("it has no such range: give the command and the nodes the same config");
  }
  if (request.has_scan()) {
    scan(id, request.scan());
  } else {
    if (!snapshot->tracks_changes()) return fail("a view of the past mends nothing");
    TRY(store::check_unmarked(extent.volume, extent.offset, body));
    repair(id, extent, std::move(body));
  }
  return {};
}

Status HistoryService::read_view(wire::CallerId id, const proto::Ranges& ranges,
                                 store::OnBad on_bad) {
  if (ranges.ranges().empty() || ranges.ranges_size() > undo::kMostRangesInRead) {
    return fail("it reads from 1 to {} ranges at once", undo::kMostRangesInRead);
  }
  std::uint64_t bytes = 0;
  for (const proto::Range& range : ranges.ranges()) {
    const Extent extent = undo::extent_of(range);
    if (extent.length == 0 || extent.length > undo::kTurnBytes - bytes ||
        !extent.lies_within(store_.volume_size(extent.volume).value_or(0))) {
      return fail("it has no such range: give the command and the nodes the same config");
    }
    bytes += extent.length;
  }
  const auto body = std::make_shared<Bytes>(bytes, '\0');
  const auto one_done = join(ranges.ranges_size(), [this, id, body](const Status& read) {
    read ? send(id, {}, std::move(*body)) : reply(id, read);
  });
  const std::shared_ptr<Snapshot> snapshot = callers_.at(id).snapshot;
  std::uint64_t at = 0;
  for (const proto::Range& range : ranges.ranges()) {
    snapshot->read(undo::extent_of(range), on_bad, [=](const Result<Bytes>& content) {
      if (content) body->replace(at, content->size(), *content);
      one_done(content);
    });
    at += range.length();
  }
  return {};
}

Status HistoryService::list_changes(wire::CallerId id, const Extent& within) {
  const Caller& caller = callers_.at(id);
  const Window::Step* beside =
      caller.pin.has_beside() ? window_->find(caller.pin.beside()) : nullptr;
  const auto earlier = beside != nullptr ? beside->hold : shelf_->hold_of(caller.pin.since());
  TRY(earlier);
  if (!within.lies_within(store_.volume_size(within.volume).value_or(0))) {
    return fail("it has no such range");
  }
  caller.snapshot->run(
      undo::kTurnBytes / 4,
      [within, hold = *earlier](undo::View& view, store::Image&) {
        return view.changed_since(*hold, within, kMostChangesInReply);
      },
      [this, id](const Result<std::vector<Extent>>& changed) {
        if (!changed) return reply(id, std::unexpected(changed.error()));
        proto::Reply answer;
        for (const Extent& extent : *changed)
          *answer.mutable_changes()->add_ranges() = undo::range_of(extent);
        send(id, std::move(answer));
      });
  return {};
}

void HistoryService::start_drill(wire::CallerId id) {
  Caller& caller = callers_.at(id);
  const wire::CutName cut = caller.snapshot->point().cut();
  caller.snapshot->stop_tracking();
  shelf_->let_go_of(*caller.snapshot);
  proto::Pin same;
  *same.mutable_back_to() = cut;
  same.set_snapshot(caller.pin.snapshot());
  drill_volumes_ = caller.volumes;
  drill_id_ = id_for_drill_at(cut.number());
  drill_ = std::make_shared<Drill>(std::move(caller.snapshot),
                                   PartnerView::of(env_, shard_, partner(), same),
                                   Drill::Access::kWritable);
  drill_notes_.ended_because.clear();
  env_.log.info("{}: {} starts a drill at cut {}", shard_, service_.peer(id).name, cut.number());
  reply(id, {});
}

Status HistoryService::keep_snapshot(wire::CallerId id, const proto::Request& request) {
  proto::NamedSnapshot about = request.keep_snapshot();
  about.set_is_unconfirmed(request.confirms_later());
  about.set_made_by(service_.peer(id).name);
  const Caller& caller = callers_.at(id);
  const undo::Held hold = caller.snapshot->hold();
  if (hold->terms().kind == undo::Hold::Kind::kView) return fail("its view was not made to last");
  if (measure_unreserved_room() == 0) return fail("its disk has no room for a snapshot");
  if (about.lock_ms() != 0) {
    TRY(check_lock(about, config_.history));
    if (window_->is_pledged() ||
        (inbox_ != nullptr && wire::has_two_images(inbox_->commitment().record))) {
      return fail(kMayGoBack);
    }
  }
  const proto::Point listed = std::exchange(*about.mutable_point(), caller.snapshot->point());
  if (listed.unix_ms() != 0) about.mutable_point()->set_unix_ms(listed.unix_ms());
  *about.mutable_point()->mutable_removed() = listed.removed();
  *about.mutable_point()->mutable_former_shards() = listed.former_shards();
  about.clear_volumes();
  const auto& configured = config_.shards.at(shard_).volumes;
  for (const proto::PastVolume& volume : volumes_of_view(caller)) {
    const auto known = std::ranges::find(configured, volume.name(), &config::Volume::name);
    if (known != configured.end() && std::ranges::count(about.databases(), known->database) > 0) {
      *about.add_volumes() = volume;
    }
  }
  env_.log.info("{}: {} keeps cut {} as snapshot {}", shard_, service_.peer(id).name,
                about.point().cut().number(), about.name());
  caller.snapshot->run(
      0,
      [hold, recorder = past_->recorder()](undo::View&, store::Image&) {
        return recorder->reach(hold->lsn());
      },
      [this, id, about = std::move(about)](const Status& durable) {
        if (!durable) return reply(id, durable);
        if (about.lock_ms() != 0 && window_->is_pledged()) return reply(id, fail(kMayGoBack));
        shelf_->keep(about, callers_.at(id).snapshot,
                     [this, id](const Status& kept) { reply(id, kept); });
        limit_old_content();
        leveller_->look_soon();
      });
  return {};
}

Result<ship::VolumeSizes> HistoryService::sizes_of(
    const google::protobuf::Map<std::uint32_t, std::uint64_t>& asked) const {
  ship::VolumeSizes sizes;
  for (const auto& [volume, size] : asked) {
    if (size == 0 || size > store_.volume_size(VolumeId{volume}).value_or(0)) {
      return fail("it has no such range: give the command and the nodes the same config");
    }
    sizes[VolumeId{volume}] = size;
  }
  return sizes;
}

Status HistoryService::compare_view(wire::CallerId id, const proto::Compare& order) {
  const auto sizes = sizes_of(order.sizes());
  TRY(sizes);
  Caller& caller = callers_.at(id);
  caller.answerer = compare::ask_of(
      env_.loop, original_of(caller.snapshot, store::OnBad::kMark).compared(), *sizes);
  caller.answerer(order.question(), [this, id](Result<compare::proto::Answer> compared) {
    if (!compared) return reply(id, std::unexpected(compared.error()));
    proto::Reply answer;
    *answer.mutable_compared() = std::move(*compared);
    send(id, std::move(answer));
  });
  return {};
}

Status HistoryService::send_view(wire::CallerId id, const proto::Send& order, store::OnBad on_bad) {
  Caller& caller = callers_.at(id);
  TRY(sizes_of(order.sizes()));
  if (!config_.nodes.contains(order.node())) return fail("it knows no node {}", order.node());
  if (!caller.sending) {
    caller.sending = std::make_unique<Sending>(
        env_, shard_, caller.snapshot, order, on_bad,
        PartnerView::of_snapshot(env_, shard_, partner(), caller.pin.snapshot()));
  }
  caller.sending->ask(order, [this, id](Result<proto::Sent> sent) {
    if (!sent) return reply(id, std::unexpected(sent.error()));
    proto::Reply answer;
    *answer.mutable_sent() = std::move(*sent);
    send(id, std::move(answer));
  });
  return {};
}

Status HistoryService::measure(wire::CallerId id, const proto::Send& order) {
  auto on_measured = [this, id](Result<proto::Sent> found) {
    if (!found) return reply(id, std::unexpected(found.error()));
    proto::Reply answer;
    *answer.mutable_sent() = std::move(*found);
    send(id, std::move(answer));
  };
  const auto sizes = sizes_of(order.sizes());
  TRY(sizes);
  Caller& caller = callers_.at(id);
  if (!caller.snapshot) return fail("it has no view for this command");
  if (!caller.measuring) {
    caller.measuring = std::make_shared<Measuring>(
        env_.loop, store_, caller.snapshot,
        PartnerView::of_snapshot(env_, shard_, partner(), caller.pin.snapshot()), *sizes);
  }
  caller.measuring->ask(on_measured);
  return {};
}

Status HistoryService::lend(wire::CallerId id, const proto::Borrow& order) {
  const ship::proto::KeptCut* kept = ship::find_kept(inbox_->commitment().kept, order.cut());
  if (kept == nullptr || kept_.lacks_a_file()) {
    return fail("it has not kept cut {}", order.cut().number());
  }
  const auto lent = std::make_shared<proto::Lent>();
  *lent->mutable_kept() = *kept;
  if (const auto age = ship::age_of(env_.clock, kept->held().cut().at_standby())) {
    lent->set_age_ns(age->count());
  }
  note_applied_cut();
  lent->set_applied_cut(applied_cut_);
  kept_.lend(order, lent, role_.guard([this, id, lent](Result<Bytes> content) {
    if (!content) return reply(id, std::unexpected(content.error()));
    proto::Reply answer;
    *answer.mutable_lent() = std::move(*lent);
    send(id, std::move(answer), std::move(*content));
  }));
  return {};
}

void HistoryService::scan(wire::CallerId id, const proto::Scan& order) {
  Caller& caller = callers_.at(id);
  if (!caller.scanner) {
    // A standby need not yield: the command asks it no faster than the source answers.
    auto has_clients = [this, lull = store::Lull(caller.head_at_pin)]() mutable {
      return inbox_ == nullptr && lull.is_broken(store_.head(), env_.clock.steady());
    };
    caller.scanner = std::make_unique<Scanner>(env_, caller.snapshot, has_clients);
  }
  caller.scanner->scan(order, [this, id](Result<proto::Digests> digests) {
    if (!digests) return reply(id, std::unexpected(digests.error()));
    proto::Reply answer;
    *answer.mutable_digests() = std::move(*digests);
    send(id, std::move(answer));
  });
}

Status HistoryService::pin(wire::CallerId id, const proto::Pin& pin, bool is_pledge) {
  Caller& caller = callers_.at(id);
  caller.head_at_pin = store_.head();
  caller.answerer = {};
  caller.scanner.reset();
  caller.sending.reset();
  caller.measuring.reset();
  caller.snapshot.reset();
  caller.volumes.reset();
  caller.pin = pin;
  if (pin.snapshot() != 0) {
    return take_view(id, shelf_->view_of(pin.snapshot(), is_pledge, caller.volumes.emplace()));
  }
  if (awaits_apply_limit()) return fail("it is starting");
  if (pin.has_back_to()) return pin_past(id, pin.back_to());
  if (pin.since() != 0) return pin_since(id, pin.since());
  if (pin.is_lasting() && awaits_comparison()) {
    return fail("a volume that was trusted there has yet to be compared with the source's");
  }
  if (pin.as_applied() && inbox_ != nullptr) {
    if (inbox_->commitment().takes_cuts) return fail("it is a standby");
    if (!ship::is_exact(inbox_->durable()) && !pin.takes_a_mix()) {
      return fail("its local copy is still being made");
    }
    // After a restart it waits for its owner's call, which a lost one never makes.
    store_.release_adopted_files_warily();
    return take_view(id, take_snapshot({}, std::max(inbox_->durable_end(), past_->earliest())));
  }
  if (pin.as_applied()) {
    return take_view(id, take_snapshot({}, std::max(store_.scheduled(), past_->earliest())));
  }
  if (pin.at_last_commit() && !last_commit_) return fail("it feeds no second copy");
  if (pin.at_last_commit()) return take_view(id, last_commit_->view());
  if (inbox_ == nullptr && newest_complete_.number() == 0) return fail("it is not replicating");
  caller.awaited = pin.not_before();
  if (image_) offer(point_of(*image_), Lsn{image_->lsn()});
  release();
  return {};
}

Status HistoryService::take_view(wire::CallerId id,
                                 const Result<std::shared_ptr<Snapshot>>& snapshot) {
  TRY(snapshot);
  callers_.at(id).snapshot = *snapshot;
  reply(id, {});
  return {};
}

Status HistoryService::pin_since(wire::CallerId id, std::uint64_t snapshot) {
  const auto earlier = shelf_->hold_of(snapshot);
  TRY(earlier);
  const auto present = present_beside({});
  if (!present) return fail("it is changing its role");
  return take_view(id, make_view(past_->hold(*present, {(*earlier)->terms().volumes}), {}));
}

Status HistoryService::pin_past(wire::CallerId id, const wire::CutName& cut) {
  Caller& caller = callers_.at(id);
  if (inbox_ == nullptr && epoch_ != 0) return fail("it is changing its role");
  const bool needs_the_log = caller.pin.is_lasting() || caller.pin.has_beside();
  const auto* whole = image_ && !needs_the_log ? inbox_->commitment().whole() : nullptr;
  if (whole != nullptr && wire::cut_of(whole->cut().name()) == wire::cut_of(cut)) {
    // A view of the present takes over where that cut's layer ends. While commits are held back,
    // the present may still be before that cut.
    const Lsn present{std::max(image_->lsn(), whole->lsn())};
    const auto snapshot = take_snapshot(point_of(*whole), present);
    TRY(snapshot);
    caller.snapshot = *snapshot;
    std::vector<wire::Parting> back;
    if (Lsn{whole->lsn()} != present) *back.emplace_back().mutable_cut() = cut;
    go_back_to_kept(id, back);
    return {};
  }
  const Window::Step* step = window_->find(cut);
  if (step == nullptr) return fail("its history does not hold cut {}", cut.number());
  if (step->point.epoch() != epoch_) caller.volumes = volumes_at(step->point);
  const undo::Held hold =
      past_->log()->hold_like(*step->hold, terms_of_view(caller.pin.is_lasting()));
  return take_view(id, make_view(hold, window_->point_of(*step)));
}

std::vector<wire::Parting> HistoryService::partings_before(const wire::CutName& cut) const {
  std::vector<wire::Parting> partings;
  for (const wire::Parting& parting : inbox_->commitment().record.members().partings()) {
    if (parting.cut().number() < cut.number() && !inbox_->find_all({parting}).empty()) {
      partings.insert(partings.begin(), parting);
    }
  }
  return partings;
}

void HistoryService::go_back_to_kept(wire::CallerId id, const std::vector<wire::Parting>& cuts) {
  auto go_back = [index = kept_.indexer(cuts, config_.history.view_memory)](
                     undo::View& view, store::Image&) -> Status {
    auto older = index();
    TRY(older);
    view.go_back(std::move(*older));
    return view.health();
  };
  callers_.at(id).snapshot->run(undo::kTurnBytes, std::move(go_back),
                                [this, id](const Status& status) { reply(id, status); });
}

void HistoryService::reply_reserved(wire::CallerId id, const wire::CutName& cut,
                                    const Status& outcome) {
  if (!outcome) return reply(id, outcome);
  if (const Status kept = check_whole(cut); !kept) return reply(id, kept);
  const undo::PastVolumes whole = volumes_at(window_->find(cut)->point);
  proto::Reply answer;
  for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
    if (std::ranges::count(whole, volume.name, &proto::PastVolume::name) == 0) {
      answer.add_lacking(volume.name);
    }
  }
  send(id, std::move(answer));
}

void HistoryService::reserve(const wire::CutName& cut, store::OnBad on_bad, Callback<Status> done) {
  window_->reserve(kReserveTime);
  auto on_checked = [this, done = std::move(done)](const Status& sound) mutable {
    window_->reserve(kReserveTime);
    done(sound);
  };
  if (const Status kept = check_whole(cut); !kept) return on_checked(kept);
  cleaner_->compute(
      [log = past_->log(), hold = window_->find(cut)->hold, on_bad, pieces = checked_pieces_] {
        return undo::Rewind(log, hold).replay([&](const Extent& extent, ByteView data) {
          ++*pieces;
          return on_bad == store::OnBad::kMark
                     ? Status{}
                     : store::check_unmarked(extent.volume, extent.offset, data);
        });
      },
      role_.guard(std::move(on_checked)));
}

// The check may take long, so the pledge comes after it, and then the point is looked up again.
void HistoryService::pledge(wire::CallerId id, const wire::CutName& cut, store::OnBad on_bad,
                            Callback<Status> done) {
  auto on_pledged = [this, cut, done = std::move(done)](const Status& stored) mutable {
    const Status kept = stored ? check_whole(cut) : stored;
    if (kept) pledged_cut_ = cut.number();
    done(kept);
  };
  reserve(cut, on_bad,
          [this, id, cut, on_pledged = std::move(on_pledged)](const Status& sound) mutable {
            if (!sound) return on_pledged(sound);
            // A locked snapshot may have come meanwhile. None comes from now on.
            if (const Status free = check_no_lock_after(cut); !free) return on_pledged(free);
            leveller_->interrupt();
            stop_taking();
            sole_pledger_ =
                !window_->is_pledged() || sole_pledger_ == id ? std::optional(id) : std::nullopt;
            window_->pledge(kReserveTime, role_.guard(std::move(on_pledged)));
          });
}

void HistoryService::reply(wire::CallerId id, const Status& outcome) {
  proto::Reply message;
  if (!outcome) message.set_refusal(outcome.error().message);
  send(id, std::move(message));
}

void HistoryService::send(wire::CallerId id, proto::Reply message, Bytes body) {
  const auto found = callers_.find(id);
  if (found == callers_.end() || !std::exchange(found->second.owes_reply, false)) return;
  Caller& caller = found->second;
  caller.reserving.reset();
  caller.awaited.reset();
  message.set_id(caller.request);
  message.mutable_state()->MergeFrom(state());
  if (caller.snapshot && !caller.scanner && env_.clock.boot() < bookmark_ends_at_ &&
      !bookmark_.volumes().empty() && bookmarked_layout_ == layout_().SerializeAsString()) {
    *message.mutable_bookmark() = bookmark_;
  }
  if (caller.snapshot) *message.mutable_pinned() = caller.snapshot->point();
  if (caller.snapshot && (caller.pin.is_lasting() || caller.pin.has_back_to() || caller.volumes)) {
    *message.mutable_volumes() = volumes_of_view(caller);
  }
  if (caller.lists_snapshots) shelf_->describe(*message.mutable_state());
  service_.send(id, wire::pack(message, std::move(body)));
}

void HistoryService::describe_partings(proto::State& state) const {
  for (const wire::Parting& parting : inbox_->commitment().record.members().partings()) {
    const ship::KeptCuts kept = inbox_->find_all({parting});
    for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
      if (!wire::lists(parting, volume_id(volume.name))) continue;
      const bool is_later = wire::is_later(parting, volume_id(volume.name));
      (*state.mutable_parted_at())[volume.name] =
          kept.empty() && !is_later ? 0 : parting.cut().number();
      if (is_later) (*state.mutable_parted()->mutable_whole_sizes())[volume.name] = 0;
      if (kept.empty()) continue;
      const Lsn then{kept[0].held().source_position().lsn()};
      describe_volumes(then, *state.mutable_parted(), volume.name);
      // Of a volume that was added since, that cut has all that there was.
      if (ship::find_volume(ship::layout_at(layout_(), then), volume.name) == nullptr) {
        (*state.mutable_parted()->mutable_whole_sizes())[volume.name] = 0;
      }
    }
  }
}

void HistoryService::describe_volumes(Lsn source_lsn, proto::State& state,
                                      const std::string& only) const {
  const ship::proto::Layout then = ship::layout_at(layout_(), source_lsn);
  for (const ship::proto::Volume& volume : then.volumes()) {
    if (!only.empty() && volume.name() != only) continue;
    if (volume.is_withheld()) state.add_withheld(volume.name());
    if (has_other_file_(volume)) continue;
    // Also of one that is not whole, as it may tell of a carry-back.
    (*state.mutable_lives())[volume.name()] = volume.life();
    (*state.mutable_sector_bytes())[volume.name()] = volume.sector_bytes();
    if (volume.has_mixed_by()) (*state.mutable_mixed_by())[volume.name()] = volume.mixed_by();
    if (!volume.has_whole_from()) continue;
    (*state.mutable_whole_sizes())[volume.name()] = ship::size_of(volume);
  }
}

proto::State HistoryService::state_of_standby() const {
  proto::State state;
  state.set_is_standby(true);
  state.set_is_in_step(inbox_->is_in_step());
  *state.mutable_newest() = inbox_->commitment().record.committed();
  state.set_epoch(inbox_->commitment().record.epoch().number());
  (*state.mutable_received_lsns())[inbox_->newest().epoch()] =
      std::to_underlying(ship::reach_of(inbox_->newest()));
  state.set_history_bytes(window_->bytes());
  tell_trust_(state);
  state.set_is_outsider(!wire::is_member(inbox_->commitment().record, shard_));
  state.set_is_left_behind(
      wire::is_left_behind(inbox_->commitment().record, wire::shard_id(shard_)));
  if (const ship::proto::Progress& held = inbox_->durable();
      !inbox_->commitment().takes_cuts && held.epoch() == state.epoch()) {
    if (ship::is_exact(held)) {
      *state.mutable_image_source() = held.exact();
      describe_volumes(Lsn{held.exact().lsn()}, state);
    } else {
      describe_volumes(Lsn{UINT64_MAX}, state);
      state.clear_whole_sizes();
    }
  }
  if (!image_) return state;
  describe_volumes(Lsn{image_->source_position().lsn()}, state);
  describe_partings(state);
  if (const auto* whole = inbox_->commitment().whole()) *state.mutable_whole() = point_of(*whole);
  *state.mutable_image_cut() = image_->cut().name();
  *state.mutable_image_source() = image_->source_position();
  const auto age = ship::age_of(env_.clock, image_->cut().at_standby());
  if (age && received_at_) {
    state.set_last_lag_ns((*age - (env_.clock.boot() - *received_at_)).count());
  }
  return state;
}

proto::State HistoryService::state() const {
  proto::State state;
  tell_trust_(state);
  state.clear_follows_a_trust();  // At an owner, that may be another copy's.
  if (inbox_ != nullptr) {
    (is_second_copy_ ? *state.mutable_second_copy() : state) = state_of_standby();
  } else if (newest_complete_.number() != 0) {
    *state.mutable_newest() = newest_complete_;
    describe_volumes(newest_complete_lsn_, state);
  }
  if (const auto committed = last_commit_ ? last_commit_->cut() : std::nullopt) {
    proto::State& own = *state.mutable_second_copy();
    own.set_is_standby(true);
    own.set_is_in_step(true);
    *own.mutable_newest() = *own.mutable_image_cut() = wire::name_of(committed->cut);
    describe_volumes(committed->lsn, own);
  }
  if (drill_) {
    *state.mutable_drill()->mutable_point() = drill_->snapshot().point();
    state.mutable_drill()->set_id(drill_id_);
    state.mutable_drill()->set_written_bytes(drill_->written_bytes());
    state.mutable_drill()->set_used_bytes(used_bytes(drill_->snapshot()));
    auto& lacking = *state.mutable_drill()->mutable_point()->mutable_evicted();
    const auto had = drill_volumes_ ? *drill_volumes_ : volumes_at(drill_->snapshot().point());
    for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
      if (drill_volumes_ && !drill_->snapshot().hold()->has(volume_id(volume.name))) {
        *lacking.Add() = volume.name;
      } else if (std::ranges::count(had, volume.name, &proto::PastVolume::name) == 0) {
        state.mutable_drill()->add_later_volumes(volume.name);
      }
    }
  }
  state.set_has_lost_blocks(!lost_->empty());
  state.set_disk_hangs(disk_hangs());
  state.set_has_noted_drill(drill_notes_.runs_on_partner);
  state.set_drill_ended_because(drill_notes_.ended_because);
  return state;
}

}  // namespace tidemark::history
