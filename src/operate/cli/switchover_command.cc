#include "admin/switchover.h"
#include "cli/command.h"
#include "cli/output.h"
#include "devices/release.h"

namespace tidemark::cli {
namespace {

Status switch_over(const Invocation& invocation, bool cancel, bool yes) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  auto say = [](const std::string& step) {
    fmt::print("{}.\n", step);
    std::fflush(stdout);
  };
  devices::Release release(session.env());
  auto stop_engines = [&](const std::set<std::string>& nodes, Callback<Status> done) {
    release.await(nodes, std::move(done));
  };
  std::optional<admin::Switchover> switchover;
  TRY(session.await<Status>([&](auto done) {
    switchover.emplace(session.env(), session.config(), invocation.site, invocation.person(),
                       admin::Switchover::Events{say, done, stop_engines});
    if (!yes) switchover->spare_clients();
    cancel ? switchover->cancel(yes) : switchover->run();
  }));
  const std::string& other = session.config().other_site(invocation.site);
  report() = {{"source", cancel ? other : invocation.site},
              {"standby", cancel ? invocation.site : other}};
  if (cancel) return {};
  fmt::print("Site {} is the source and {} its standby. No acknowledged write was lost.\n",
             invocation.site, other);
  return {};
}

}  // namespace

void add_switchover_command(CLI::App& app) {
  auto cancel = std::make_shared<bool>();
  auto yes = std::make_shared<bool>();
  CLI::App& command = add_site_command(
      app, "switchover", "Make --site the source, as planned: nothing acknowledged is lost",
      [cancel, yes](const Invocation& invocation) {
        return switch_over(invocation, *cancel, *yes);
      });
  command.add_flag("--cancel", *cancel, "Let the old source write again, after an interrupted run");
  command.add_flag(
      "--yes", *yes,
      "Stop mapped databases, and take the disks from other clients. With --cancel: even if a "
      "promotion cannot be ruled out");
}

}  // namespace tidemark::cli
