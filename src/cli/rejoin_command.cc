#include "admin/observer.h"
#include "admin/orders.h"
#include "cli/command.h"
#include "config/quantity.h"

namespace tidemark::cli {
namespace {

struct RejoinOptions {
  bool yes = false;
  bool no_wait = false;
};

void say_what_is_lost(const std::string& site, const wire::Epoch& epoch) {
  fmt::print(
      "Rejoining overwrites site {0} with the data of {1}. What {0} acknowledged after cut {2} is "
      "then gone for good: `tidemark salvage` exports it first.\n",
      site, epoch.source_site(),
      (epoch.has_back_to() ? epoch.back_to() : epoch.parent_cut()).number());
}

Status rejoin(const Target& target, const RejoinOptions& options) {
  const auto opened = Session::open(target);
  TRY(opened);
  Session& session = **opened;
  admin::Survey survey = session.survey();
  admin::SiteStatus status = session.look_once_fenced(survey);
  if (status.state == admin::State::kUnreachable) {
    return fail("no node of site {} answers{}", target.site, causes_of(status));
  }
  if (status.role == wire::Role::kSource) {
    return fail(
        "site {} is the source of epoch {}, as far as it knows. Only a deposed site can "
        "rejoin, and it learns of a promotion once the link is up",
        target.site, status.epoch.number());
  }
  if (status.role == wire::Role::kDeposed) {
    say_what_is_lost(target.site, status.epoch);
    if (!options.yes) return fail("nothing was changed: add --yes to rejoin");
  }
  TRY(session.await<Result<admin::SiteStatus>>([&](auto done) {
    order_rejoin(survey, session.config(), target.site, status.epoch.number(), done);
  }));
  fmt::print("Site {} is the standby of epoch {}.\n", target.site, status.epoch.number());
  if (options.no_wait) return {};

  admin::Observer observer(session.env(), session.config(), target.site);
  auto look = [&] {
    session.waiter()([&](const auto& done) { observer.ask_here(done); });
    return summarize(session.config(), target.site, *observer.observation().here.answers);
  };
  for (int round = 1; !(status = look()).is_promotable; ++round) {
    if (round % 10 == 0) {
      fmt::print("Not promotable yet ({}): {} to go. This goes on if you interrupt.{}\n",
                 to_string(status.state), config::format_size(status.backlog_bytes),
                 causes_of(status));
    }
    std::fflush(stdout);
    session.sleep(200ms);
  }
  fmt::print("It holds cut {}, and can be promoted.\n", status.committed_cut);
  return {};
}

}  // namespace

void add_rejoin_command(CLI::App& app) {
  auto options = std::make_shared<RejoinOptions>();
  CLI::App& command =
      add_site_command(app, "rejoin", "Make a deposed site the standby of the promoted one",
                       [options](const Target& target) { return rejoin(target, *options); });
  command.add_flag("--yes", options->yes, "Do it. Without this, only say what would be lost");
  command.add_flag("--no-wait", options->no_wait, "Return before the site is promotable");
}

}  // namespace tidemark::cli
