// The command line's channel to one shard on a source node. The node's session ends with it.
#pragma once

#include "restore/protocol.h"
#include "wire/caller.h"

namespace tidemark::restore {

class SourceLine : public wire::Caller<proto::Request, proto::Reply> {
 public:
  SourceLine(env::Env env, const std::string& shard, const std::string& node)
      : Caller(env, {shard, node, service_of(shard), kVersion}) {}

  // No reply of this service has a body.
  void ask(proto::Request request, Bytes body, Callback<Result<proto::Reply>> done) {
    Caller::ask(std::move(request), std::move(body),
                [done = std::move(done)](Result<Answer> answer) mutable {
                  answer ? done(std::move(answer->reply)) : done(std::unexpected(answer.error()));
                });
  }
};

}  // namespace tidemark::restore
