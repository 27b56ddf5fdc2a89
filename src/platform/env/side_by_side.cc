#include "env/side_by_side.h"

#include <utility>
#include <vector>

namespace tidemark::env {
namespace {
thread_local Team* own_team = nullptr;
}

Team* Team::set_for_this_thread(Team* team) { return std::exchange(own_team, team); }

void side_by_side(std::size_t count, std::size_t most_at_once,
                  const std::function<void(std::size_t)>& task) {
  if (own_team != nullptr && count > 1 && most_at_once > 1) {
    return own_team->run(count, most_at_once, task);
  }
  for (std::size_t index = 0; index < count; ++index) task(index);
}

Status try_side_by_side(std::size_t count, std::size_t most_at_once,
                        const std::function<Status(std::size_t)>& task) {
  std::vector<Status> outcomes(count);
  side_by_side(count, most_at_once, [&](std::size_t index) { outcomes[index] = task(index); });
  for (const Status& outcome : outcomes) TRY(outcome);
  return {};
}

}  // namespace tidemark::env
