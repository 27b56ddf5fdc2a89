// The volumes as they will be once the applier has taken records that it has no disk space for.
// The records are in memory, so at most a journal's size of them. For the applier's worker.
#pragma once

#include <map>
#include <vector>

#include "store/cut_cells.h"
#include "store/extent_map.h"
#include "store/store.h"

namespace tidemark::backlog {

class Patch {
 public:
  // Lays the next records over the earlier ones, and gives them.
  std::vector<store::Record> add(store::JournalReader& journal);
  bool is_whole() const { return is_whole_; }  // Else some could not be read.

  const store::ExtentMap& extents() const { return extents_; }
  ByteView data_of(const store::Piece& piece, store::CutCells& cut) const;

 private:
  store::ExtentMap extents_;
  std::map<Lsn, Bytes> payloads_;  // By the lsn of their first byte.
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
