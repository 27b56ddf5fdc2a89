#include "undo/overlay.h"

#include <xxhash.h>

#include <cerrno>

namespace tidemark::undo {
namespace {

// So large that a new overlay does not meet the files, or the list of snapshots, of an old one.
constexpr std::uint64_t kLongestStep = std::uint64_t{1} << 48;

}  // namespace

std::shared_ptr<Span> plan_overlay(const UndoFolder& folder, const Hold& base,
                                   std::uint64_t random) {
  const std::uint64_t below = base.overlays().empty() ? 0 : base.overlays().back()->first();
  history::proto::IndexHeader about;
  about.mutable_first()->set_number(below - 1 - random % kLongestStep);
  return std::make_shared<Span>(folder.of_overlays(), about, Span::Form::kIndexed);
}

Result<std::shared_ptr<Span>> open_overlay(const UndoFolder& folder, std::uint64_t number,
                                           bool only_lists) {
  const UndoFolder own = folder.of_overlays();
  const auto about = Index::read_header(own.disk, own.index(number));
  TRY(about);
  if (about->first().number() != number) return fail("one of its files has been renamed");
  if (!only_lists) TRY(own.disk.open(own.layer(number), env::OpenMode::kExisting));
  return std::make_shared<Span>(own, *about, Span::Form::kIndexed);
}

Status remove_unheld_overlays(const UndoLog& log) {
  const UndoFolder own = log.folder().of_overlays();
  const auto names = own.disk.list(own.path);
  if (!names && names.error().code == ENOENT) return {};
  TRY(names);
  // Only now: an overlay is held before its files are made.
  std::set<std::string> needed;
  for (const Held& hold : log.contents().holds) {
    for (const auto& overlay : hold->overlays()) {
      needed.insert(own.index(overlay->first()));
      if (!hold->terms().only_lists) needed.insert(own.layer(overlay->first()));
    }
  }
  for (const std::string& name : *names) {
    if (!needed.contains(own.file(name))) TRY(own.disk.remove(own.file(name)));
  }
  return {};
}

Result<OverlayWriter> OverlayWriter::create(const UndoFolder& folder, std::uint64_t number) {
  const UndoFolder own = folder.of_overlays();
  TRY(own.disk.make_folders(own.path));
  auto content = own.disk.open(own.layer(number), env::OpenMode::kCreate);
  TRY(content);
  auto index = IndexWriter::create(own.disk, own.index(number));
  TRY(index);
  OverlayWriter writer;
  writer.number_ = number;
  writer.content_ = std::move(*content);
  writer.index_ = std::move(*index);
  return writer;
}

Status OverlayWriter::add(const Extent& extent, ByteView data) {
  history::proto::Share& share = shares_[extent.volume];
  share.set_volume(std::to_underlying(extent.volume));
  share.set_patches(share.patches() +
                    std::max<std::uint64_t>(store::blocks_to_hold(data.size()), 1));
  share.set_bytes(share.bytes() + data.size());
  if (data.empty()) return index_.add(extent, {});
  for (std::uint64_t at = 0; at < data.size(); at += store::kBlockBytes) {
    const ByteView block = data.substr(at, store::kBlockBytes);
    TRY(index_.add({extent.volume, extent.offset + at, block.size()},
                   {.at = length_ + at,
                    .hash = XXH3_64bits(block.data(), block.size()),
                    .piece_bytes = static_cast<std::uint32_t>(block.size()),
                    .layer = number_}));
  }
  return content_->write(std::exchange(length_, length_ + data.size()), data);
}

Result<std::shared_ptr<Span>> OverlayWriter::finish(const UndoFolder& folder) {
  history::proto::IndexHeader about;
  about.mutable_first()->set_number(number_);
  for (const auto& [volume, share] : shares_) *about.mutable_first()->add_shares() = share;
  about.set_file_bytes(length_);
  TRY(content_->sync());
  TRY(index_.finish(about));
  TRY(folder.disk.sync_folder(folder.of_overlays().path));
  return open_overlay(folder, number_, false);
}

}  // namespace tidemark::undo
