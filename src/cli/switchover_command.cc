#include "admin/switchover.h"
#include "cli/command.h"

namespace tidemark::cli {
namespace {

Status switch_over(const Target& target, bool cancel, bool yes) {
  const auto opened = Session::open(target);
  TRY(opened);
  Session& session = **opened;
  auto say = [](const std::string& step) {
    fmt::print("{}.\n", step);
    std::fflush(stdout);
  };
  std::optional<admin::Switchover> switchover;
  TRY(session.await<Status>([&](auto done) {
    switchover.emplace(session.env(), session.config(), target.site, target.person(),
                       admin::Switchover::Events{say, done});
    cancel ? switchover->cancel(yes) : switchover->run();
  }));
  if (cancel) return {};
  fmt::print("Site {} is the source and {} its standby. No acknowledged write was lost.\n",
             target.site, session.config().other_site(target.site));
  return {};
}

}  // namespace

void add_switchover_command(CLI::App& app) {
  auto cancel = std::make_shared<bool>();
  auto yes = std::make_shared<bool>();
  CLI::App& command = add_site_command(
      app, "switchover", "Make --site the source, as planned: nothing acknowledged is lost",
      [cancel, yes](const Target& target) { return switch_over(target, *cancel, *yes); });
  command.add_flag("--cancel", *cancel, "Let the old source write again, after an interrupted run");
  command.add_flag("--yes", *yes, "With --cancel: even if a promotion cannot be ruled out");
}

}  // namespace tidemark::cli
