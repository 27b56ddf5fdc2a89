// A few urgent workers, for jobs that need no order among them.
#pragma once

#include <algorithm>
#include <vector>

#include "env/loop.h"

namespace tidemark::os {

class Crew {
 public:
  Crew(env::Loop& loop, std::string_view name, std::size_t size) : hands_(size) {
    for (Hand& hand : hands_) hand.worker = loop.worker(name, env::Priority::kUrgent);
  }

  // As env::Worker's. The first of the least busy takes it, so a light load starts few threads.
  template <typename Work, typename Done>
  void compute(Work work, Done done) {
    Hand& hand = *std::ranges::min_element(hands_, {}, &Hand::jobs);
    ++hand.jobs;
    hand.worker->compute(std::move(work), [&hand, done = std::move(done)](auto result) mutable {
      --hand.jobs;
      done(std::move(result));
    });
  }

 private:
  struct Hand {
    int jobs = 0;
    std::unique_ptr<env::Worker> worker;
  };

  std::vector<Hand> hands_;
};

}  // namespace tidemark::os
