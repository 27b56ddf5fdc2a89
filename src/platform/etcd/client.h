// A site's etcd (3.4 or later), over its JSON gateway and mutual TLS; see docs/formats/etcd.md.
// Use it on the thread that runs `io`. Destroying it, also from a callback, drops those still due.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "env/etcd.h"

namespace boost::asio {
class io_context;
}

namespace tidemark::etcd {

struct Options {
  // If etcd holds only Tidemark's keys, its history is kept between this and twice this long.
  std::int64_t history_revisions = 5000;
  // Each call goes to the members that the config has by then. It must outlive the client.
  bool follows_config = false;
};

// Checks the site and the TLS files of `identity` (a node's name, or "operator"), but dials only
// when called upon, so it succeeds while etcd is down.
Result<std::unique_ptr<env::Etcd>> connect(boost::asio::io_context& io,
                                           const config::Config& config, const std::string& site,
                                           const std::string& identity, Options options = {});

}  // namespace tidemark::etcd
