// Serves a node's metrics and the status page on its http_address.
//
// Requests are answered on a thread of their own, from a copy of what the loop last saw. However
// many come, they cost the loop one look every half second.
#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "env/env.h"
#include "monitor/view.h"

namespace tidemark::monitor {

// Fills in `own` and `usage`. Called on the loop.
using Describe = std::function<void(View&)>;

// Make and destroy it on the loop thread.
class Watch {
 public:
  // Null if the node has no http_address. `config` must outlive it.
  static Result<std::unique_ptr<Watch>> start(env::Env env, const config::Config& config,
                                              const std::string& node, Describe describe);
  virtual ~Watch() = default;

  // The config may change between these two, which one callback of the loop must both call.
  // Connections stay open, and their requests wait.
  virtual void pause() = 0;
  virtual void resume() = 0;
};

}  // namespace tidemark::monitor
