#include "status/orders.h"

#include "wire/warrant.h"

namespace tidemark::status {
namespace {
constexpr Nanos kOrderPatience = 30s;
}

Status check_none_refuses(const Answers& answers) {
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.refusal().empty()) return fail("{} refuses: {}", node, answer.refusal());
  }
  return {};
}

void collect_answers(Survey& survey, admin::proto::Request order, Callback<Result<Answers>> done) {
  survey.ask(std::move(order), kOrderPatience, [done = std::move(done)](Answers answers) mutable {
    const Status obeyed = check_none_refuses(answers);
    obeyed ? done(std::move(answers)) : done(std::unexpected(obeyed.error()));
  });
}

void give_order(Survey& survey, const config::Config& config, const std::string& site,
                admin::proto::Request order, Callback<Result<SiteStatus>> done) {
  collect_answers(survey, std::move(order),
                  [&config, site, done = std::move(done)](const Result<Answers>& answers) mutable {
                    if (!answers) return done(std::unexpected(answers.error()));
                    done(summarize(config, site, *answers));
                  });
}

EtcdTrial::EtcdTrial(env::Env env, const std::set<std::string>& nodes, Callback<Status> done)
    : survey_(env, {nodes.begin(), nodes.end()}, wire::SiteRecord{}) {
  admin::proto::Request order;
  order.set_try_etcd(true);
  survey_.ask(order, kOrderPatience, [done = std::move(done)](const Answers& answers) mutable {
    for (const auto& [node, answer] : answers.nodes) {
      if (answer.refusal().empty()) continue;
      return done(
          fail("the source's etcd takes no write from {}, so its databases could not start "
               "again: {}",
               node, answer.refusal()));
    }
    done({});
  });
}

Status check_upgraded(const Answers& deposed) {
  std::vector<std::string> old;
  for (const auto& [node, answer] : deposed.nodes) {
    if (!answer.fitness().shows_mandates()) old.push_back(node);
  }
  if (old.empty()) return {};
  return fail("nothing was changed: upgrade {} first. An older version may not keep its image",
              name_a_few(old));
}

void order_rejoin(Survey& survey, const config::Config& config, const std::string& site,
                  std::uint64_t epoch, Callback<Result<SiteStatus>> done) {
  admin::proto::Request order;
  order.set_rejoin(epoch);
  const auto warrant = wire::sign_rejoin(survey.network(), epoch, site);
  if (!warrant) return done(std::unexpected(warrant.error()));
  order.set_rejoin_warrant(*warrant);
  give_order(survey, config, site, order,
             [done = std::move(done)](Result<SiteStatus> status) mutable {
               if (status &&
                   (status->role != wire::Role::kStandby || status->state == State::kUnreachable)) {
                 return done(fail("site {} has not rejoined{}", status->site, causes_of(*status)));
               }
               done(std::move(status));
             });
}

bool is_deposed_unheard(env::Network& network, const std::string& site, const wire::Epoch& ours,
                        const wire::Epoch& theirs) {
  return theirs.number() > ours.number() && ours.source_site() == site &&
         theirs.source_site() != site && wire::check_warrant(network, theirs);
}

bool is_any_starting(const Answers& answers) {
  return std::ranges::any_of(answers.nodes, [](const auto& entry) {
    return std::ranges::count(entry.second.shards(), admin::proto::ShardStatus::STARTING,
                              &admin::proto::ShardStatus::phase) > 0;
  });
}

std::string causes_of(const SiteStatus& status) {
  std::string text;
  for (const Problem& problem : status.problems) text += fmt::format("\n  {}", problem);
  return text;
}

}  // namespace tidemark::status
