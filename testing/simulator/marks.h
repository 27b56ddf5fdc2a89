// Judges the marks for lost bytes that a copy holds. One may lie only where a strike can explain
// it, and must never cost the copy a block that was right.
#pragma once

#include "simulator/history.h"
#include "simulator/hosts.h"

namespace tidemark::simulator {

Holes marks_in(const Image& image, const Part& part);
Image with_marks(Image image, const Part& part, const Holes& blocks);
// Each of the blocks is marked in the node's volume files, or has no checksum there.
bool lacks_in_its_files(const Hosts& hosts, const std::string& node, const Part& part,
                        const Holes& blocks);
// For a source with no standby: whether the volume files of its second copy, if it has one, lack
// those blocks too.
bool has_no_second_copy_of(const Hosts& hosts, const std::string& source, const Part& part,
                           const Holes& blocks);

class MarkWatch {
 public:
  explicit MarkWatch(const Hosts& hosts) : hosts_(hosts) {}

  // The blocks that say nothing of what the node's copy should hold: marked, or struck there.
  Holes holes_in(const std::string& node, const Part& part, const Image& held);
  // With each image that the copy commits, in turn. `right` is what it should be, if that is known.
  Status check(std::uint64_t epoch, const std::string& node, const Part& part, const Image& held,
               const std::optional<Image>& right);

 private:
  struct Look {
    Nanos at{};
    Image image;
    std::map<std::uint64_t, Bytes> marked;  // The good blocks that it had where it now has marks.
  };

  Holes unplaced_marks(const std::string& node, const Part& part);
  bool has_applied_mark(const std::string& node, const Part& part, std::uint64_t offset) const;
  bool is_on_disk(const std::string& node, const Part& part, std::uint64_t offset,
                  ByteView block) const;

  const Hosts& hosts_;
  // By epoch, node and part.
  std::map<std::tuple<std::uint64_t, std::string, std::string>, Look> last_;
  // By node, disk and part: what lay in the place of each file of marks when that was first seen.
  std::map<std::tuple<std::string, Nanos, std::string>, std::map<std::string, Bytes>> beneath_;
};

}  // namespace tidemark::simulator
