#include <unistd.h>

#include "cli/command.h"
#include "cli/status_view.h"
#include "config/quantity.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kWatchPatience = 1s;

struct StatusOptions {
  bool json = false;
  bool details = false;
  bool watch = false;
  std::string interval = "1s";
};

Status show_status(const Target& target, const StatusOptions& options) {
  const auto interval = config::parse_duration(options.interval);
  TRY(interval);
  if (*interval < 1ms) return fail("--interval must be at least 1ms");
  const auto opened = Session::open(target);
  TRY(opened);
  Session& session = **opened;
  const config::Config& config = session.config();
  const env::Env env = session.env();
  admin::Survey survey(env, config.nodes_of(target.site), wire::first_record(config.first_source));

  auto answers = session.await<admin::Answers>([&](auto done) { survey.ask_afresh(done); });
  while (true) {
    const admin::SiteStatus status = admin::summarize(config, target.site, answers);
    if (options.watch && !options.json) fmt::print("{}", isatty(1) != 0 ? "\033[H\033[2J" : "\n");
    fmt::print("{}", options.json ? status_as_json(status, answers, options.details)
                                  : status_as_text(status, answers));
    if (std::fflush(stdout) != 0 || !options.watch) return {};

    std::unique_ptr<env::Timer> pause;
    answers = session.await<admin::Answers>([&](auto done) {
      pause = env.loop.timer([&survey, done] { survey.ask({}, kWatchPatience, done); });
      // At uneven times, so that the samples do not keep step with the cuts.
      pause->set(*interval * 3 / 4 + Nanos(env.loop.random() % (interval->count() / 2)));
    });
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      add_site_command(app, "status", "Say whether a failover is possible, and what it would lose",
                       [options](const Target& target) { return show_status(target, *options); });
  auto* json = command.add_flag("--json", options->json, "One JSON object on a line");
  command.add_flag("--details", options->details, "Add each node's own answer")->needs(json);
  auto* watch = command.add_flag("--watch", options->watch, "Repeat until interrupted");
  command.add_option("--interval", options->interval, "About how often")
      ->capture_default_str()
      ->needs(watch);
}

}  // namespace tidemark::cli
