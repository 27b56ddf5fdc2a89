// Puts one request of the service "access" to several nodes at once. Loop thread only.
#pragma once

#include <map>

#include "access/access.pb.h"
#include "env/loop.h"
#include "env/network.h"

namespace tidemark::access {

class Canvass {
 public:
  struct Answers {
    std::map<std::string, proto::Reply> replies;  // By node.
    std::map<std::string, std::string> problems;  // Of the others.
  };
  struct Terms {
    Nanos patience = 2s;
    Nanos after_the_first = 500ms;  // So much longer are the others awaited.
  };

  // `done` may destroy it.
  Canvass(env::Loop& loop, env::Network& network, const std::vector<std::string>& nodes,
          proto::Request request, Terms terms, Callback<Answers> done);

 private:
  void note(const std::string& node, Result<proto::Reply> reply);

  Terms terms_;
  Answers answers_;
  std::map<std::string, std::unique_ptr<env::Channel>> awaited_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::access
