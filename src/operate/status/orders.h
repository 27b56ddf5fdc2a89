// Steps that several commands share.
#pragma once

#include "status/site_status.h"

namespace tidemark::status {

// Gives an order to every node that answers. Fails if one refuses.
void collect_answers(Survey& survey, admin::proto::Request order, Callback<Result<Answers>> done);
// The same, and judges the site by their replies.
void give_order(Survey& survey, const config::Config& config, const std::string& site,
                admin::proto::Request order, Callback<Result<SiteStatus>> done);

// A shard that has stopped serving needs its site's etcd both to go on and to go back. So ask this
// of the nodes concerned before anything is stopped.
class EtcdTrial {
 public:
  // `done` may destroy this.
  EtcdTrial(env::Env env, const std::set<std::string>& nodes, Callback<Status> done);

 private:
  Survey survey_;
};

// Ask it before `order_rejoin`: a node of 0.1.0 keeps nothing of what it had when it rejoins.
Status check_upgraded(const Answers& deposed);
// Makes a deposed site the standby of the epoch that deposed it. Safe to repeat.
void order_rejoin(Survey& survey, const config::Config& config, const std::string& site,
                  std::uint64_t epoch, Callback<Result<SiteStatus>> done);

// Whether `site`, whose epoch is `ours`, takes itself for the source, though an operator has since
// promoted the other site to `theirs`.
bool is_deposed_unheard(env::Network& network, const std::string& site, const wire::Epoch& ours,
                        const wire::Epoch& theirs);

// The site's problems, each on a line of its own, to end a message with.
std::string causes_of(const SiteStatus& status);

Status check_none_refuses(const Answers& answers);
bool is_any_starting(const Answers& answers);

}  // namespace tidemark::status
