// Which of a standby node's copies lack the room to keep the whole image past what they have
// received. A promotion applies every committed cut before it goes back, so these must not commit.
// Loop thread only. The free space is measured off it, ten times a second.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "env/env.h"

namespace tidemark::node {

class RoomToKeep {
 public:
  struct Unsaved {
    std::string shard;
    std::uint64_t committed_bytes = 0;
    std::uint64_t all_bytes = 0;
    std::uint64_t applied_bytes =
        0;  // Ever. Each may have taken space, in staging or as old content.
  };
  struct Events {
    std::function<std::vector<Unsaved>()> copies;  // None unless the node is a standby's.
    Callback<> on_room;                            // Some copy has gained it.
  };

  RoomToKeep(env::Env env, std::string folder, Events events);

  // The room goes to what is committed, and then to those that need least. None has any until the
  // disk is measured.
  std::set<std::string> lacking() const;
  bool is_measured() const { return free_bytes_.has_value(); }

 private:
  void measure();

  env::Env env_;
  std::string folder_;
  Events events_;
  std::optional<std::uint64_t> free_bytes_;
  std::uint64_t applied_bytes_ = 0;  // Of all copies, just before that was measured.
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::node
