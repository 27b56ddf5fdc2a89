#include <fmt/ranges.h>

#include "admin/consent.h"
#include "admin/detachment.h"
#include "cli/command.h"
#include "cli/lasting_observer.h"
#include "cli/long_run.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "rejoin/carry_back.h"
#include "status/orders.h"
#include "wire/members.h"

namespace tidemark::cli {
namespace {

struct RejoinOptions {
  bool yes = false;
  bool no_wait = false;
  std::string rate = "none";
  std::set<std::string> without_nodes;
};

Status prepare(Session& session, const status::SiteStatus& status, bool yes, std::uint64_t rate,
               const std::set<std::string>& without_nodes) {
  const wire::Epoch& epoch = status.epoch;
  const std::string& source = epoch.source_site();
  const status::Answers deposed = session.desk().ask(status.site);
  TRY(status::check_upgraded(deposed));
  const status::Answers promoted = session.desk().ask(source);
  const status::SiteStatus live = summarize(session.config(), source, promoted);
  if (live.epoch.number() < epoch.number() || live.serving_shards.empty()) {
    return fail(
        "nothing was changed: site {0} serves no shard, so {1} may have the only copy. Bring {0} "
        "back, or if it is lost, run `tidemark promote --site {1} --image before-rejoin`{2}",
        source, status.site, causes_of(live));
  }
  const auto given_up = rejoin::databases_waiting_for(session.config(), live.epoch, without_nodes);
  const auto volumes = rejoin::volumes_to_carry_back(session.config(), deposed, promoted, given_up);
  TRY(volumes);
  const auto carried = status::databases_with(session.config(), {volumes->begin(), volumes->end()});
  report().update({{"carried_back", carried}, {"not_carried_back", given_up}});
  fmt::print(
      "Rejoining gives site {0} the data of {1}. Each node first sets aside what {0} acknowledged "
      "after cut {2}, in DATA_DIR/shards/SHARD/salvage.\n",
      status.site, source, (epoch.has_back_to() ? epoch.back_to() : epoch.parent_cut()).number());
  if (!volumes->empty()) {
    fmt::print(
        "Site {0} withholds these databases, and {1} has them whole, so they are first carried "
        "back: {2}. `tidemark attach` then serves them.\n"
        "Their older image stays until all has crossed, and what is replaced is set aside. "
        "So {0} needs room for all that differs, twice.\n",
        source, status.site, fmt::join(carried, ", "));
  }
  if (!given_up.empty()) {
    fmt::print(
        "These databases wait for a silent node, and are not carried back: {}. An image that {} "
        "has of them replaces what {} has, which is set aside, once their shards serve.\n",
        fmt::join(given_up, ", "), source, status.site);
  }
  std::fflush(stdout);
  if (!yes) return admin::needs_yes("nothing was changed: add --yes to rejoin");
  const auto losses =
      rejoin::carry_back(session.env(), session.waiter(), session.config(),
                         summarize(session.config(), status.site, deposed), live, *volumes, rate);
  TRY(losses);
  for (const auto& [volume, offset, length] : *losses) {
    report()["lost_ranges"].push_back({{"volume", volume}, {"offset", offset}, {"length", length}});
  }
  fmt::print("{}", rejoin::describe(*losses));
  return {};
}

// Those of these nodes for which nobody stands in. No cut completes while they are members.
std::vector<std::string> stalled_shards(Session& session, const std::string& source,
                                        const std::set<std::string>& nodes) {
  if (nodes.empty()) return {};
  const status::SiteStatus live = session.look_at(source);
  std::vector<std::string> stalled = live.absent_shards;
  std::erase_if(stalled, [&](const std::string& shard) {
    return !nodes.contains(
        group::Placement(session.config(), live.epoch, session.config().shards.at(shard)).owner());
  });
  return stalled;
}

Status run_rejoin(const Invocation& invocation, const RejoinOptions& options) {
  const auto rate = parse_rate_or_none(options.rate);
  TRY(rate);
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  status::Survey survey = session.survey();
  status::SiteStatus status = session.look_once_fenced(survey);
  if (status.state == status::State::kUnreachable) {
    return fail("no node of site {} answers{}", invocation.site, causes_of(status));
  }
  if (status.role == wire::Role::kSource) {
    return fail(
        "site {} is the source of epoch {}, as far as it knows. Only a deposed site can "
        "rejoin, and it learns of a promotion once the link is up",
        invocation.site, status.epoch.number());
  }
  Result<std::vector<std::string>> absent;
  if (!options.without_nodes.empty()) {
    absent = rejoin::shards_waiting_for(
        session.config(), session.desk().ask(status.epoch.source_site()), options.without_nodes);
  }
  TRY(absent);
  const auto stalled = stalled_shards(session, status.epoch.source_site(), options.without_nodes);
  report() = {{"epoch", status.epoch.number()}, {"source", status.epoch.source_site()},
              {"carried_back", Json::array()},  {"not_carried_back", Json::array()},
              {"lost_ranges", Json::array()},   {"detached_shards", stalled},
              {"promotable_cut", nullptr}};
  if (!stalled.empty()) {
    fmt::print(
        "Nobody can ship {} for that node, so it is detached. Its databases have no remote copy "
        "until "
        "the node is back, and the image from before the rejoin ends without them.\n",
        fmt::join(stalled, ", "));
  }
  if (status.role == wire::Role::kDeposed) {
    TRY(prepare(session, status, options.yes, *rate, options.without_nodes));
  } else if ((!absent->empty() || !stalled.empty()) && !options.yes) {
    return admin::needs_yes("nothing was changed: add --yes to go on without {}",
                            fmt::join(options.without_nodes, ", "));
  } else if (!options.yes) {
    // One node's word makes the site look like a standby.
    for (const auto& [node, answer] : session.desk().ask(invocation.site).nodes) {
      if (wire::role_of(answer.record(), invocation.site) == wire::Role::kStandby) continue;
      return admin::needs_yes("nothing was changed: add --yes to have {} rejoin too", node);
    }
  }
  TRY(session.await<Result<status::SiteStatus>>([&](auto done) {
    order_rejoin(survey, session.config(), invocation.site, status.epoch.number(), done);
  }));
  fmt::print("Site {} is the standby of epoch {}.\n", invocation.site, status.epoch.number());
  if (!absent->empty()) {  // Or its first commit would wait for them.
    std::vector<std::uint64_t> ids;
    for (const std::string& shard : *absent)
      ids.push_back(std::to_underlying(wire::shard_id(shard)));
    TRY(admin::dismiss(session.desk(), invocation.site, ids, status.epoch));
  }
  if (!stalled.empty()) TRY(admin::detach(session.desk(), stalled, true));
  if (options.no_wait) return {};

  LastingObserver lasting(session);
  const std::uint64_t epoch = status.epoch.number();
  for (int round = 1;; ++round) {
    TRY(lasting.ask_here());
    status = summarize(session.config(), invocation.site,
                       *lasting.observer().observation().here.answers);
    if (status.is_promotable) break;
    if (status.epoch.number() > epoch) {
      return fail("the rejoin has ended unfinished: site {} is now the source, of epoch {}",
                  status.epoch.source_site(), status.epoch.number());
    }
    if (round % 10 == 0) {
      const bool is_stalled = status.state == status::State::kStalled;
      fmt::print("Not promotable yet ({}): {} to go. This goes on if you interrupt.{}{}\n",
                 to_string(status.state), config::format_size(status.backlog_bytes),
                 causes_of(status),
                 is_stalled ? causes_of(session.look_at(status.epoch.source_site())) : "");
    }
    std::fflush(stdout);
    session.sleep(200ms);
  }
  report()["promotable_cut"] = status.committed_cut;
  fmt::print("It holds cut {}, and can be promoted.\n", status.committed_cut);
  return {};
}

}  // namespace

void add_rejoin_command(CLI::App& app) {
  auto options = std::make_shared<RejoinOptions>();
  CLI::App& command = add_site_command(
      app, "rejoin", "Make a deposed site the standby of the promoted one",
      [options](const Invocation& invocation) { return run_rejoin(invocation, *options); });
  command.add_flag("--yes", options->yes, "Do it. Without this, only say what it would do");
  command.add_option("--rate", options->rate, "A limit to how fast databases are carried back")
      ->capture_default_str();
  command.add_option("--without-node", options->without_nodes,
                     "Do not wait for this silent node of the promoted site");
  command.add_flag("--no-wait", options->no_wait, "Return before the site is promotable");
}

}  // namespace tidemark::cli
