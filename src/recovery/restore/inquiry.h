// Asks both sites, and the source's etcd, for the facts that a restore is planned from.
#pragma once

#include <deque>

#include "history/line.h"
#include "restore/plan.h"
#include "restore/source_line.h"
#include "status/survey.h"

namespace tidemark::restore {

class Inquiry {
 public:
  // `site` is the source, and `env` has its etcd. `done` may destroy the inquiry.
  Inquiry(env::Env env, const config::Config& config, const std::string& site,
          Callback<Result<Facts>> done);

 private:
  void note(const status::Answers& standby);
  void note_copies(const config::Config& config,
                   const std::string& site);  // Once epochs are known.
  void note(const SourceLine& line, const Result<proto::Reply>& reply);
  Status note(Result<std::map<std::string, env::Entry>> keys);

  Facts facts_;
  std::deque<SourceLine> sources_;
  status::Survey source_;
  status::Survey standby_;
  history::SiteLines copies_;
  history::Answers described_;  // By those.
  std::set<std::tuple<std::string, std::string, std::uint64_t>>
      without_image_;                                                   // Shard, node, epoch.
  std::map<std::pair<std::string, std::string>, std::string> stopped_;  // Why, by shard and node.
  Lifetime lifetime_;
};

}  // namespace tidemark::restore
