// Some of a volume's content, in the form that an operator gets it: PATH.changes, a sparse image,
// and PATH.extents, with lines of "OFFSET LENGTH data|zero|lost". The last is for a bad block,
// which comes as a mark. Every call blocks.
//
// Invariant: a line is written only after its data is durable, so every whole line is true.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "backlog/chain.h"
#include "env/disk.h"

namespace tidemark::rejoin {

struct Listing {
  std::vector<backlog::Piece> pieces;  // A lost one has no bytes, like one of zeroes.
  std::size_t bytes = 0;               // Of the text. What follows is torn.
};
Listing parse_extents(VolumeId volume, ByteView text);

class ChangeFiles {
 public:
  // Makes the files, or goes on after what they list. `listed`, if given, gets that.
  static Result<ChangeFiles> open(env::Disk& disk, const std::string& folder,
                                  const std::string& volume, std::uint64_t size,
                                  std::vector<backlog::Piece>* listed = nullptr);

  Status add(const backlog::Piece& piece, ByteView data);
  Status sync();
  std::uint64_t lost_bytes() const { return lost_bytes_; }  // Since it was opened.

 private:
  ChangeFiles(std::shared_ptr<env::File> image, std::shared_ptr<env::File> list, std::uint64_t end)
      : image_(std::move(image)), list_(std::move(list)), list_end_(end) {}

  void list(std::uint64_t offset, std::uint64_t length, std::string_view kind);

  std::shared_ptr<env::File> image_;
  std::shared_ptr<env::File> list_;
  std::uint64_t list_end_;
  std::string unwritten_lines_;
  std::uint64_t lost_bytes_ = 0;
};

}  // namespace tidemark::rejoin
