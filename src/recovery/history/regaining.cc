#include "history/regaining.h"

#include "base/zeroes.h"
#include "history/sending.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kPatience = 1min;
constexpr std::size_t kListedInJob = 4096;
// A longer one may be a trim of holes, which only a comparison passes without reading.
constexpr std::uint64_t kLongestListedExtent = 256 * kMiB;

}  // namespace

template <typename Next>
auto Regaining::then(Next next) {
  return lifetime_.guard([this, next = std::move(next)](auto outcome) mutable {
    if (!outcome) {
      lifetime_.renew();
      std::exchange(done_, {})(std::unexpected(outcome.error()));
    } else if constexpr (std::is_invocable_v<Next>) {
      next();
    } else {
      next(std::move(*outcome));
    }
  });
}

Regaining::Regaining(env::Env env, Past& past, env::Worker& worker, Order order,
                     Callback<Result<undo::Held>> done)
    : env_(env),
      log_(past.log()),
      worker_(worker),
      order_(std::move(order)),
      done_(std::move(done)),
      line_(env, order_.shard, order_.partner),
      writer_(std::make_shared<std::optional<undo::OverlayWriter>>()) {
  order_.base->run(
      0,
      [recorder = past.recorder()](undo::View& view, store::Image&) {
        return recorder->reach(view.hold()->lsn());
      },
      Callback<Status>(then([this] { pin(); })));
}

// After any job that is still making the files.
Regaining::~Regaining() {
  worker_.run(
      [log = log_, planned = planned_, writer = writer_] {
        writer->reset();
        log->release(planned);
      },
      {});
}

void Regaining::pin() {
  const undo::Hold& base = *order_.base->hold();
  planned_ =
      log_->hold_like(base, base.terms(), plan_overlay(log_->folder(), base, env_.loop.random()));
  auto create = [folder = log_->folder(), number = planned_->overlays().back()->first(),
                 writer = writer_]() -> Status {
    auto made = undo::OverlayWriter::create(folder, number);
    TRY(made);
    *writer = std::move(*made);
    return {};
  };
  proto::Request request;
  proto::Pin& pin = *request.mutable_pin();
  if (about().id() == 0) {
    *pin.mutable_back_to() = about().point().cut();
    if (order_.base_cut) *pin.mutable_beside() = *order_.base_cut;
  } else {
    about().keeps_only_changes() ? pin.set_since(about().id()) : pin.set_snapshot(about().id());
  }
  line_.ask(request, {}, kPatience, then([this, create] {
              worker_.compute(create,
                              then([this] { order_.base_cut ? list_changes(0, 0) : compare(); }));
            }));
}

void Regaining::compare() {
  compare::VolumeSizes sizes;
  proto::Request request;
  for (const proto::PastVolume& volume : about().volumes()) {
    const VolumeId id = volume_id(volume.name());
    (*request.mutable_compare()->mutable_sizes())[std::to_underlying(id)] = volume.size();
    sizes[id] = volume.size();
  }
  auto ask_partner = [this, request](compare::proto::Question question,
                                     Callback<Result<compare::proto::Answer>> done) mutable {
    *request.mutable_compare()->mutable_question() = std::move(question);
    line_.ask(request, {}, kPatience,
              [done = std::move(done)](const Result<Answer>& answer) mutable {
                answer ? done(answer->reply.compared()) : done(std::unexpected(answer.error()));
              });
  };
  comparer_.emplace(
      env_.loop, sizes,
      compare::ask_of(env_.loop, original_of(order_.base, store::OnBad::kMark).compared(), sizes),
      ask_partner, compare::Comparer::Options{});
  comparer_->set_most_read_bytes(undo::kAheadBytes);
  step();
}

void Regaining::note(const compare::Differences& found) {
  if (about().keeps_only_changes()) {
    for (const Extent& extent : found.extents) listed_.add(extent);
    return;
  }
  auto data = found.contested.begin();
  for (const Extent& extent : found.extents) {
    for (std::uint64_t at = extent.offset; at < extent.end(); at = pieces_.back().extent.end()) {
      const bool has_more = data != found.contested.end() && data->volume == extent.volume;
      if (has_more && data->offset <= at) {
        pieces_.push_back({{extent.volume, at, std::min(data->end() - at, undo::kTurnBytes)}});
        if (pieces_.back().extent.end() == data->end()) ++data;
      } else {
        const std::uint64_t end = has_more ? std::min(data->offset, extent.end()) : extent.end();
        pieces_.push_back({{extent.volume, at, end - at}, true});
      }
    }
  }
}

void Regaining::step() {
  if (pieces_.empty() && untaken_) return take_list();
  if (pieces_.empty() && !comparer_->place()) {
    return about().keeps_only_changes() ? list_changes(0, 0) : finish();
  }
  if (pieces_.empty()) {
    return comparer_->next(then([this](const compare::Differences& found) {
      note(found);
      step();
    }));
  }
  proto::Request request;
  request.set_marks_lost_blocks(true);
  std::vector<Piece> pieces;
  for (std::uint64_t bytes = 0; !pieces_.empty() && std::ssize(pieces) < undo::kMostRangesInRead;
       pieces_.pop_front()) {
    if (const auto& [extent, is_zeroes] = pieces_.front(); !is_zeroes) {
      bytes += extent.length;
      if (bytes > undo::kTurnBytes) break;
      *request.mutable_read_all()->add_ranges() = undo::range_of(extent);
    }
    pieces.push_back(pieces_.front());
  }
  if (!request.has_read_all()) return write(pieces, {});
  line_.ask(request, {}, kPatience,
            then([this, pieces](Answer answer) { write(pieces, std::move(answer.body)); }));
}

void Regaining::list_changes(int volume, std::uint64_t from) {
  if (volume == about().volumes_size()) return order_.base_cut ? take_list() : write_list({});
  const VolumeId id = volume_id(about().volumes(volume).name());
  const std::uint64_t size = about().volumes(volume).size();
  proto::Request request;
  *request.mutable_list_changes() = undo::range_of({id, from, size - from});
  line_.ask(request, {}, kPatience, then([=, this](const Answer& answer) {
              std::uint64_t next = from;
              for (const proto::Range& range : answer.reply.changes().ranges()) {
                const Extent changed = undo::extent_of(range);
                if (changed.volume != id || changed.offset < next || changed.length == 0 ||
                    !changed.lies_within(size)) {
                  return then([] {})(Status(fail("the other copy listed another range")));
                }
                if (order_.base_cut && changed.length > kLongestListedExtent) return compare();
                listed_.add(changed);
                next = changed.end();
              }
              next == from ? list_changes(volume + 1, 0) : list_changes(volume, next);
            }));
}

void Regaining::take_list() {
  const std::vector<Extent> extents =
      backlog::list_union({&listed_}, untaken_.value_or(backlog::Place{}), kListedInJob);
  if (extents.empty()) return finish();
  untaken_ = backlog::end_of(extents.back());
  note({extents, extents});
  step();
}

void Regaining::write_list(backlog::Place from) {
  const std::vector<Extent> extents = backlog::list_union({&listed_}, from, kListedInJob);
  if (extents.empty()) return finish();
  auto work = [writer = writer_, extents]() -> Status {
    for (const Extent& extent : extents) TRY((*writer)->add(extent, {}));
    return {};
  };
  worker_.compute(work, then([this, next = backlog::end_of(extents.back())] { write_list(next); }));
}

void Regaining::write(std::vector<Piece> pieces, Bytes content) {
  auto work = [folder = log_->folder(), writer = writer_, spare_bytes = order_.spare_bytes,
               pieces = std::move(pieces), content = std::move(content)]() -> Status {
    const auto free = folder.disk.free_bytes(folder.path);
    TRY(free);
    if (*free < spare_bytes + content.size()) return fail("the disk has no room for it");
    ByteView rest = content;
    for (const auto& [extent, is_zeroes] : pieces) {
      const std::uint64_t bytes = is_zeroes ? 0 : extent.length;
      if (bytes > rest.size()) return fail("the other copy sent too little");
      const ByteView data = rest.substr(0, bytes);
      TRY((*writer)->add(extent, tidemark::is_zeroes(data) ? ByteView{} : data));
      rest.remove_prefix(bytes);
    }
    return {};
  };
  worker_.compute(std::move(work), then([this] { step(); }));
}

void Regaining::finish() {
  worker_.compute([folder = log_->folder(), writer = writer_] { return (*writer)->finish(folder); },
                  then([this](const std::shared_ptr<undo::Span>& overlay) {
                    const undo::Hold& base = *order_.base->hold();
                    undo::Hold::Terms terms = base.terms();
                    terms.only_lists = about().keeps_only_changes();
                    const undo::Held hold = log_->hold_like(base, terms, overlay);
                    then([&] { std::exchange(done_, {})(hold); })(hold->health());
                  }));
}

}  // namespace tidemark::history
