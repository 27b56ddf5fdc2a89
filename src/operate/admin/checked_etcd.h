// An etcd that asks before each swap. One that is not allowed fails with the reason.
#pragma once

#include "env/etcd.h"

namespace tidemark::admin {

class CheckedEtcd : public env::Etcd {
 public:
  using Check = Callback<Callback<Status>>;

  CheckedEtcd(env::Etcd& etcd, Check check) : etcd_(etcd), check_(std::move(check)) {}

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    etcd_.get(key, std::move(done));
  }
  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    etcd_.get_latest(key, std::move(done));
  }
  void get_prefix(const std::string& prefix,
                  Callback<Result<std::map<std::string, env::Entry>>> done) override {
    etcd_.get_prefix(prefix, std::move(done));
  }
  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    check_([this, key, expected, value = std::move(value),
            done = std::move(done)](const Status& allowed) mutable {
      if (!allowed) return done(std::unexpected(allowed.error()));
      etcd_.compare_and_swap(key, expected, std::move(value), std::move(done));
    });
  }

 private:
  env::Etcd& etcd_;
  Check check_;
};

}  // namespace tidemark::admin
