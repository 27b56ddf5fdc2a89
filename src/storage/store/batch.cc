#include "store/batch.h"

#include "base/unfilled.h"
#include "store/extent_map.h"

namespace tidemark::store {

Status Batch::load(const Ring& ring, Bytes room) {
  if (is_loaded()) return {};
  bytes_.swap(room);
  bytes_.clear();
  resize_unfilled(bytes_, to_.lsn - from_.lsn);
  TRY(ring.read(from_.lsn, bytes_));
  std::vector<Record> records;
  ExtentMap folded;
  const Boundary reached =
      decode_records(bytes_, from_, [&](Record record, const Header&, ByteView payload) {
        if (std::ranges::binary_search(emptied_, record.begin)) record.extent.length = 0;
        records.push_back(record);
        folded.add(record);
        if (record.kind == RecordKind::kNote) last_note_ = Note{record.end, Bytes(payload)};
        return true;
      });
  if (reached != to_) return ring.damaged_at(reached.lsn);
  records_ = std::move(records);
  for (const Piece& piece : folded.pieces()) {
    Change& change = changes_.emplace_back(piece.extent);
    if (piece.source == Piece::Source::kJournal) {
      change.data = ByteView(bytes_).substr(piece.at - from_.lsn, piece.extent.length);
      const Record& record = *std::ranges::upper_bound(records_, piece.at, {}, &Record::end);
      if (record.extent == piece.extent) continue;
      cut_cells_.look(piece.extent, record.extent.offset, payload_of(record));
    }
  }
  changes_ = cut_cells_.lay_over(changes_);
  return {};
}

ByteView Batch::payload_of(const Record& record) const {
  if (record.kind == RecordKind::kZero) return {};
  return ByteView(bytes_).substr(record.begin - from_.lsn + sizeof(Header), record.extent.length);
}

void Batch::advance(pb::Point& point) const {
  point.set_lsn(std::to_underlying(to_.lsn));
  point.set_hash(to_.hash);
  if (!last_note_) return;
  point.set_note_end(std::to_underlying(last_note_->end));
  point.set_note(last_note_->bytes);
}

Bytes Batch::shrink() {
  changes_ = std::vector<Change>();
  records_ = std::vector<Record>();
  return std::move(bytes_);
}

}  // namespace tidemark::store
