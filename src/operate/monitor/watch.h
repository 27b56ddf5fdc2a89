// Serves a node's metrics and the status page on its http_address.
//
// Requests are answered on a thread of their own, from a copy of what the loop last saw. However
// many come, they cost the loop one look every half second, and a check of its clock each.
#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "env/env.h"
#include "monitor/view.h"

namespace tidemark::monitor {

// Both are called on the loop.
struct Sources {
  std::function<void(View&)> describe;  // Fills in `own` and `usage`.
  // Gives the least age that is in doubt, as this machine may have been frozen within it.
  std::function<void(Callback<std::optional<Nanos>>)> check_clock;
};

// Make and destroy it on the loop thread.
class Watch {
 public:
  // Null if the node has no http_address. `config` must outlive it.
  static Result<std::unique_ptr<Watch>> start(env::Env env, const config::Config& config,
                                              const std::string& node, Sources sources);
  virtual ~Watch() = default;

  // The config may change between these two, which one callback of the loop must both call.
  // Connections stay open, and their requests wait.
  virtual void pause() = 0;
  virtual void resume() = 0;
};

}  // namespace tidemark::monitor
