// An etcd that asks before each swap. One that is not allowed fails with the reason.
#pragma once

#include "env/wrapped_etcd.h"

namespace tidemark::admin {

class CheckedEtcd : public env::WrappedEtcd {
 public:
  using Check = Callback<Callback<Status>>;

  CheckedEtcd(env::Etcd& etcd, Check check) : WrappedEtcd(etcd), check_(std::move(check)) {}

  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    check_([this, key, expected, value = std::move(value),
            done = std::move(done)](const Status& allowed) mutable {
      if (!allowed) return done(std::unexpected(allowed.error()));
      WrappedEtcd::compare_and_swap(key, expected, std::move(value), std::move(done));
    });
  }

 private:
  Check check_;
};

}  // namespace tidemark::admin
