// Serves a node's metrics and the status page on its http_address.
//
// Requests are answered on a thread of their own, from a copy of what the loop last saw. However
// many come, they cost the loop one look every half second.
#pragma once

#include <functional>
#include <memory>

#include "admin/admin.pb.h"
#include "config/config.h"
#include "env/env.h"

namespace tidemark::watch {

// The node's own answer, given the highest record known. Called on the loop.
using Describe = std::function<admin::proto::NodeStatus(const wire::SiteRecord&)>;

// Make and destroy it on the loop thread.
class Watch {
 public:
  // Null if the node has no http_address. `config` must outlive it.
  static Result<std::unique_ptr<Watch>> start(env::Env env, const config::Config& config,
                                              const std::string& node, Describe describe);
  virtual ~Watch() = default;
};

}  // namespace tidemark::watch
