// The volumes as they will be once the applier has taken records that it has no disk space for.
// Their data stays in the journal, which keeps them while the patch lives. For the applier's
// worker.
#pragma once

#include <deque>
#include <vector>

#include "store/cut_cells.h"
#include "store/extent_map.h"
#include "store/store.h"

namespace tidemark::backlog {

class Patch {
 public:
  // Lays the next records over the earlier ones, and shows them, some at a time.
  void add(std::unique_ptr<store::JournalReader> journal,
           absl::FunctionRef<void(std::span<const store::Record>)> show);
  bool is_whole() const { return is_whole_; }  // Else some could not be read.

  const store::ExtentMap& extents() const { return extents_; }
  Status read(const store::Piece& piece, std::span<char> out, store::CutCells& cut) const;

 private:
  struct Payload {
    Lsn at{};  // Of its first byte.
    std::uint64_t length = 0;
    store::Checksum checksum{};
  };

  std::unique_ptr<store::JournalReader> journal_;  // The first.
  store::ExtentMap extents_;
  std::deque<Payload> payloads_;
  mutable std::optional<Lsn> last_read_;
  mutable Bytes last_data_;  // Of that payload.
  bool is_whole_ = true;
};

class PatchedImage final : public store::Image {
 public:
  PatchedImage(store::Image& volumes, const Patch& patch) : volumes_(volumes), patch_(patch) {}

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override;
  Status read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) override;
  void prefetch(std::span<const Extent> extents) override { volumes_.prefetch(extents); }
  Result<std::optional<Extent>> next_data(const Extent& extent) override;
  Status fill_digests(std::vector<store::DigestPage>& pages) override;

 private:
  Status read(const Extent& extent, std::span<char> out, store::OnBad on_bad);

  store::Image& volumes_;
  const Patch& patch_;
};

}  // namespace tidemark::backlog
