#include "undo/undo_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/rules.h"

namespace tidemark::undo {

void add_to_shares(Shares& shares, const Hold& hold, std::uint64_t layer) {
  for (const VolumeId volume : hold.terms().volumes) {
    Share& share = shares.try_emplace(volume, Share{.only_lists = true}).first->second;
    share = {layer, share.only_lists && hold.terms().only_lists};
  }
}

UndoLog::Contents UndoLog::contents() const {
  const std::scoped_lock lock(mutex_);
  Contents now{spans_, {holds_.begin(), holds_.end()}, next_layer_, version_, stored_};
  std::ranges::stable_sort(now.holds, {},
                           [](const Held& one) { return std::pair(one->layer(), one->lsn()); });
  return now;
}

Spans UndoLog::spans(std::uint64_t from, std::uint64_t until) const {
  const std::scoped_lock lock(mutex_);
  return {std::ranges::lower_bound(spans_, from, {}, &Span::first),
          std::ranges::lower_bound(spans_, std::max(from, until), {}, &Span::first)};
}

std::uint64_t UndoLog::disk_bytes(std::uint64_t from, std::uint64_t until) const {
  std::uint64_t bytes = 0;
  for (const auto& span : spans(from, until)) bytes += span->disk_bytes();
  return bytes;
}

std::uint64_t UndoLog::content_bytes(const Hold& hold, VolumeId volume) const {
  std::uint64_t bytes = 0;
  for (const auto& span : spans(hold.layer())) bytes += span->content_bytes(volume);
  for (const auto& overlay : hold.overlays()) bytes += overlay->content_bytes(volume);
  return bytes;
}

bool UndoLog::has_holds() const {
  const std::scoped_lock lock(mutex_);
  return !holds_.empty();
}

bool UndoLog::has_views() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      holds_, [](const auto& one) { return one->terms().kind == Hold::Kind::kView; });
}

bool UndoLog::saves_more_for(const Hold& hold) const {
  std::set<VolumeId> volumes = hold.terms().volumes;
  for (const Held& other : contents().holds) {
    if (other->terms().kind == Hold::Kind::kView || other->terms().only_lists ||
        other->layer() < hold.layer()) {
      continue;
    }
    std::erase_if(volumes, [&](VolumeId volume) { return other->has(volume); });
  }
  return hold.has_begun() && !volumes.empty();
}

std::uint64_t UndoLog::bytes_only_for_views(const Hold& hold) const {
  std::set<VolumeId> volumes = hold.terms().volumes;
  std::uint64_t bytes = 0;
  auto count_until = [&, from = hold.layer()](std::uint64_t layer) mutable {
    for (const auto& span : spans(std::exchange(from, std::max(from, layer)), layer)) {
      for (const VolumeId volume : volumes) bytes += span->content_bytes(volume);
    }
  };
  for (const Held& other : contents().holds) {
    if (other->terms().kind == Hold::Kind::kView || volumes.empty()) continue;
    count_until(other->layer());
    std::erase_if(volumes, [&](VolumeId volume) { return other->has(volume); });
  }
  count_until(Hold::kNotBegun);
  return bytes;
}

Held UndoLog::hold(Lsn lsn, Hold::Terms terms, history::proto::LayerHeader label) {
  auto hold = std::make_shared<Hold>(lsn, std::move(terms), Hold::kNotBegun);
  hold->label_ = std::move(label);
  const std::scoped_lock lock(mutex_);
  ++version_;
  return holds_.emplace_back(std::move(hold));
}

Held UndoLog::hold_like(const Hold& other, Hold::Terms terms,
                        const std::shared_ptr<Span>& overlay) {
  CHECK(terms.kind == Hold::Kind::kView || other.terms().kind != Hold::Kind::kView);
  CHECK(terms.only_lists || !other.terms().only_lists);
  std::erase_if(terms.volumes, [&](VolumeId volume) { return !other.has(volume); });
  Spans overlays = other.overlays();
  if (overlay) overlays.push_back(overlay);
  const std::scoped_lock lock(mutex_);
  auto hold =
      std::make_shared<Hold>(other.lsn(), std::move(terms), other.layer(), std::move(overlays));
  if (other.has_ended_) {
    hold->ended_because_ = other.ended_because_;
    hold->has_ended_ = true;
    return hold;
  }
  CHECK(other.has_begun());
  ++version_;
  return holds_.emplace_back(std::move(hold));
}

Held UndoLog::hold_again(std::uint64_t layer, Hold::Terms terms, Spans overlays) {
  const Spans since = spans(layer);
  if (since.empty() || since.front()->first() != layer) return nullptr;
  std::erase_if(terms.volumes, [&](VolumeId volume) {
    auto serves = [&](const auto& span) { return span->serves(volume, {layer, terms.only_lists}); };
    return !std::ranges::all_of(since, serves) && rule_holds("hold-again-only-what-is-whole");
  });
  if (terms.volumes.empty()) return nullptr;
  const Lsn lsn = lsn_of(since.front()->header());
  const std::scoped_lock lock(mutex_);
  ++version_;
  return holds_.emplace_back(
      std::make_shared<Hold>(lsn, std::move(terms), layer, std::move(overlays)));
}

void UndoLog::release(const Held& hold) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::find(holds_.begin(), holds_.end(), hold);
  if (found == holds_.end()) return;
  (*found)->ended_because_ = {"it is no longer kept"};
  (*found)->has_ended_ = true;
  holds_.erase(found);
  last_release_ = ++version_;
}

void UndoLog::note_stored(std::vector<Held> holds) {
  std::erase_if(holds, [](const Held& hold) { return !hold || hold->overlays().empty(); });
  const std::scoped_lock lock(mutex_);
  if (!holds.empty()) last_release_ = ++version_;
  stored_ = std::move(holds);
}

void UndoLog::suspect(Suspects suspects) {
  const std::scoped_lock lock(mutex_);
  for (auto& [file, extents] : suspects) suspects_[file].absorb(std::move(extents));
  ++suspicions_;
}

Suspects UndoLog::take_suspects() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(suspects_, {});
}

history::proto::LayerHeader UndoLog::label_of(const Hold& hold) const {
  const std::scoped_lock lock(mutex_);
  return hold.label_.value_or(history::proto::LayerHeader{});
}

void UndoLog::append(std::shared_ptr<Span> span, const Held& beginning) {
  const std::scoped_lock lock(mutex_);
  CHECK(span->first() == next_layer_);
  if (const auto found = std::find(holds_.begin(), holds_.end(), beginning);
      found != holds_.end()) {
    (*found)->layer_ = next_layer_;
    (*found)->label_.reset();
  }
  spans_.push_back(std::move(span));
  ++next_layer_;
  ++version_;
}

void UndoLog::lose_all(const Error& reason) {
  const std::scoped_lock lock(mutex_);
  for (const auto& hold : std::exchange(holds_, {})) {
    hold->ended_because_ = reason;
    hold->has_ended_ = true;
  }
  ++version_;
}

void UndoLog::clear() {
  const std::scoped_lock lock(mutex_);
  spans_.clear();
  ++next_layer_;  // That one may be half made.
  last_release_ = ++version_;
}

void UndoLog::drop_unheld() {
  const std::scoped_lock lock(mutex_);
  if (spans_.empty()) return;
  std::uint64_t oldest = spans_.back()->first();
  for (const auto& hold : holds_) oldest = std::min(oldest, hold->layer());
  if (std::erase_if(spans_, [&](const auto& span) { return span->first() < oldest; }) > 0) {
    ++version_;
  }
}

bool UndoLog::replace(const Spans& old, std::shared_ptr<Span> next) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::search(spans_, old);
  if (found.empty()) return false;
  found.front() = std::move(next);
  spans_.erase(found.begin() + 1, found.end());
  ++version_;
  return true;
}

}  // namespace tidemark::undo
