#include "history/regaining.h"

#include "base/zeroes.h"
#include "history/sending.h"
#include "history/uncompared.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kPatience = 1min;
constexpr std::size_t kListedInJob = 4096;
// A longer one may be a trim of holes, which only a comparison passes without reading.
constexpr std::uint64_t kLongestListedExtent = 256 * kMiB;

// Tiles the extent, and says of each run whether it is a block with a mark.
std::vector<std::pair<Extent, bool>> split_at_marks(Extent rest, ByteView data) {
  std::vector<std::pair<Extent, bool>> runs;
  while (const auto block = store::find_mark(rest.volume, rest.offset, data)) {
    const std::uint64_t begin = std::max(*block, rest.offset);
    const std::uint64_t end = std::min(*block + store::kBlockBytes, rest.end());
    if (begin > rest.offset)
      runs.push_back({{rest.volume, rest.offset, begin - rest.offset}, false});
    runs.push_back({{rest.volume, begin, end - begin}, true});
    data.remove_prefix(end - rest.offset);
    rest = {rest.volume, end, rest.end() - end};
  }
  if (rest.length != 0) runs.emplace_back(rest, false);
  return runs;
}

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
  line_.ask(request, {}, kPatience, then([this, create](const Answer& answer) {
              worker_.compute(create, then([this, pinned = answer.reply] {
                                if (!order_.lost.empty()) return list_lost(pinned);
                                order_.base_cut ? list_changes(0, 0) : compare();
                              }));
            }));
}

void Regaining::list_lost(const proto::Reply& pinned) {
  std::set<VolumeId> volumes;
  for (const proto::PastVolume& volume : pinned.volumes()) volumes.insert(volume_id(volume.name()));
  if (!is_sound_on(pinned.state(), pinned.pinned())) volumes.clear();
  for (backlog::ExtentSet::Reader lost(order_.lost); const auto extent = lost.next();) {
    if (volumes.contains(extent->volume)) listed_.add(*extent);
  }
  take_list();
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
  request.set_marks_lost_blocks(order_.takes_marks);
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

void Regaining::write(const std::vector<Piece>& pieces, Bytes content) {
  struct Written {
    std::vector<Extent> marks;
    bool has_more = false;
  };
  auto work = [folder = log_->folder(), writer = writer_, spare_bytes = order_.spare_bytes, pieces,
               skips_marks = !order_.lost.empty(),
               content = std::move(content)]() -> Result<Written> {
    const auto free = folder.disk.free_bytes(folder.path);
    TRY(free);
    if (*free < spare_bytes + content.size()) return fail("the disk has no room for it");
    Written written;
    ByteView rest = content;
    for (const auto& [extent, is_zeroes] : pieces) {
      const std::uint64_t bytes = is_zeroes ? 0 : extent.length;
      if (bytes > rest.size()) return fail("the other copy sent too little");
      const ByteView data = rest.substr(0, bytes);
      rest.remove_prefix(bytes);
      for (const auto& [run, is_mark] : split_at_marks(extent, data)) {
        if (is_mark && skips_marks) continue;
        is_mark ? written.marks.push_back(run) : void(written.has_more = true);
        const ByteView part = data.substr(run.offset - extent.offset, run.length);
        TRY((*writer)->add(run, tidemark::is_zeroes(part) ? ByteView{} : part));
      }
    }
    return written;
  };
  worker_.compute(std::move(work), then([this](const Written& written) {
                    for (const Extent& mark : written.marks) marks_.add(mark);
                    has_gained_ |= written.has_more;
                    step();
                  }));
}

void Regaining::finish() {
  if (!order_.lost.empty() && !has_gained_) {
    return then([] {})(
        Status(std::unexpected(Error{"the other copy has lost that too", store::kBadBlock})));
  }
  worker_.compute([folder = log_->folder(), writer = writer_] { return (*writer)->finish(folder); },
                  then([this](const std::shared_ptr<undo::Span>& overlay) {
                    const undo::Hold& base = *order_.base->hold();
                    undo::Hold::Terms terms = base.terms();
                    terms.only_lists = about().keeps_only_changes();
                    const undo::Held hold = log_->hold_like(base, terms, overlay);
                    if (!marks_.empty()) log_->suspect({{overlay->first(), marks_}});
                    then([&] { std::exchange(done_, {})(hold); })(hold->health());
                  }));
}

}  // namespace tidemark::history
