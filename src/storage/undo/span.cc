#include "undo/span.h"

#include <charconv>

namespace tidemark::undo {

void set_shares(history::proto::LayerHeader& header, const Shares& shares) {
  header.clear_shares();
  for (const auto& [volume, share] : shares) {
    history::proto::Share& stored = *header.add_shares();
    stored.set_volume(std::to_underlying(volume));
    stored.set_base(share.base);
    stored.set_only_lists(share.only_lists);
  }
}

std::optional<std::uint64_t> UndoFolder::number_in(std::string_view name) {
  name.remove_prefix(name.find('-') + 1);
  std::uint64_t number = 0;
  std::from_chars(name.begin(), name.end(), number);
  return name == Layer::name_of(number) ? std::optional(number) : std::nullopt;
}

Span::Span(UndoFolder folder, history::proto::IndexHeader about, Form form)
    : folder_(std::move(folder)),
      about_(std::move(about)),
      file_bytes_(about_.file_bytes()),
      is_open_(form == Form::kOpen),
      is_read_(form != Form::kUnread),
      is_indexed_(form == Form::kIndexed),
      pages_(about_.pages()),
      levels_(about_.levels()) {
  for (const history::proto::Share& share : header().shares()) {
    const VolumeId volume{share.volume()};
    shares_[volume] = {share.base(), share.only_lists()};
    tallies_.try_emplace(volume);
    count(volume, share.patches(), share.bytes());
  }
}

bool Span::serves(VolumeId volume, Share wanted) const {
  const auto share = shares_.find(volume);
  return share != shares_.end() && share->second.base >= wanted.base &&
         (wanted.only_lists || !share->second.only_lists);
}

std::uint64_t Span::content_bytes(VolumeId volume) const {
  const auto tally = tallies_.find(volume);
  return tally == tallies_.end() ? 0 : tally->second.bytes.load();
}

std::uint64_t Span::disk_bytes(VolumeId volume) const {
  const auto weight = [](const Tally& tally) {
    return static_cast<double>(tally.bytes + tally.patches * sizeof(IndexEntry));
  };
  const auto own = tallies_.find(volume);
  const double all = weight(total_);
  if (own == tallies_.end() || all == 0) return 0;
  return static_cast<std::uint64_t>(static_cast<double>(disk_bytes()) * weight(own->second) / all);
}

void Span::count(VolumeId volume, std::uint64_t patches, std::uint64_t bytes) {
  for (Tally* tally : {&tallies_.at(volume), &total_}) {
    tally->patches += patches;
    tally->bytes += bytes;
  }
}

void Span::shrink(VolumeId volume, std::uint64_t bytes) {
  const std::uint64_t freed = tallies_.at(volume).bytes.exchange(bytes) - bytes;
  total_.bytes -= freed;
  file_bytes_ -= freed;
}

// All or nothing, so that it can be tried again.
Status Span::take_in(const Layer& layer, std::uint64_t end) {
  std::vector<Patchwork::Part> added;
  auto gather = [&](const std::vector<Patchwork::Part>& parts) {
    added.insert(added.end(), parts.begin(), parts.end());
    return Status{};
  };
  TRY(layer.list(end, gather, taken_until_));
  for (auto& [extent, patch] : added) {
    if (!shares_.contains(extent.volume)) continue;
    patch->file = nullptr;
    patch->layer = first();
    memory_.lay_under(extent, *patch);
    count(extent.volume, 1, patch->piece_bytes);
  }
  file_bytes_ = taken_until_ = end;
  return {};
}

Status Span::follow(const Layer& layer) {
  const std::scoped_lock lock(mutex_);
  return take_in(layer, layer.length());
}

Status Span::read_layer() {
  if (is_read_) return {};
  const auto layer = Layer::open(folder_.disk, folder_.layer(first()));
  TRY(layer);
  TRY(take_in(*layer, about_.file_bytes()));
  is_read_ = true;
  return {};
}

// The folder needs no sync: until an index is replaced, its layer can give it again.
Status Span::store_index() {
  if (!wants_index()) return {};
  auto writer = IndexWriter::create(folder_.disk, folder_.draft(first()));
  TRY(writer);
  history::proto::IndexHeader about = about_;
  for (history::proto::Share& share : *about.mutable_first()->mutable_shares()) {
    const VolumeId volume{share.volume()};
    share.set_patches(tallies_.at(volume).patches);
    share.set_bytes(tallies_.at(volume).bytes);
    for (const auto& [extent, patch] : memory_.list({volume, 0, UINT64_MAX}, SIZE_MAX)) {
      TRY(writer->add(extent, *patch));
    }
  }
  about.set_last(first());
  about.set_files(1);
  about.set_file_bytes(file_bytes_);
  TRY(writer->finish(about));
  TRY(folder_.disk.rename(folder_.draft(first()), folder_.index(first())));
  pages_ = about.pages();
  levels_ = about.levels();
  memory_ = {};
  is_indexed_ = true;
  return {};
}

Status Span::write_index() {
  const std::scoped_lock lock(mutex_);
  TRY(read_layer());
  return store_index();
}

Status Span::hold_index_open() {
  const std::scoped_lock lock(mutex_);
  if (!is_indexed_ || held_index_) return {};
  auto file = folder_.disk.open(folder_.index(first()), env::OpenMode::kExisting);
  TRY(file);
  held_index_ = std::move(*file);
  return {};
}

Result<std::vector<Patchwork::Part>> Span::list(std::optional<Index>& cursor, const Extent& extent,
                                                std::size_t most) {
  const auto tally = tallies_.find(extent.volume);
  if (tally == tallies_.end() || (is_read_ && tally->second.patches == 0)) return {};
  if (!cursor) {
    const std::scoped_lock lock(mutex_);
    if (!is_read_) {
      TRY(read_layer());
      std::ignore = store_index();  // Reading goes on with a full disk.
    }
    if (!is_indexed_) return memory_.list(extent, most);
    auto file = held_index_ ? held_index_
                            : folder_.disk.open(folder_.index(first()), env::OpenMode::kExisting);
    TRY(file);
    cursor.emplace(std::move(*file), pages_, levels_);
  }
  return cursor->list(extent, most);
}

void SpanReader::set(const Spans& spans) {
  std::map<std::int64_t, Cursor> before = std::exchange(cursors_, {});
  for (const auto& span : spans) {
    const auto first = static_cast<std::int64_t>(span->first());
    Cursor& known = before[first];
    cursors_[first] = known.span == span ? std::move(known) : Cursor{span};
  }
}

Result<std::vector<Patchwork::Part>> SpanReader::cover(Extent extent, std::size_t most,
                                                       std::uint64_t from) {
  Patchwork found;
  for (auto one = cursors_.lower_bound(static_cast<std::int64_t>(from)); one != cursors_.end();
       ++one) {
    const auto parts = one->second.span->list(one->second.index, extent, most);
    TRY(parts);
    for (const auto& [part, patch] : *parts) found.lay_under(part, *patch);
    if (parts->size() == most) extent.length = parts->back().extent.end() - extent.offset;
    if (parts->empty() || extent.length > IndexFilter::kLongestAsked) continue;
    std::vector<Patchwork::Part> so_far = found.cover(extent);
    const auto has_patch = [](const Patchwork::Part& part) { return part.patch.has_value(); };
    if (std::ranges::all_of(so_far, has_patch)) return so_far;
  }
  return found.cover(extent);
}

}  // namespace tidemark::undo
