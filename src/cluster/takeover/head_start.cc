#include "takeover/head_start.h"

#include "ship/layout.h"

namespace tidemark::takeover {

ship::VolumeSizes in_first_copy(const ship::Terms& terms) {
  ship::VolumeSizes volumes;
  if (!terms.layout) return volumes;
  for (const ship::proto::Volume& volume : terms.layout->volumes()) {
    if (volume.has_whole_from() || ship::is_being_restored(volume)) continue;
    volumes[volume_id(volume.name())] = ship::size_of(volume);
  }
  return volumes;
}

HeadStart::HeadStart(env::Loop& loop, store::Store& store, ship::VolumeSizes volumes, Events events)
    : loop_(loop), store_(store), volumes_(std::move(volumes)), events_(std::move(events)) {
  begin_pass();
}

void HeadStart::begin_pass() {
  has_skipped_ = false;
  pass_.emplace(
      loop_, ship::Original(store_), volumes_, std::nullopt,
      ship::CatchUp::Events{events_.ask_digests, [this](const Status&) { events_.on_news(); }});
}

std::optional<ship::Content> HeadStart::take(Lsn answerable) {
  std::optional<ship::Content> content;
  if (read_ && read_at_ <= answerable) {
    content = unchanged_part_of(*read_);
    read_.reset();
    read_at_.reset();
  }
  if (read_at_) return content;
  if (pass_->has_content()) {
    read_at_ = store_.head();
    pass_->read([this](Result<ship::Content> read) {
      if (!read) return;
      read_ = std::move(*read);
      events_.on_news();
    });
  } else if (pass_->is_done() && has_skipped_ && !content) {
    begin_pass();
  }
  return content;
}

ship::Content HeadStart::unchanged_part_of(const ship::Content& content) {
  ship::Content part;
  ByteView rest = content.data;
  for (const backlog::Piece& piece : content.pieces) {
    const ByteView bytes = rest.substr(0, piece.is_zero ? 0 : piece.extent.length);
    rest.remove_prefix(bytes.size());
    if (store_.changed_since(piece.extent, *read_at_).empty()) {
      part.pieces.push_back(piece);
      part.data += bytes;
    } else {
      has_skipped_ = true;
    }
  }
  return part;
}

}  // namespace tidemark::takeover
