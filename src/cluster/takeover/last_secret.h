// The file "vouched" in a shard's folder, which tells whether its last run marked records with the
// secret that this one has. It did not before an upgrade, or under another key. Any node can write
// to etcd, so the shard's key could not tell. Loop thread only.
#pragma once

#include "env/env.h"

namespace tidemark::takeover {

class LastSecret {
 public:
  // Nothing else may be called before `on_read`.
  LastSecret(env::Env env, const std::string& folder, const Bytes& secret, Callback<> on_read);

  bool is_this_one() const { return is_this_one_; }
  // Call once the last run's records are back. If this is lost, the next run checks none.
  void replace();

 private:
  env::Disk& disk_;
  std::string path_;
  Bytes sign_;
  bool is_this_one_ = false;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::takeover
