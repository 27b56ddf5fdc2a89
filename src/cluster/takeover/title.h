// Asks whether a shard is still its owner's, since an etcd that went back forgets a handover.
//
// An heir answers nothing before it and a copy at the standby have stored the change. So the word
// of either will do, if the question came after the owner's last swap of the key: a handover that
// they store later finds that swap. Destroying it cancels it.
#pragma once

#include <list>

#include "env/dialer.h"
#include "ship/protocol.h"

namespace tidemark::takeover {

class Title {
 public:
  struct Question {
    std::string shard;
    wire::Epoch epoch;  // As the owner knows it.
    std::string local_copy;
    std::vector<std::string> standby_copies;  // Asked only if that one is slow.
    bool must_know_this_owner = false;        // It is not enough to know no later one.
  };
  // None may destroy it.
  struct Events {
    std::function<bool()> has_operators_word;
    Callback<> on_clear;
    Callback<wire::Epoch> on_superseded;
  };

  Title(env::Env env, Question question, Events events);

  bool is_clear() const { return is_clear_; }
  std::string problem() const;  // Empty at first, and once it is clear.

 private:
  void ask(const std::string& node);
  void on_answer(env::Dialer& line, const env::Message& message);
  void on_tick();
  void clear();

  env::Env env_;
  Question question_;
  Events events_;
  Nanos began_at_;
  bool is_clear_ = false;
  std::list<std::optional<env::Dialer>> lines_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::takeover
