// An etcd that passes each call on to another. Derive from it to change some.
#pragma once

#include "env/etcd.h"

namespace tidemark::env {

class WrappedEtcd : public Etcd {
 public:
  explicit WrappedEtcd(Etcd& inner) : inner_(inner) {}

  void get(const std::string& key, Callback<Result<Entry>> done) override {
    inner_.get(key, std::move(done));
  }
  void get_latest(const std::string& key, Callback<Result<Entry>> done) override {
    inner_.get_latest(key, std::move(done));
  }
  void get_prefix(const std::string& prefix,
                  Callback<Result<std::map<std::string, Entry>>> done) override {
    inner_.get_prefix(prefix, std::move(done));
  }
  void compare_and_swap(const std::string& key, Revision expected, Bytes value,
                        Callback<Result<std::optional<Revision>>> done) override {
    inner_.compare_and_swap(key, expected, std::move(value), std::move(done));
  }
  void read_clock(std::size_t member, Callback<Result<Nanos>> done) override {
    inner_.read_clock(member, std::move(done));
  }
  std::size_t count_members() const override { return inner_.count_members(); }
  void read_run(std::size_t member, Callback<Result<Bytes>> done) override {
    inner_.read_run(member, std::move(done));
  }

 private:
  Etcd& inner_;
};

}  // namespace tidemark::env
