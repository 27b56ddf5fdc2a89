// Where the image that a shard was promoted on lay in the old source's journal. A disk that ends
// before that is old, and must not be carried back. Each of the site's copies keeps this, so that
// it outlasts the owner's disk.
#pragma once

#include "node/role.h"
#include "restore/source_line.h"

namespace tidemark::node {

// For the site's epoch. None if this copy does not know.
std::optional<restore::proto::Promoted> promoted_place_of(const Copy& copy);

// A second copy's question to its owner, whose image may have been a later one than its own.
class PromotedPlaceEnquiry {
 public:
  explicit PromotedPlaceEnquiry(Copy& copy) : copy_(copy) {}
  void on_owners_call();

 private:
  Copy& copy_;
  std::optional<restore::SourceLine> owner_;
};

}  // namespace tidemark::node
