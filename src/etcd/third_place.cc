#include "etcd/third_place.h"

#include "etcd/gateway.h"

namespace tidemark::etcd {
namespace {

class ThirdPlace final : public env::Etcd {
 public:
  ThirdPlace(env::Loop& loop, const config::Config& config, std::string identity)
      : loop_(loop),
        config_(config),
        identity_(std::move(identity)),
        as_a_site_{.group = config.group, .tls_dir = config.tls_dir} {}

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    call(&Etcd::get, std::move(done), key);
  }
  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    call(&Etcd::get_latest, std::move(done), key);
  }
  void get_prefix(const std::string& prefix, Callback<Result<Entries>> done) override {
    call(&Etcd::get_prefix, std::move(done), prefix);
  }
  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    call(&Etcd::compare_and_swap, std::move(done), key, expected, value);
  }

 private:
  template <typename T>
  void call(auto method, Callback<T> done, const auto&... arguments) {
    const Status ready = follow_config();
    if (ready) return (*client_.*method)(arguments..., std::move(done));
    loop_.post(lifetime_.guard(
        [ready, done = std::move(done)]() mutable { done(std::unexpected(ready.error())); }));
  }

  Status follow_config() {
    if (config_.witness.empty()) return fail("the config names no witness");
    as_a_site_.sites[config::kWitness] = {config::kWitness, config_.witness};
    if (client_) return {};
    auto client =
        connect_aside(loop_, as_a_site_, config::kWitness, identity_, {.follows_config = true});
    TRY(client);
    client_ = std::move(*client);
    return {};
  }

  env::Loop& loop_;
  const config::Config& config_;
  std::string identity_;
  config::Config as_a_site_;
  std::unique_ptr<env::Etcd> client_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<env::Etcd> connect_to_witness(env::Loop& loop, const config::Config& config,
                                              std::string identity) {
  return std::make_unique<ThirdPlace>(loop, config, std::move(identity));
}

}  // namespace tidemark::etcd
