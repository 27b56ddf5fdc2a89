// Puts a request about the config to several nodes, over channels that it keeps open.
#pragma once

#include <map>

#include "group/edition.h"
#include "wire/caller.h"

namespace tidemark::group {

inline constexpr const char* kService = "config";
inline constexpr std::uint32_t kProtocolVersion = 1;

using Replies = std::map<std::string, proto::Reply>;  // By node. The silent ones are left out.

// The latest accepted edition among them, if any.
const Edition* latest_in(const Replies& replies);

class Lines {
 public:
  struct Patience {
    Nanos in_all{};
    Nanos after_an_edition = Nanos::max();  // For the rest, once a node has sent an accepted one.
    Nanos stall_grace{};  // Until then, for a node whose machine has taken the call.
  };

  explicit Lines(env::Env env);

  // Ends any earlier round unanswered, and hangs up on the nodes that are not named, or that owe
  // an answer and are not being greeted.
  void ask(const std::vector<std::string>& nodes, const proto::Request& request, Patience patience,
           Callback<Replies> done);
  // Its machine has taken the call, and its first answer is still to come. To call it anew would
  // cost a busy machine another handshake, at the end of the queue.
  bool is_greeting(const std::string& node) const;

 private:
  using Caller = wire::Caller<proto::Request, proto::Reply>;

  void send(const std::string& node);
  void on_answer(const std::string& node, Result<Caller::Answer> answer);
  void on_timer();

  env::Env env_;
  std::map<std::string, Caller> callers_;
  std::set<std::string> greeted_;  // Of those.
  std::set<std::string> awaited_;
  proto::Request request_;
  std::uint64_t round_ = 0;
  Replies replies_;
  Nanos deadline_{};
  Nanos stall_deadline_{};
  Nanos grace_{};
  Callback<Replies> done_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::group
