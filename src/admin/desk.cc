#include "admin/desk.h"

#include "admin/orders.h"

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

Survey& Desk::survey_of(const std::string& site) {
  return surveys_.try_emplace(site, env_, config_, site).first->second;
}

Answers Desk::ask(const std::string& site) {
  Answers answers;
  await_([&](const std::function<void()>& done) {
    survey_of(site).ask_afresh([&answers, done](Answers found) {
      answers = std::move(found);
      done();
    });
  });
  return answers;
}

std::string Desk::find_source() {
  wire::SiteRecord highest;
  for (const auto& [name, site] : config_.sites) wire::raise(highest, ask(name).highest);
  return highest.epoch().source_site();
}

Result<Answers> Desk::order(const std::string& site, const proto::Request& request) {
  return order(survey_of(site), request);
}

Result<Answers> Desk::order_node(const std::string& node, const proto::Request& request) {
  Survey survey(env_, {node}, wire::first_record(config_.first_source));
  return order(survey, request);
}

Result<Answers> Desk::order(Survey& survey, const proto::Request& request) {
  Result<Answers> outcome;
  await_([&](const std::function<void()>& done) {
    collect_answers(survey, request, [&outcome, done](Result<Answers> answers) {
      outcome = std::move(answers);
      done();
    });
  });
  return outcome;
}

}  // namespace tidemark::admin
