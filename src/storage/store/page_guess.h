// Works out what a damaged page above the leaves may have been. Each page below it lies in one of
// two slots, and a block on which the two differ tells which. Only the page's hash confirms a
// guess.
#pragma once

#include "store/sum_tree.h"

namespace tidemark::store {

// Its calls block.
class PageGuess {
 public:
  PageGuess(const SumTree& tree, const SumTree::Healing& healing)
      : tree_(tree), healing_(healing) {}

  // `found` is what the page's slot holds now.
  Result<std::vector<SumPage>> guess(const SumTree::Node& node, const SumPage& found);

 private:
  // Which of two entries for the same blocks fits the volume better.
  std::strong_ordering compare(const SumTree::Node& one, const SumTree::Node& other);
  std::int64_t turn_of(const SumTree::Node& node) const;
  std::shared_ptr<const SumPage> page_of(const SumTree::Node& node) const;

  const SumTree& tree_;
  const SumTree::Healing& healing_;
  int vain_looks_ = 0;
};

}  // namespace tidemark::store
