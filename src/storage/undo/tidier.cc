#include "undo/tidier.h"

#include <algorithm>

#include "env/faults.h"
#include "undo/overlay.h"

namespace tidemark::undo {
namespace {

constexpr int kMostFailures = 3;  // Then the span stays as it is, until the next start.
constexpr std::uint64_t kFewPatches = 1024;

bool has_more_than(const Span& span, const Shares& wanted) {
  return std::ranges::any_of(span.shares(), [&](const auto& entry) {
    const auto share = wanted.find(entry.first);
    return span.content_bytes(entry.first) != 0 &&
           (share == wanted.end() || share->second != entry.second);
  });
}

}  // namespace

Result<std::optional<std::uint64_t>> Tidier::step(bool only_frees) {
  log_->drop_unheld();
  const UndoLog::Contents now = log_->contents();
  const std::uint64_t oldest = now.spans.empty() ? now.next_layer : now.spans.front()->first();
  if (thinning_ && (thinning_->spans().front()->first() < oldest ||
                    (only_frees && thinning_->spans().size() > 1))) {
    std::exchange(thinning_, std::nullopt)->abandon();
  }
  if (sweep_ && sweep_->first() < oldest) sweep_.reset();
  if (const std::uint64_t release = log_->last_release(); overlays_tidied_for_ != release) {
    TRY(remove_unheld_overlays(*log_));
    overlays_tidied_for_ = release;
    if (UndoLog::Contents held = log_->contents(); held.stored) {
      held.holds.insert(held.holds.end(), held.stored->begin(), held.stored->end());
      overlay_sweep_.plan(std::move(held.holds));
    }
  }
  TRY(remove_files_before(oldest));
  if (!overlay_sweep_.is_done()) {
    TRY(overlay_sweep_.step());
    return std::nullopt;
  }
  if (!thinning_ && !sweep_) {
    const auto has_begun = begin_next(now, only_frees);
    TRY(has_begun);
    if (!*has_begun) return now.version;
  }
  TRY(go_on());
  return std::nullopt;
}

// If some of this is lost, the next start finds a span whole or not at all.
Status Tidier::remove_files_before(std::uint64_t layer) {
  if (layer <= removed_before_) return {};
  const UndoFolder& folder = log_->folder();
  const auto names = folder.disk.list(folder.path);
  if (!names && names.error().code != ENOENT) TRY(names);
  for (const std::string& name : names.value_or(std::vector<std::string>{})) {
    if (UndoFolder::number_in(name).value_or(layer) >= layer) continue;
    TRY(folder.disk.remove(folder.file(name)));
  }
  failures_.erase(failures_.begin(), failures_.lower_bound(layer));
  removed_before_ = layer;
  return {};
}

Status Tidier::go_on() {
  if (sweep_) {
    const auto is_done = sweep_->step();
    if (is_done.value_or(true)) sweep_.reset();  // The next start sweeps what a failure leaves.
    TRY(is_done);
  } else if (thinning_) {
    auto sweep = thinning_->step();
    if (!sweep) {
      thinning_->abandon();
      return note_failure(std::exchange(thinning_, std::nullopt)->spans(), sweep.error());
    }
    if (!*sweep) return {};
    sweep_.emplace(std::move(**sweep));
    thinning_.reset();
  }
  return {};
}

bool Tidier::is_stuck(const Span& span) const {
  const auto failures = failures_.find(span.first());
  return failures != failures_.end() && failures->second >= kMostFailures;
}

Status Tidier::note_failure(const Spans& spans, const Error& error) {
  for (const auto& span : spans) failures_[span->first()] += env::is_shortage(error) ? 0 : 1;
  return std::unexpected(error);
}

Result<bool> Tidier::begin_next(const UndoLog::Contents& now, bool only_frees) {
  const UndoFolder& folder = log_->folder();
  for (const auto& span : now.spans) {
    if (span->wants_index() && !is_stuck(*span)) {
      const Status written = span->write_index();
      if (!written) TRY(note_failure({span}, written.error()));
      return true;
    }
    if (std::erase(unswept_, span->first()) == 0 || !span->is_indexed()) continue;
    TRY(folder.disk.sync_folder(folder.path));
    auto layers = layers_between(folder, span->first(), span->last());
    TRY(layers);
    sweep_.emplace(folder, span, std::move(*layers));
    return true;
  }
  plan_thinning(now, only_frees);
  return thinning_.has_value();
}

// The newest span is the recorder's.
void Tidier::plan_thinning(const UndoLog::Contents& now, bool only_frees) {
  Shares wanted;
  auto hold = now.holds.begin();
  for (auto span = now.spans.begin(); now.spans.end() - span > 1; ++span) {
    const auto passed = hold;
    for (; hold != now.holds.end() && (*hold)->layer() <= (*span)->first(); ++hold) {
      add_to_shares(wanted, **hold, (*hold)->layer());
    }
    if (wanted.empty() || is_stuck(**span)) continue;
    if (has_more_than(**span, wanted)) {
      thinning_.emplace(log_, Spans(now.spans.begin(), span), Spans{*span}, wanted);
      return;
    }
    if (only_frees || hold != passed || span == now.spans.begin() || is_stuck(*span[-1])) continue;
    if (span[-1]->patches() <= std::max(2 * (*span)->patches(), kFewPatches)) {
      thinning_.emplace(log_, Spans{}, Spans{span[-1], *span}, wanted);
    }
  }
}

}  // namespace tidemark::undo
