#include "env/crew.h"

#include <algorithm>

namespace tidemark::env {

void Crew::run(Callback<> work, Callback<> done) {
  Member& member = *std::ranges::min_element(members_, {}, &Member::jobs);
  if (!member.worker) member.worker = loop_.worker(name_, priority_);
  ++member.jobs;
  member.worker->run(std::move(work), [&member, done = std::move(done)]() mutable {
    --member.jobs;
    done();
  });
}

void Crew::after_earlier_jobs(std::size_t first, Callback<> done) {
  if (first == members_.size() || !members_[first].worker) return done();
  members_[first].worker->run([] {},
                              [this, first, done = std::move(done)]() mutable {
                                after_earlier_jobs(first + 1, std::move(done));
                              });
}

}  // namespace tidemark::env
