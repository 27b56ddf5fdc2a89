// Both ends of the question that a source shard puts to the other site when etcd does not know it:
// what do your copies hold? Asking changes nothing there.
#pragma once

#include <list>

#include "env/dialer.h"
#include "mirror/note_lines.h"
#include "node/testimony.pb.h"
#include "wire/callers.h"

namespace tidemark::node {

class WitnessStand {
 public:
  // `testify` is given the asker's epoch.
  WitnessStand(env::Env env, const std::string& shard,
               std::move_only_function<proto::Testimony(std::uint64_t)> testify);

 private:
  std::move_only_function<proto::Testimony(std::uint64_t)> testify_;
  wire::Callers<proto::Question> callers_;
};

// Keeps asking each copy until it has a complete answer.
class Hearing {
 public:
  // None may destroy the hearing.
  struct Events {
    Callback<> on_change;
    Callback<> on_lost;
    Callback<wire::Epoch> on_higher_epoch;
  };

  Hearing(env::Env env, const store::Store& store, const std::string& shard, std::uint64_t epoch,
          const std::vector<std::string>& nodes, Events events);

  // One copy has received from this very disk, or none has received anything.
  bool is_in_favour() const;

 private:
  struct Copy {
    std::unique_ptr<env::Dialer> dialer;
    std::optional<mirror::Evidence> answer;
  };

  void on_answer(Copy& copy, const env::Message& message);

  const store::Store& store_;
  std::uint64_t epoch_;
  Events events_;
  std::list<Copy> copies_;
};

}  // namespace tidemark::node
