#include <absl/strings/str_replace.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/errand.h"
#include "cli/lasting_observer.h"
#include "cli/reader.h"
#include "cli/status_view.h"
#include "cli/streams.h"
#include "config/quantity.h"
#include "os/tls_context.h"
#include "pki/named_key.h"
#include "status/block_health.h"
#include "status/writers.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kTimeBetweenSamples = 1s;
constexpr Nanos kOtherSiteInterval = 2s;

constexpr Nanos kOtherSiteLead = 1500ms;  // It is asked this long before a sample, at most.

struct StatusOptions {
  bool details = false;
  bool all = false;
  bool top = false;
  bool watch = false;
  bool check = false;
  bool local = false;
  std::string interval = "1s";
  std::string max_lag = fmt::format("{}s", status::kPromisedLag / 1s);

  bool asks_there(const config::Config& config) const { return !local && config.replicate; }
};

bool is_worth_a_forecast(const status::Outlook& outlook) {
  return outlook.is_behind() ||
         status::total_blocks(*outlook.seen.here.answers).unknown_bytes > kGiB;
}

void print_now(const std::string& text) {
  fmt::print("{}", text);
  std::fflush(stdout);
}

// Whichever site was named, only a source has clients.
void show_writers(const status::Outlook& outlook, bool shows_all) {
  constexpr std::size_t kMostShown = 10;
  const bool is_there = outlook.there && outlook.here.role != wire::Role::kSource;
  const auto writers = top_writers(*(is_there ? outlook.seen.there : outlook.seen.here).answers,
                                   shows_all || speaks_json() ? SIZE_MAX : kMostShown);
  Json& all = report()["top"] = Json::array();
  if (!speaks_json()) {
    fmt::print("\nWritten in the last 10 s, before compression:{}\n",
               writers.empty() ? " nothing, where nodes answer" : "");
  }
  for (const auto& [database, rate, limit] : writers) {
    all.push_back({{"database", database},
                   {"written_bytes_per_second", rate},
                   {"limit_bytes_per_second", limit == 0 ? Json() : Json(limit)}});
    if (speaks_json()) continue;
    fmt::print("  {:<14} {}/s{}\n", database, config::format_size(rate),
               limit == 0 ? "" : fmt::format(", limited to {}/s", config::format_size(limit)));
  }
}

// With the command's own certificate, unless a node of the site has spoken of that.
status::Outlook outlook_as(const std::string& identity, const Session& session,
                           const status::Observer& observer) {
  status::Outlook outlook = assess(session.config(), session.site(), observer.observation());
  if (outlook.seen.here.answers->nodes.contains(identity)) return outlook;
  // The session has loaded it.
  const auto left = os::TlsIdentity::load(session.config().tls_dir, identity).value().time_left();
  status::Fitness own = status::fitness_of_certificate(identity, left);
  if (pki::is_named_in(session.config().tls_dir, identity)) {
    for (status::Problem& problem : own.problems) {
      absl::StrReplaceAll({{status::kRenewalAdvice, kIssueAdvice}}, &problem.text);
    }
  }
  status::Fitness& site = outlook.here.fitness;
  site.certificate_time_left = std::min(site.certificate_time_left.value_or(left), left);
  status::Problems& problems = outlook.here.problems;
  const bool has_expired = !own.obstacle.empty();
  problems.insert(has_expired ? problems.begin() : problems.end(), own.problems.begin(),
                  own.problems.end());
  if (has_expired) {
    site.obstacle = own.obstacle;
    site.obstacle_code = own.obstacle_code;
    site.is_etcd_the_only_obstacle = outlook.here.is_promotable = false;
  }
  return outlook;
}

class StatusRun {
 public:
  StatusRun(Session& session, std::string identity, const StatusOptions& options, Nanos max_lag)
      : session_(session),
        identity_(std::move(identity)),
        options_(options),
        max_lag_(max_lag),
        asks_there_(options.asks_there(session.config())),
        observer_(session.env(), session.config(), session.site(), kReadersGrace) {}

  status::Health once() {
    const bool is_text = !speaks_json() && !options_.check;
    ask_here();
    if (is_text) print_now(answer_as_text(outlook(), options_.all));
    if (asks_there_) ask_there();
    if (!options_.local && !options_.check && is_worth_a_forecast(outlook())) {
      session_.sleep(kTimeBetweenSamples);
      if (asks_there_) ask_there();
    }
    // Last, so that the lag is fresh when it is printed.
    if (!options_.local) ask_here();

    const status::Outlook now = outlook();
    const status::Verdict verdict = judge(now, max_lag_);
    if (speaks_json()) {
      report() = status_as_json(now, verdict, options_.details);
    } else {
      print_now(is_text ? prospects_as_text(now, options_.all) : verdict_as_text(now, verdict));
    }
    if (options_.top) show_writers(now, options_.all);
    return verdict.health;
  }

 private:
  void ask_here() {
    session_.await<bool>([&](auto done) { observer_.ask_here([done] { done(true); }); });
  }
  void ask_there() {
    session_.await<bool>([&](auto done) { observer_.ask_there([done] { done(true); }); });
  }
  status::Outlook outlook() const { return outlook_as(identity_, session_, observer_); }

  Session& session_;
  std::string identity_;
  const StatusOptions& options_;
  Nanos max_lag_;
  bool asks_there_;
  status::Observer observer_;
};

// Until the output is closed. The other site's answers come in between, and are never awaited.
Status watch(Session& session, const std::string& identity, const StatusOptions& options,
             Nanos max_lag, Nanos interval) {
  const env::Env env = session.env();
  LastingObserver lasting(session);
  for (Nanos ask_there_at{}; !has_lost_output();) {
    TRY(lasting.ask_here());
    status::Observer& observer = lasting.observer();
    const bool asks_there = options.asks_there(session.config());
    status::Outlook now = outlook_as(identity, session, observer);
    if (asks_there && !now.there && now.exposures.empty()) now.survives_one_loss.reset();
    if (!speaks_json()) {
      print_now((isatty(1) != 0 ? "\033[H\033[2J" : "\n") + answer_as_text(now, options.all) +
                prospects_as_text(now, options.all));
    } else if (!print_document(status_as_json(now, judge(now, max_lag), options.details))) {
      break;
    }
    // At uneven times, so that the samples do not keep step with the cuts.
    const Nanos pause = interval * 3 / 4 + Nanos(env.loop.random() % (interval.count() / 2));
    const Nanos lead = std::min(pause, kOtherSiteLead);
    session.sleep(pause - lead);
    if (asks_there && !observer.is_asking_there() &&
        (!now.there || env.clock.boot() >= ask_there_at)) {
      ask_there_at = env.clock.boot() + kOtherSiteInterval;
      observer.ask_there([] {});
    }
    session.sleep(lead);
  }
  return {};
}

Result<status::Health> show_status(const Invocation& invocation, const StatusOptions& options) {
  const auto interval = config::parse_duration(options.interval);
  TRY(interval);
  if (*interval < 1ms) return fail("--interval must be at least 1ms");
  const auto max_lag = config::parse_duration(options.max_lag);
  TRY(max_lag);
  if (*max_lag <= 0ns) return fail("--max-lag must be more than zero");
  const auto session = open_to_read(invocation);
  TRY(session);
  const std::string identity = identity_for(invocation, (*session)->config());
  if (!options.watch) return StatusRun(**session, identity, options, *max_lag).once();
  TRY(watch(**session, identity, options, *max_lag, *interval));
  return status::Health::kUnknown;
}

Status run_status(const Invocation& invocation, const StatusOptions& options) {
  const auto health = show_status(invocation, options);
  if (options.check) {
    using enum Outcome;
    static constexpr std::array kByHealth{kDone, kWarning, kCritical, kUnknown};
    set_outcome(kByHealth.at(std::to_underlying(health.value_or(status::Health::kUnknown))));
  }
  if (!options.check || speaks_json()) TRY(health);
  if (!health) fmt::print("UNKNOWN: {}\n", health.error().message);
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command = add_site_command(
      app, "status", "Say whether a failover is possible, and what it would lose",
      [options](const Invocation& invocation) { return run_status(invocation, *options); });
  auto* json = command.get_option("--json");
  command.add_flag("--details", options->details, "Add each node's own answer")->needs(json);
  command.add_flag("--all", options->all, "Every problem and database, not one screen of them");
  command.add_flag("--local", options->local, "Ask only this site, and only once");
  auto* watch = command.add_flag("--watch", options->watch, "Repeat until interrupted");
  command.add_option("--interval", options->interval, "About how often")
      ->capture_default_str()
      ->needs(watch);
  command
      .add_flag("--check", options->check,
                "For a monitor: exit with 0 (ok), 1 (warning), 2 (critical) or 3 (unknown)")
      ->excludes(watch);
  command.add_flag("--top", options->top, "Add the databases that write most, and their limits")
      ->excludes("--watch", "--check");
  command.add_option("--max-lag", options->max_lag, "A greater lag is critical")
      ->capture_default_str();
}

}  // namespace tidemark::cli
