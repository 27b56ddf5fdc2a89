// Where an operator's longer errands run: they ask both sites and wait, as plain blocking code.
#pragma once

#include <functional>

#include "status/site_status.h"

namespace tidemark::admin {

class Desk {
 public:
  // Calls its argument with a callback, and runs the loop until that has been called.
  using Await = std::function<void(const std::function<void(std::function<void()>)>&)>;

  Desk(env::Env env, const config::Config& config, Await await,
       std::function<void(const std::string&)> say);

  const config::Config& config() const { return config_; }
  Nanos now() const { return env_.clock.steady(); }
  void say(const std::string& line) const { say_(line); }
  void sleep(Nanos time);

  status::Answers ask(const std::string& site);
  status::SiteStatus look(const std::string& site) { return summarize(config_, site, ask(site)); }
  // By the highest epoch that either site knows.
  std::string find_source();
  // Fails if a node refuses.
  Result<status::Answers> order(const std::string& site, const proto::Request& request);
  Status try_etcd_from(const std::set<std::string>& nodes);  // As EtcdTrial.

  env::Env env() const { return env_; }
  const Await& waiter() const { return await_; }
  // Calls `start` with a callback, and gives what that is called with.
  template <typename T>
  T await(const auto& start) {
    // Shared, since an interrupted errand may be gone when the callback comes.
    const auto outcome = std::make_shared<std::optional<T>>();
    await_([&](const std::function<void()>& done) {
      start([outcome, done](T given) {
        *outcome = std::move(given);
        done();
      });
    });
    return std::move(**outcome);
  }

 private:
  status::Survey& survey_of(const std::string& site);

  env::Env env_;
  const config::Config& config_;
  Await await_;
  std::function<void(const std::string&)> say_;
  std::map<std::string, status::Survey> surveys_;
};

}  // namespace tidemark::admin
