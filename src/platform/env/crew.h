// Workers that share jobs of one kind: each goes to the first that has fewest. They end in any
// order. Loop thread only. A `done` may destroy it.
#pragma once

#include <string>
#include <vector>

#include "env/loop.h"

namespace tidemark::env {

class Crew final : private Worker {
 public:
  Crew(Loop& loop, std::string name, Priority priority, std::size_t workers)
      : loop_(loop), name_(std::move(name)), priority_(priority), members_(workers) {}

  void run(Callback<> work, Callback<> done) override;
  using Worker::compute;
  // Once the `done` of every job given so far has been called. Perhaps before this returns.
  void after_earlier_jobs(Callback<> done) { after_earlier_jobs(0, std::move(done)); }

 private:
  struct Member {
    std::unique_ptr<Worker> worker;  // Made when first needed.
    std::size_t jobs = 0;
  };

  void after_earlier_jobs(std::size_t first, Callback<> done);

  Loop& loop_;
  std::string name_;
  Priority priority_;
  std::vector<Member> members_;
};

}  // namespace tidemark::env
