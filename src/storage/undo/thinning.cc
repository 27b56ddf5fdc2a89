#include "undo/thinning.h"

#include <cerrno>
#include <ranges>

#include "base/rules.h"

namespace tidemark::undo {
namespace {

constexpr std::size_t kPatchesInStep = 4096;
constexpr std::size_t kLayersInScan = 512;  // Each takes a bit for a page, so 8 KiB.

}  // namespace

Result<std::set<std::uint64_t>> layers_between(const UndoFolder& folder, std::uint64_t first,
                                               std::uint64_t last) {
  const auto names = folder.disk.list(folder.path);
  TRY(names);
  std::set<std::uint64_t> layers;
  for (const std::string& name : *names) {
    const auto number = UndoFolder::number_in(name);
    if (number >= first && number <= last) layers.insert(*number);
  }
  return layers;
}

Sweep::Sweep(UndoFolder folder, const std::shared_ptr<Span>& span, std::set<std::uint64_t> layers)
    : folder_(std::move(folder)), span_(span), waiting_(std::move(layers)) {
  reader_.set({span});
}

Result<bool> Sweep::step() {
  if (!unscanned_.empty()) {
    TRY(scan());
  } else if (!used_pages_.empty()) {
    const auto next = used_pages_.extract(used_pages_.begin());
    TRY(punch(next.key(), next.mapped()));
  } else if (!waiting_.empty()) {
    while (!waiting_.empty() && used_pages_.size() < kLayersInScan) {
      used_pages_.try_emplace(waiting_.extract(waiting_.begin()).value());
    }
    for (const auto& [volume, share] : span_->shares()) {
      if (span_->content_bytes(volume) != 0) unscanned_.push_back({volume, 0, UINT64_MAX});
    }
  } else {
    TRY(folder_.disk.sync_folder(folder_.path));
    TRY(folder_.disk.remove(folder_.unswept(span_->first())));
    return true;
  }
  return false;
}

Status Sweep::scan() {
  Extent& rest = unscanned_.back();
  const auto parts = reader_.cover(rest, kPatchesInStep);
  TRY(parts);
  for (const auto& [extent, patch] : *parts) {
    if (!patch || patch->is_zeroes() || !used_pages_.contains(patch->layer)) continue;
    std::vector<bool>& is_used = used_pages_.at(patch->layer);
    const std::uint64_t end = whole_pages(patch->at + patch->piece_bytes) / kFilePageBytes;
    is_used.resize(std::max<std::size_t>(is_used.size(), end));
    for (std::uint64_t page = patch->at / kFilePageBytes; page < end; ++page) is_used[page] = true;
  }
  const std::uint64_t end = parts->back().extent.end();
  rest = {rest.volume, end, rest.end() - end};
  if (rest.length == 0) unscanned_.pop_back();
  return {};
}

Status Sweep::punch(std::uint64_t layer, const std::vector<bool>& is_used) {
  if (is_used.empty()) return folder_.disk.remove(folder_.layer(layer));
  const auto file = folder_.disk.open(folder_.layer(layer), env::OpenMode::kExisting);
  TRY(file);
  for (std::uint64_t page = 0, hole = 0; page < is_used.size(); ++page) {
    if (!is_used[page]) continue;
    if (hole < page) TRY((*file)->zero({hole * kFilePageBytes, (page - hole) * kFilePageBytes}));
    hole = page + 1;
  }
  TRY((*file)->resize(is_used.size() * kFilePageBytes));
  return (*file)->sync();
}

Thinning::Thinning(std::shared_ptr<UndoLog> log, const Spans& earlier, Spans spans,
                   const Shares& shares)
    : log_(std::move(log)), spans_(std::move(spans)) {
  reader_.set(spans_);
  earlier_.set(earlier);
  *about_.mutable_first() = spans_.front()->header();
  set_shares(*about_.mutable_first(), shares);
  about_.set_last(spans_.back()->last());
}

Result<std::optional<Sweep>> Thinning::step() {
  const UndoFolder& folder = log_->folder();
  if (!writer_) {
    auto writer = IndexWriter::create(folder.disk, folder.draft(spans_.front()->first()));
    TRY(writer);
    writer_ = std::move(*writer);
  }
  if (share_ == about_.first().shares_size()) return finish();
  history::proto::Share& share = *about_.mutable_first()->mutable_shares(share_);
  const auto parts =
      reader_.cover({VolumeId{share.volume()}, offset_, UINT64_MAX - offset_}, kPatchesInStep);
  TRY(parts);
  for (const auto& [extent, patch] : *parts) {
    if (patch) TRY(add(share, extent, *patch));
  }
  offset_ = parts->back().extent.end();
  if (offset_ == UINT64_MAX) {
    ++share_;
    offset_ = 0;
  }
  return std::nullopt;
}

Status Thinning::add(history::proto::Share& share, const Extent& extent, const Patch& patch) {
  const std::uint64_t base = rule_holds("thin-only-since-the-last-hold") ? share.base() : 0;
  for (Extent rest = extent; rest.length != 0;) {
    const auto parts =
        earlier_.cover(rest, kPatchesInStep, base).value_or(std::vector<Patchwork::Part>{{rest}});
    for (const auto& [part, older] : parts) {
      rest = {rest.volume, part.end(), extent.end() - part.end()};
      const bool keeps_content = !patch.is_zeroes() && !older && !share.only_lists();
      if (!patch.is_zeroes()) (keeps_content ? used_layers_ : thinned_layers_).insert(patch.layer);
      if (!patch.is_zeroes()) seen_bytes_ += part.length;
      if (older) continue;
      TRY(writer_->add(part, keeps_content ? patch.narrowed(extent, part) : Patch{}));
      share.set_patches(share.patches() + 1);
      if (keeps_content) share.set_bytes(share.bytes() + part.length);
    }
  }
  return {};
}

Result<std::optional<Sweep>> Thinning::finish() {
  const UndoFolder& folder = log_->folder();
  const std::uint64_t first = spans_.front()->first();
  std::uint64_t old_bytes = 0;
  for (const auto& span : spans_) {
    TRY(span->hold_index_open());
    old_bytes += span->content_bytes();
    if (span->first() == span->last()) thinned_layers_.insert(span->first());  // Of its frames.
  }
  if (seen_bytes_ < old_bytes) {  // A volume is left out, or something was saved twice.
    auto layers = layers_between(folder, first, about_.last());
    TRY(layers);
    thinned_layers_.merge(*layers);
  }
  about_.set_files(used_layers_.size());
  for (const history::proto::Share& share : about_.first().shares()) {
    about_.set_file_bytes(about_.file_bytes() + share.bytes());
  }
  TRY(writer_->finish(about_));
  TRY(folder.disk.open(folder.unswept(first), env::OpenMode::kCreate));
  TRY(folder.disk.rename(folder.draft(first), folder.index(first)));
  const auto span = std::make_shared<Span>(folder, about_, Span::Form::kIndexed);
  if (!log_->replace(spans_, span)) return std::unexpected(Error{"they have gone", ECANCELED});
  TRY(folder.disk.sync_folder(folder.path));
  for (const auto& merged : spans_ | std::views::drop(1)) {
    TRY(folder.disk.remove(folder.index(merged->first())));
  }
  return Sweep(folder, span, std::move(thinned_layers_));
}

void Thinning::abandon() {
  writer_.reset();
  std::ignore = log_->folder().disk.remove(log_->folder().draft(spans_.front()->first()));
}

}  // namespace tidemark::undo
