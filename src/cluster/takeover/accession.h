// What an heir waits for before it unseals: a copy at the standby has durably stored that it owns
// the shard. If etcd has forgotten the handover, or may have forgotten what followed, the old owner
// must have heard of it too, since it could have unsealed meanwhile. The operator can stand in for
// either: for the old owner, only by vouching for etcd too. Destroying it cancels it.
#pragma once

#include "ship/standby_line.h"
#include "takeover/title.h"

namespace tidemark::takeover {

class Accession {
 public:
  struct Route {
    std::vector<std::string> standby_copies;
    std::vector<std::string> carriers;
  };
  // None may destroy it.
  struct Events {
    std::function<void()> on_change;
    std::function<void(const wire::Epoch&)> on_superseded;
    Callback<> on_lacks;  // The standby holds writes past the seal.
    std::function<bool()> has_operators_word;
  };

  Accession(env::Env env, ship::Terms terms, Route route, Events events);

  void await_word_of(const std::string& old_owner);
  bool is_done() const;
  std::string problem() const;

 private:
  void on_message(const ship::proto::ToSource& message);
  void read_vouching();

  env::Env env_;
  ship::Terms terms_;
  Events events_;
  Nanos began_at_ = env_.clock.steady();
  bool is_stored_ = false;
  bool is_etcd_vouched_for_ = false;
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { read_vouching(); });
  std::string link_problem_;
  std::optional<ship::StandbyLine> line_;
  std::optional<Title> old_owners_word_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
