// What strikes have done to volume files, block by block. It excuses those blocks and no others.
#pragma once

#include <map>
#include <set>
#include <string>

#include "simulator/image.h"

namespace tidemark::simulator {

class Wounds {
 public:
  void note_rot(const std::string& node, const std::string& volume, std::uint64_t offset);
  void note_swap(const std::string& node, const std::string& volume);
  void note_struck_checksums(const std::string& node, const std::string& volume);

  // The blocks of the part's image that the node's files may hold wrongly.
  Holes unreliable(const std::string& node, const Part& part) const;
  // Those, and the ones that it may have no checksum for.
  Holes unverifiable(const std::string& node, const Part& part) const;
  // Whether a strike on any node has left a block of the range with nothing to be checked against,
  // or failing its check.
  bool may_have_cost(const std::string& volume, env::Range range) const;
  // The same for each of these blocks of the part's image.
  bool may_have_cost(const Part& part, const Holes& holes) const;

 private:
  struct Wound {
    std::set<std::uint64_t> rotten;  // Offsets of blocks.
    bool is_swapped = false;
    bool has_struck_checksums = false;
  };

  Holes blocks_where(const std::string& node, const Part& part, auto is_hit) const;

  std::map<std::string, std::map<std::string, Wound>> wounds_;  // By volume, and then by node.
};

}  // namespace tidemark::simulator
