#include "etcd/aside.h"

#include <boost/asio/post.hpp>

#include "etcd/gateway.h"
#include "os/side_thread.h"

namespace tidemark::etcd {
namespace {

class Aside final : public env::Etcd {
 public:
  Aside(env::Loop& loop, const config::Config& config, std::string site, bool follows_config)
      : loop_(loop),
        followed_(follows_config ? &config : nullptr),
        site_(std::move(site)),
        its_config_{.group = config.group, .tls_dir = config.tls_dir, .sites = config.sites} {}
  ~Aside() override { thread_.stop(); }

  Status open(const std::string& identity, Options options) {
    auto client = connect(thread_.context(), its_config_, site_, identity, options);
    TRY(client);
    client_ = std::move(*client);
    members_ = its_config_.sites.at(site_).etcd;
    return {};
  }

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
  void read_clock(std::size_t member, Callback<Result<Nanos>> done) override {
    call(&Etcd::read_clock, std::move(done), member);
  }
  std::size_t count_members() const override {
    return (followed_ != nullptr ? followed_->sites.at(site_).etcd : members_).size();
  }
  void read_run(std::size_t member, Callback<Result<Bytes>> done) override {
    call(&Etcd::read_run, std::move(done), member);
  }

 private:
  // `done` only passes through the other thread: the loop, or this destructor, ends its life.
  template <typename T>
  void call(auto method, Callback<T> done, const auto&... arguments) {
    follow_config();
    auto hand_back = [&loop = loop_, done = lifetime_.guard(std::move(done))](T answer) mutable {
      loop.post([done = std::move(done), answer = std::move(answer)]() mutable {
        done(std::move(answer));
      });
    };
    boost::asio::post(thread_.context(), [=, this, hand_back = std::move(hand_back)]() mutable {
      (*client_.*method)(arguments..., std::move(hand_back));
    });
  }

  void follow_config() {
    if (followed_ == nullptr || followed_->sites.at(site_).etcd == members_) return;
    members_ = followed_->sites.at(site_).etcd;
    boost::asio::post(thread_.context(),
                      [this, members = members_] { its_config_.sites.at(site_).etcd = members; });
  }

  env::Loop& loop_;
  const config::Config* followed_;
  const std::string site_;
  std::vector<config::Address> members_;
  os::SideThread thread_{"etcd"};
  config::Config its_config_;  // This and the client are that thread's.
  std::unique_ptr<env::Etcd> client_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<env::Etcd>> connect_aside(env::Loop& loop, const config::Config& config,
                                                 const std::string& site,
                                                 const std::string& identity, Options options) {
  auto aside = std::make_unique<Aside>(loop, config, site, options.follows_config);
  TRY(aside->open(identity, options));
  return aside;
}

}  // namespace tidemark::etcd
