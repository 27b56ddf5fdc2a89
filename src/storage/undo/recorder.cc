#include "undo/recorder.h"

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "backlog/read_ahead.h"
#include "base/rules.h"
#include "env/faults.h"
#include "undo/protocol.h"
#include "undo/read_beside.h"
#include "undo/recovery.h"

namespace tidemark::undo {
namespace {

constexpr std::uint64_t kMostPatchesInLayer = 64 * kKiB;  // They take 5 MB of memory.
constexpr std::size_t kMostGapsInSync = 16 * kKiB;
constexpr std::size_t kPatchesInLookup = 1024;
constexpr std::size_t kMostSpansInLookup = 16;
constexpr int kMostFailuresForASnapshot = 50;  // The applier tries ten times a second.

Hold::Kind firmest_of(const std::vector<Held>& holds) {
  Hold::Kind kind = Hold::Kind::kView;
  for (const Held& hold : holds) {
    if (hold->has_begun()) kind = std::max(kind, hold->terms().kind);
  }
  return kind;
}

Shares shares_of(const std::vector<Held>& holds) {
  Shares shares;
  for (const Held& hold : holds) {
    if (hold->has_begun()) add_to_shares(shares, *hold, hold->layer());
  }
  return shares;
}

}  // namespace

Recorder::Recorder(std::shared_ptr<UndoLog> log, std::uint64_t store_id, std::uint64_t layer_bytes,
                   std::optional<Layer> newest)
    : log_(std::move(log)),
      store_id_(store_id),
      layer_bytes_(layer_bytes),
      layer_(std::move(newest)),
      span_(layer_ ? log_->spans().back() : nullptr),
      is_marked_(layer_.has_value()),
      is_recovered_(layer_.has_value()),
      is_outdated_(layer_ && layer_->header().grafted_at() != log_->grafted_at()) {
  if (layer_ && !is_outdated_) covered_ = layer_->covered();
}

Status Recorder::before_apply(store::Image& image, std::span<const store::Record> records) {
  const backlog::ExtentSet changed = changed_by(records);
  if (changed.empty()) return {};
  reached_ = records.front().begin;
  const std::tuple step(reached_, records.back().end, records.front().extent);
  if (std::exchange(interrupted_, std::nullopt) != step) saved_until_ = {};
  is_interrupted_ = false;
  TRY(attempt(failed_saves_, [&]() -> Status {
    while (saved_until_ != backlog::kPastTheEnd && !interrupted_) {
      TRY(save(image, changed, saved_until_, left_free_));
      if (is_interrupted_ && saved_until_ != backlog::kPastTheEnd) interrupted_ = step;
    }
    return {};
  }));
  if (interrupted_) return std::unexpected(Error{"it is still saving old content", EAGAIN});
  return {};
}

std::vector<Extent> Recorder::will_read(std::span<const store::Record> records) {
  if (!layer_) return {};
  foreseen_until_ = records.back().end;
  backlog::Place place;
  std::vector<Extent> gaps =
      find_unsaved(changed_by(records), place).value_or(std::vector<Extent>());
  std::erase_if(gaps, [&](const Extent& gap) { return span_->shares().at(gap.volume).only_lists; });
  std::ranges::rotate(foreseen_, foreseen_.begin() + 1);
  return foreseen_.back() = std::move(gaps);
}

Status Recorder::before_checkpoint(Lsn lsn) {
  if (lsn >= foreseen_until_) foreseen_ = {};
  covered_ = std::max(covered_, lsn);
  if (is_marked_ == false) return {};
  return attempt(failed_seals_, [&]() -> Status {
    TRY(follow_holds());
    return layer_ ? layer_->seal(lsn) : Status{};
  });
}

Status Recorder::reach(Lsn lsn) {
  reached_ = std::max(reached_, lsn);
  return attempt(failed_layers_, [&] { return follow_holds(); });
}

Status Recorder::before_repair(Lsn lsn, store::Image& image, std::span<const Extent> extents) {
  reached_ = std::max(reached_, lsn);
  backlog::ExtentSet changed;
  for (const Extent& extent : extents) changed.add(extent);
  auto work = [&]() -> Status {
    for (backlog::Place place; place != backlog::kPastTheEnd && !changed.empty();) {
      is_interrupted_ = false;
      TRY(save(image, changed, place));
    }
    return follow_holds();
  };
  return insist([&] { return attempt(failed_layers_, work); });
}

Status Recorder::before_mend(Lsn lsn, store::Image& image, std::span<const Extent> extents) {
  const Status saved = before_repair(lsn, image, extents);
  return saved || is_pledged_ ? saved : give_up(saved.error());
}

// Fails only if the applier must wait.
Status Recorder::attempt(int& failures, absl::FunctionRef<Status()> work) {
  Status outcome = is_torn_ ? layer_->drop_unsynced() : Status{};
  if (outcome) outcome = work();
  saving_ = std::nullopt;
  is_torn_ = !outcome && layer_ && !layer_->drop_unsynced();
  if (outcome) {
    failures = 0;
    return {};
  }
  const Hold::Kind kind = firmest_of(log_->contents().holds);
  // As at a start, a pledge does not outlast the files: no wait would bring them back.
  const bool is_pledged = is_pledged_ && outcome.error().code != ENOENT;
  if (kind != Hold::Kind::kView && (is_pledged || env::is_shortage(outcome.error()) ||
                                    outcome.error().code == store::kPageInDoubt)) {
    return outcome;
  }
  if (kind == Hold::Kind::kSnapshot && ++failures < kMostFailuresForASnapshot) return outcome;
  failures = 0;
  return give_up(outcome.error());
}

Status Recorder::give_up(const Error& reason) {
  log_->lose_all(reason);
  if (!rule_holds("unmark-a-broken-history")) is_marked_ = false;
  return stop();
}

Status Recorder::stop() {
  TRY(set_mark(false));
  if (layer_ || is_outdated_) log_->clear();
  layer_.reset();
  span_.reset();
  saved_ = {};
  is_torn_ = is_outdated_ = is_recovered_ = false;
  return {};
}

Status Recorder::set_mark(bool is_wanted) {
  if (is_marked_ == is_wanted) return {};
  is_marked_.reset();
  if (is_wanted) TRY(folder_.disk.open(folder_.mark(), env::OpenMode::kCreate));
  TRY(is_wanted ? folder_.disk.sync_folder(folder_.path) : remove_mark(folder_));
  is_marked_ = is_wanted;
  return {};
}

Status Recorder::follow_holds() {
  while (followed_version_ != log_->version() || is_outdated_ || reached_ >= next_hold_at_) {
    const UndoLog::Contents now = log_->contents();
    const auto next = std::ranges::find_if_not(now.holds, &Hold::has_begun);
    if (next == now.holds.begin()) TRY(stop());
    next_hold_at_ = next == now.holds.end() ? Lsn{UINT64_MAX} : (*next)->lsn();
    if (reached_ >= next_hold_at_) {
      TRY(begin_layer(*next));
    } else if (layer_ && (is_outdated_ || shares_of(now.holds) != span_->shares())) {
      TRY(begin_layer(nullptr));
    } else {
      TRY(set_mark(firmest_of(now.holds) != Hold::Kind::kView));
      if (layer_) choose_lookups(now.spans);
      followed_version_ = now.version;
    }
  }
  return {};
}

Status Recorder::begin_layer(const Held& beginning) {
  const UndoLog::Contents now = log_->contents();
  Shares shares = shares_of(now.holds);
  history::proto::LayerHeader header;
  if (beginning) {
    header = log_->label_of(*beginning);
    header.set_lsn(std::to_underlying(beginning->lsn()));
    add_to_shares(shares, *beginning, now.next_layer);
  }
  header.set_store_id(store_id_);
  header.set_grafted_at(log_->grafted_at());
  header.set_number(now.next_layer);
  set_shares(header, shares);
  if (layer_) {
    header.set_previous(layer_->number());
    header.set_lsn(std::max(header.lsn(), std::to_underlying(log_->lsn_of(layer_->header()))));
    if (!header.has_point()) *header.mutable_loss() = layer_->header().loss();
    TRY(layer_->seal(Lsn{header.lsn()}));
    if (!is_recovered_) TRY(span_->follow(*layer_));
  } else {
    TRY(folder_.disk.make_folders(folder_.path));
  }
  is_outdated_ = true;
  auto layer = Layer::create(folder_.disk, folder_.path, std::move(header), covered_);
  TRY(layer);
  layer_ = std::move(*layer);
  history::proto::IndexHeader about;
  *about.mutable_first() = layer_->header();
  about.set_file_bytes(layer_->length());
  const auto closed =
      std::exchange(span_, std::make_shared<Span>(folder_, about, Span::Form::kOpen));
  if (closed && !is_recovered_) {
    closed->close();
    std::ignore = closed->write_index();  // Or else the tidier does.
  }
  log_->append(span_, beginning);
  is_outdated_ = is_recovered_ = false;
  return {};
}

// The newest, and the largest of those that it may rely on.
void Recorder::choose_lookups(const Spans& spans) {
  std::uint64_t oldest = span_->first();
  for (const auto& [volume, share] : span_->shares()) oldest = std::min(oldest, share.base);
  Spans chosen;
  std::ranges::copy_if(spans, std::back_inserter(chosen), [&](const auto& span) {
    return span != span_ && span->first() >= oldest && span->is_read();
  });
  std::ranges::stable_sort(chosen, std::greater(), &Span::patches);
  chosen.resize(std::min(chosen.size(), kMostSpansInLookup));
  if (!is_recovered_) chosen.push_back(span_);
  saved_.set(chosen);
}

Status Recorder::save(store::Image& image, const backlog::ExtentSet& changed, backlog::Place& place,
                      std::uint64_t left_free) {
  TRY(follow_holds());
  if (!layer_ || (is_marked_ == false && !rule_holds("save-for-views"))) {
    place = backlog::kPastTheEnd;
    return {};
  }
  is_outdated_ = is_recovered_ || span_->content_bytes() >= layer_bytes_ ||
                 span_->patches() >= kMostPatchesInLayer;
  if (is_outdated_) return {};
  const auto gaps = find_unsaved(changed, place);
  TRY(gaps);
  if (gaps->empty()) return {};
  if (left_free != 0 && folder_.disk.free_bytes(folder_.path).value_or(UINT64_MAX) < left_free) {
    return std::unexpected(Error{"the disk has no room for the old content of snapshots", ENOSPC});
  }
  TRY(save_some(image, *gaps, place));
  const bool syncs = is_marked_ == true && rule_holds("sync-history-before-applying");
  TRY(syncs ? layer_->sync() : layer_->write_out());
  TRY(span_->follow(*layer_));
  if (!marks_.empty()) log_->suspect(std::exchange(marks_, {}));
  return {};
}

Result<std::vector<Extent>> Recorder::find_unsaved(const backlog::ExtentSet& changed,
                                                   backlog::Place& place) {
  std::vector<Extent> gaps;
  for (backlog::ExtentSet::Reader reader(changed, place); auto rest = reader.next();) {
    const auto share = span_->shares().find(rest->volume);
    while (share != span_->shares().end() && rest->length != 0) {
      const auto parts = saved_.cover(*rest, kPatchesInLookup, share->second.base)
                             .value_or(std::vector<Patchwork::Part>{{*rest}});
      for (const auto& [extent, patch] : parts) {
        if (!patch) gaps.push_back(extent);
      }
      place = backlog::end_of(parts.back().extent);
      if (gaps.size() >= kMostGapsInSync) return gaps;
      rest = {place.volume, place.offset, rest->end() - place.offset};
    }
  }
  place = backlog::kPastTheEnd;
  return gaps;
}

// Each block is a piece, so that the tidier can free it by itself.
Status Recorder::save_some(store::Image& image, const std::vector<Extent>& gaps,
                           backlog::Place& place) {
  auto needs_content = [&](const Extent& gap) {
    return !span_->shares().at(gap.volume).only_lists;
  };
  // Those that will_read() has named are under way.
  auto is_unstarted = [&](const Extent& gap) {
    return needs_content(gap) && std::ranges::none_of(foreseen_, [&](const auto& some) {
             return std::ranges::binary_search(some, gap);
           });
  };
  auto to_read = gaps | std::views::filter(is_unstarted);
  backlog::start_reading(image, {to_read.begin(), to_read.end()}, 2 * kAheadBytes);  // A long step.
  std::uint64_t bytes = 0;
  bool has_enough = false;
  auto add = [&](const Extent& piece, ByteView data) -> Status {
    if (data.empty()) TRY(layer_->add(piece, {}));
    if (store::find_mark(piece.volume, piece.offset, data)) marks_[layer_->number()].add(piece);
    for (std::uint64_t at = 0; at < data.size(); at += store::kBlockBytes) {
      const ByteView block = data.substr(at, store::kBlockBytes);
      TRY(layer_->add({piece.volume, piece.offset + at, block.size()}, block));
    }
    bytes += std::min(piece.length, kMaxPieceBytes);
    // The hold that needs a long trim saved may have been released.
    has_enough = bytes >= kAheadBytes || is_interrupted_ || followed_version_ != log_->version();
    if (!has_enough) return {};
    place = backlog::end_of(piece);
    return fail("that is enough for one sync");
  };
  saving_ = gaps.front().volume;
  const Status added =
      read_beside(image, gaps, needs_content, [&](const Extent& gap, std::optional<ByteView> data) {
        saving_ = gap.volume;
        if (data) return add(gap, *data);
        return needs_content(gap) ? read_pieces(image, gap, add) : layer_->add(gap, {});
      });
  return has_enough ? Status{} : added;
}

}  // namespace tidemark::undo
