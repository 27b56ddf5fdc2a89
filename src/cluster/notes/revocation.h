// An operator's order to the witnesses of a shard, which ends the answers of any run whose disk
// lacks a position; see receipts.h.
#pragma once

#include <set>

#include "env/env.h"
#include "notes/notes.pb.h"

namespace tidemark::notes {

class Revocation {
 public:
  struct Witnesses {
    std::vector<std::string> near;  // In the shard's site.
    std::vector<std::string> far;
  };
  using Silent = std::set<std::string>;

  // With no note it changes nothing. `done` gets those who have not saved it, or would not. It runs
  // later, and may destroy this object.
  Revocation(env::Env env, const std::string& shard, const Witnesses& witnesses,
             const std::optional<mirror::proto::Note>& note, Callback<Silent> done);

 private:
  void conclude(const std::string& node, bool has_obeyed);

  Silent silent_;
  std::map<std::string, std::unique_ptr<env::Channel>> channels_;
  std::unique_ptr<env::Timer> timer_;
};

// The same for etcd. Who wrote the note that is replaced stays in it.
void revoke_in_etcd(env::Etcd& etcd, const std::string& shard, const mirror::proto::Note& note,
                    Callback<Status> done);

}  // namespace tidemark::notes
