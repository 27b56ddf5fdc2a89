#include <fmt/format.h>

#include "admin/promotion.h"
#include "cli/command.h"
#include "cli/drill_command.h"
#include "config/quantity.h"

namespace tidemark::cli {
namespace {

struct PromoteOptions {
  bool yes = false;
  bool without_etcd = false;
  bool without_history = false;
  bool without_standby = false;
  std::set<std::string> without_nodes;
  std::optional<std::string> at;
};

void say_what_is_lost(const admin::SiteStatus& status) {
  const std::string& source = status.epoch.source_site();
  fmt::print("Site {} holds cut {} of every {}volume.\n", status.site, status.committed_cut,
             status.coverage.unprotected_volumes.empty() ? "" : "protected ");
  if (status.lag) {
    fmt::print("Promoting it loses at most the writes that {} acknowledged in the last {}.\n",
               source, config::format_duration(*status.lag));
  } else {
    fmt::print(
        "Promoting it loses all that {} acknowledged after that cut, whose age is unknown.\n",
        source);
  }
  if (!status.is_promotable) {
    fmt::print(
        "No node has heard from etcd since it started, so a later cut may have been committed.\n");
  }
  if (status.state == admin::State::kStreaming || status.state == admin::State::kCatchingUp) {
    fmt::print("Site {} is still connected. It will be fenced, and refuse writes.\n", source);
  }
}

Status promote(const Target& target, const PromoteOptions& options) {
  const auto opened = Session::open(target);
  TRY(opened);
  Session& session = **opened;
  for (const std::string& node : options.without_nodes) {
    if (std::ranges::count(session.config().nodes_of(target.site), node) == 0) {
      return fail("site {} has no node \"{}\"", target.site, node);
    }
  }
  const auto back_to =
      options.at ? reserve_point(session, *options.at, options.yes) : wire::CutName{};
  TRY(back_to);
  auto confirm = [&](const admin::SiteStatus& status) {
    if (!options.at) say_what_is_lost(status);
    const auto lacking = status.coverage.lacking_at(session.config(), back_to->number());
    if (!lacking.empty()) {
      fmt::print("These volumes are not part of that cut, and will be withheld: {}.\n",
                 fmt::join(lacking, ", "));
    }
    std::fflush(stdout);
    return options.yes;
  };
  auto agree = [&](const std::string& steps) {
    fmt::print("{}\n", steps);
    std::fflush(stdout);
    return options.yes;
  };
  std::optional<admin::Promotion> promotion;
  const auto epoch = session.await<Result<wire::Epoch>>([&](auto done) {
    promotion.emplace(session.env(), session.config(),
                      admin::PromotionOptions{.site = target.site,
                                              .by = target.person(),
                                              .without_etcd = options.without_etcd,
                                              .without_nodes = options.without_nodes,
                                              .back_to = *back_to,
                                              .without_history = options.without_history,
                                              .without_standby = options.without_standby},
                      admin::Promotion::Events{confirm, done, agree});
  });
  TRY(epoch);
  fmt::print("Site {} is the source of epoch {}, and its exports take writes.\n", target.site,
             epoch->number());
  return {};
}

}  // namespace

void add_promote_command(CLI::App& app) {
  auto options = std::make_shared<PromoteOptions>();
  CLI::App& command =
      add_site_command(app, "promote", "Make the standby the source, at its committed cut",
                       [options](const Target& target) { return promote(target, *options); });
  command.add_flag("--yes", options->yes, "Do it. Without this, only say what would be lost");
  command.add_option("--at", options->at, R"(Go back to "2027-01-05T09:30:00Z" or "10min ago")");
  command.add_flag("--without-etcd", options->without_etcd,
                   "The site's etcd is gone for good: decide among the nodes");
  command.add_flag("--without-history", options->without_history,
                   "After --at: withhold, as they are, the shards whose history has been lost");
  command.add_option("--without-node", options->without_nodes,
                     "This node or its disk is gone for good, with its writes since a promotion");
  command.add_flag(
      "--without-standby", options->without_standby,
      "With --without-node: the other site is silent, and has not rejoined or is lost");
}

}  // namespace tidemark::cli
