#include "dedup/window.h"

#include <algorithm>

#include "store/record_format.h"

namespace tidemark::dedup {
namespace {

constexpr std::uint64_t kLongestGapInARead = 8 * kKiB;
constexpr std::uint64_t kLongestRead = 256 * kKiB;

}  // namespace

void Assembly::supply(std::size_t read, Result<Bytes> bytes) {
  ++supplied_;
  if (bytes) {
    *read_bytes_[read] = std::move(*bytes);
  } else {
    status_ = std::unexpected(bytes.error());
  }
}

Result<Bytes> Assembly::run(ByteView sent) {
  TRY(status_);
  if (sent.size() != sent_bytes_) return fail("a batch is not the size that it claims");
  Bytes& data = *data_;
  data.reserve(data_bytes_);
  for (const Copy& copy : copies_) {
    const std::uint64_t gap = copy.at - data.size();
    data += sent.substr(0, gap);
    sent.remove_prefix(gap);
    if (copy.source->size() < copy.source_at + copy.length) return fail("an earlier batch failed");
    data.append(*copy.source, copy.source_at, copy.length);
  }
  return data += sent;
}

void Assembly::add_reads(std::vector<std::pair<Extent, std::size_t>> wanted_by_copies) {
  std::ranges::sort(wanted_by_copies);
  for (const auto& [wanted, copy] : wanted_by_copies) {
    if (reads_.empty() || reads_.back().volume != wanted.volume ||
        wanted.offset - reads_.back().offset > reads_.back().length + kLongestGapInARead ||
        wanted.end() - reads_.back().offset > kLongestRead) {
      reads_.push_back(wanted);
      read_bytes_.push_back(std::make_shared<Bytes>());
    }
    Extent& read = reads_.back();
    read.length = std::max(read.length, wanted.end() - read.offset);
    copies_[copy].source = read_bytes_.back();
    copies_[copy].source_at = wanted.offset - read.offset;
  }
}

Assembly Window::admit(std::span<const Piece> pieces, const proto::References& list) {
  Assembly assembly;
  assembly.status_ = plan(assembly, pieces, list);
  if (batch_ends_.empty() || batch_ends_.back() < end_) batch_ends_.push_back(end_);
  let_old_batches_go();
  return assembly;
}

Status Window::plan(Assembly& assembly, std::span<const Piece> pieces,
                    const proto::References& list) {
  for (const Piece& piece : pieces) assembly.data_bytes_ += piece.is_zero ? 0 : piece.extent.length;
  const auto references = from_wire(list, assembly.data_bytes_);
  TRY(references);
  assembly.sent_bytes_ = assembly.data_bytes_;
  std::vector<std::pair<Extent, std::size_t>> wanted;
  auto reference = references->begin();
  const auto locate = [&](const store::Piece& part) {
    Assembly::Copy copy{reference->at + (part.extent.offset - reference->from.offset),
                        part.extent.length};
    if (part.source == store::Piece::Source::kJournal) {
      const Kept& kept =
          *std::ranges::upper_bound(kept_, part.at, {}, [](const Kept& k) { return k.record.end; });
      copy.source = kept.batch;
      copy.source_at = kept.end_in_batch - (kept.record.end - part.at);
    } else {
      wanted.emplace_back(part.extent, assembly.copies_.size());
    }
    assembly.sent_bytes_ -= copy.length;
    assembly.copies_.push_back(std::move(copy));
    return true;
  };

  std::uint64_t piece_end = 0;
  for (const Piece& piece : pieces) {
    if (piece.is_zero) continue;  // The source never refers to what it has zeroed.
    piece_end += piece.extent.length;
    for (; reference != references->end() && reference->at < piece_end; ++reference) {
      if (reference->end() > piece_end) return fail("a batch has a reference across two pieces");
      map_.cover(reference->from, locate);
    }
    keep(piece.extent, assembly.data_, piece_end);
  }
  assembly.add_reads(std::move(wanted));
  return {};
}

void Window::keep(const Extent& extent, std::shared_ptr<const Bytes> batch,
                  std::uint64_t end_in_batch) {
  const store::Record record{
      .begin = end_, .end = end_ + sizeof(store::Header) + extent.length, .extent = extent};
  map_.add(record);
  kept_.push_back({record, std::move(batch), end_in_batch});
  end_ = record.end;
}

void Window::let_old_batches_go() {
  while (batch_ends_.size() > kMostUnstored && end_ - batch_ends_.front() >= bytes_) {
    for (; kept_.front().record.end <= batch_ends_.front(); kept_.pop_front()) {
      map_.remove(kept_.front().record);
    }
    batch_ends_.pop_front();
  }
}

}  // namespace tidemark::dedup
