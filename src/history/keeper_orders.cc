// The keeper's answers to the command line. A caller has one request open at a time.
#include <algorithm>

#include "config/quantity.h"
#include "history/keeper.h"
#include "history/protocol.h"
#include "history/scan.h"
#include "ship/layout.h"
#include "wire/record.h"

namespace tidemark::history {

void Keeper::on_request(wire::CallerId id, const proto::Request& request, Bytes body) {
  Caller& caller = callers_[id];
  if (caller.owes_reply) {
    service_.drop(id);
    auto gone = callers_.extract(id);
    return;
  }
  caller.request = request.id();
  caller.owes_reply = true;
  if (const Status taken = obey(id, request, std::move(body)); !taken) {
    reply(id, std::unexpected(taken.error()));
  }
}

// Replies, now or later, unless it fails.
Status Keeper::obey(wire::CallerId id, const proto::Request& request, Bytes body) {
  TRY(wire::check_format("the command's protocol", request.version(), kVersion));
  proto::Reply answer;
  if (request.order_case() == proto::Request::ORDER_NOT_SET) {
    for (proto::Point& point :
         inbox_ != nullptr ? window_->points() : std::vector<proto::Point>{}) {
      *answer.mutable_state()->add_points() = std::move(point);
    }
  } else if (!service_.peer(id).is_operator) {
    return fail("only an operator's certificate may give orders");
  } else if (request.has_pin()) {
    return pin(id, request.pin());
  } else if (request.has_scan() || request.has_read()) {
    return use_view(id, request, {});
  } else if (request.has_stop_drill()) {
    if (drill_ && drill_->written_bytes() > request.stop_drill()) {
      return fail("{} were written to its drill", config::format_size(drill_->written_bytes()));
    }
    end_drill({"it was stopped"});
    drill_ended_because_.clear();
  } else if (inbox_ == nullptr) {
    return fail("it is not a standby");
  } else if (request.has_hold()) {
    hold();
  } else if (request.has_reserve()) {
    auto done = [this, id](const Status& kept) { reply(id, kept); };
    request.is_pledge() ? pledge(request.reserve(), done) : reserve(request.reserve(), done);
    return {};
  } else {
    return use_view(id, request, std::move(body));
  }
  send(id, answer);
  return {};
}

Status Keeper::use_view(wire::CallerId id, const proto::Request& request, Bytes body) {
  std::shared_ptr<Snapshot>& snapshot = callers_.at(id).snapshot;
  if (!snapshot) return fail("it has no view for this command");
  TRY(snapshot->health());
  if (request.has_start_drill()) {
    if (drill_) return fail("another drill is running");
    drill_ = std::make_shared<Drill>(std::move(snapshot));
    drill_ended_because_.clear();
    env_.log.info("{}: {} starts a drill at cut {}", shard_, service_.peer(id).name,
                  drill_->snapshot().point().cut().number());
    reply(id, {});
    return {};
  }
  const Extent extent = extent_of(request.has_scan()   ? request.scan().range()
                                  : request.has_read() ? request.read()
                                                       : request.mend());
  const std::uint64_t size = store_.volume_size(extent.volume).value_or(0);
  if (extent.length == 0 || !extent.lies_within(size) ||
      (!request.has_scan() && extent.length > kTurnBytes) ||
      (request.has_mend() && body.size() != extent.length)) {
    return fail("it has no such range: give the command and the nodes the same config");
  }
  using Outcome = Result<std::pair<proto::Reply, Bytes>>;
  auto work = [request, extent, body = std::move(body)](View& view,
                                                        store::Image& image) -> Outcome {
    Outcome::value_type outcome;
    if (request.has_scan()) {
      auto digests = scan_view(view, image, request.scan());
      TRY(digests);
      *outcome.first.mutable_digests() = std::move(*digests);
    } else if (request.has_read()) {
      auto content = view.read(image, extent);
      TRY(content);
      outcome.second = std::move(*content);
    } else {
      TRY(view.mend(image, extent, body));
    }
    return outcome;
  };
  snapshot->run(kTurnBytes, std::move(work), [this, id](Outcome outcome) {
    if (!outcome) return reply(id, std::unexpected(outcome.error()));
    send(id, std::move(outcome->first), std::move(outcome->second));
  });
  return {};
}

Status Keeper::pin(wire::CallerId id, const proto::Pin& pin) {
  Caller& caller = callers_.at(id);
  caller.snapshot.reset();
  const bool awaits_limit =
      store_.imaged() < store_.scheduled() && image_ && Lsn{image_->lsn()} >= store_.scheduled();
  if (awaits_limit) return fail("it is starting");
  if (pin.has_back_to()) return pin_past(id, pin.back_to());
  if (pin.as_applied()) return pin_applied(id);
  if (inbox_ == nullptr && newest_complete_.number() == 0) return fail("it is not replicating");
  caller.awaited = pin.not_before();
  if (image_) offer(point_of(*image_), Lsn{image_->lsn()});
  release();
  return {};
}

Status Keeper::pin_applied(wire::CallerId id) {
  if (inbox_ != nullptr) return fail("it is a standby");
  const auto snapshot = take_snapshot({}, store_.scheduled());
  TRY(snapshot);
  callers_.at(id).snapshot = *snapshot;
  reply(id, {});
  return {};
}

// A view of the present takes over where the layers end.
Status Keeper::pin_past(wire::CallerId id, const wire::CutName& cut) {
  if (!image_) return fail("it holds no image");
  const std::vector<proto::Point> points = window_->points();
  const auto point = std::ranges::find(points, wire::cut_of(cut),
                                       [](const auto& held) { return wire::cut_of(held.cut()); });
  if (point == points.end()) return fail("its history does not hold cut {}", cut.number());
  const auto snapshot = take_snapshot(*point, Lsn{image_->lsn()});
  TRY(snapshot);
  callers_.at(id).snapshot = *snapshot;

  auto on_indexed = [this, id](Result<OlderContent> older) {
    if (!older) return reply(id, std::unexpected(older.error()));
    if (!callers_.contains(id)) return;
    auto go_back = [older = std::move(*older)](View& view, store::Image&) mutable {
      view.go_back(std::move(older));
      return view.health();
    };
    callers_.at(id).snapshot->run(kTurnBytes, std::move(go_back),
                                  [this, id](const Status& status) { reply(id, status); });
  };
  auto on_found = [this, on_indexed](Result<LayerFiles> layers) {
    cleaner_->compute(
        [&disk = env_.disk, layers, most = config_.history.view_memory]() -> Result<OlderContent> {
          TRY(layers);
          return index_layers(disk, *layers, most);
        },
        role_.guard(on_indexed));
  };
  window_->find(cut, Lsn{image_->lsn()}, role_.guard(on_found));
  return {};
}

void Keeper::reserve(const wire::CutName& cut, Callback<Status> done) {
  window_->reserve(kReserveTime);
  auto on_checked = [this, done = std::move(done)](const Status& sound) mutable {
    window_->reserve(kReserveTime);
    done(sound);
  };
  auto on_found = [this, on_checked = std::move(on_checked)](Result<LayerFiles> layers) mutable {
    cleaner_->compute(
        [&disk = env_.disk, layers]() -> Status {
          TRY(layers);
          return replay_backwards(disk, *layers, [](const Extent&, ByteView) { return Status{}; });
        },
        role_.guard(std::move(on_checked)));
  };
  window_->find(cut, Lsn{}, role_.guard(std::move(on_found)));
}

// The check may take long, so the pledge comes after it, and then the point is looked up again.
void Keeper::pledge(const wire::CutName& cut, Callback<Status> done) {
  auto on_found = [this, cut, done = std::move(done)](const Result<LayerFiles>& layers) mutable {
    if (!layers) return done(std::unexpected(layers.error()));
    pledged_cut_ = cut.number();
    done({});
  };
  auto on_pledged = [this, cut, on_found = std::move(on_found)](const Status& stored) mutable {
    if (!stored) return on_found(std::unexpected(stored.error()));
    window_->find(cut, Lsn{}, role_.guard(std::move(on_found)));
  };
  reserve(cut, [this, on_pledged = std::move(on_pledged)](const Status& sound) mutable {
    sound ? window_->pledge(kReserveTime, role_.guard(std::move(on_pledged))) : on_pledged(sound);
  });
}

void Keeper::reply(wire::CallerId id, const Status& outcome) {
  proto::Reply message;
  if (!outcome) message.set_refusal(outcome.error().message);
  send(id, std::move(message));
}

void Keeper::send(wire::CallerId id, proto::Reply message, Bytes body) {
  const auto found = callers_.find(id);
  if (found == callers_.end() || !std::exchange(found->second.owes_reply, false)) return;
  Caller& caller = found->second;
  caller.awaited.reset();
  message.set_id(caller.request);
  message.mutable_state()->MergeFrom(state());
  if (caller.snapshot) *message.mutable_pinned() = caller.snapshot->point();
  service_.send(id, wire::pack(message, std::move(body)));
}

proto::State Keeper::state() const {
  proto::State state;
  state.set_is_target(inbox_ != nullptr);
  *state.mutable_newest() = newest_complete_;
  if (image_ || newest_complete_.number() != 0) {
    const ship::proto::Layout then = ship::layout_at(
        layout_(), image_ ? Lsn{image_->source_position().lsn()} : newest_complete_lsn_);
    for (const ship::proto::Volume& volume : then.volumes()) {
      if (!volume.has_whole_from()) continue;
      (*state.mutable_whole_sizes())[volume.name()] = ship::size_of(volume);
      if (volume.is_withheld()) state.add_withheld(volume.name());
    }
  }
  if (inbox_ != nullptr) {
    state.set_is_in_step(inbox_->is_in_step());
    *state.mutable_newest() = inbox_->commitment().record.committed();
    state.set_received_lsn(std::to_underlying(ship::reach_of(inbox_->newest())));
    state.set_history_bytes(window_->bytes());
  }
  if (image_) {
    *state.mutable_image_cut() = image_->cut().name();
    *state.mutable_image_source() = image_->source_position();
  }
  if (drill_) {
    *state.mutable_drill()->mutable_point() = drill_->snapshot().point();
    state.mutable_drill()->set_written_bytes(drill_->written_bytes());
    state.mutable_drill()->set_used_bytes(drill_->snapshot().used_bytes());
  }
  state.set_drill_ended_because(drill_ended_because_);
  return state;
}

}  // namespace tidemark::history
