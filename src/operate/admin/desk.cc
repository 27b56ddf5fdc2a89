#include "admin/desk.h"

#include "status/orders.h"

namespace tidemark::admin {

Desk::Desk(env::Env env, const config::Config& config, Await await,
           std::function<void(const std::string&)> say)
    : env_(env), config_(config), await_(std::move(await)), say_(std::move(say)) {}

void Desk::sleep(Nanos time) {
  std::unique_ptr<env::Timer> timer;
  await_([&](std::function<void()> done) {
    timer = env_.loop.timer(std::move(done));
    timer->set(time);
  });
}

status::Survey& Desk::survey_of(const std::string& site) {
  return surveys_.try_emplace(site, env_, config_, site).first->second;
}

status::Answers Desk::ask(const std::string& site) {
  return await<status::Answers>([&](auto done) { survey_of(site).ask_afresh(std::move(done)); });
}

std::string Desk::find_source() {
  wire::SiteRecord highest;
  for (const auto& [name, site] : config_.sites) wire::raise(highest, ask(name).highest);
  return highest.epoch().source_site();
}

Result<status::Answers> Desk::order(const std::string& site, const proto::Request& request) {
  return await<Result<status::Answers>>(
      [&](auto done) { collect_answers(survey_of(site), request, std::move(done)); });
}

Status Desk::try_etcd_from(const std::set<std::string>& nodes) {
  std::optional<status::EtcdTrial> trial;
  return await<Status>([&](auto done) { trial.emplace(env_, nodes, std::move(done)); });
}

}  // namespace tidemark::admin
