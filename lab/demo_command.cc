// demo: a lost host and then the rolling disaster, told as they happen.
#include <atomic>
#include <future>

#include "config/quantity.h"
#include "lab/commands.h"
#include "lab/examiner.h"
#include "lab/network.h"
#include "lab/scratch.h"
#include "workload/check.h"
#include "workload/load.h"

namespace tidemark::lab {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Nanos kLinkToSite = 8s;   // From the loss of the link to the loss of the site.
constexpr int kHostsToLoseOne = 3;  // A smaller site has no mirrors.
constexpr Nanos kLongestHandover = 2min;

struct Request {
  Options options{.split = true};
  double writes_per_second = 2000;
  Nanos healthy = 10s;
};

std::string in_words(double seconds) {
  return config::format_duration(
      std::chrono::duration_cast<Nanos>(std::chrono::duration<double>(seconds)));
}

// Prints the west's lag once a second, for `time`.
Status show_lag(const Lab& lab, Nanos time) {
  const auto end = Clock::now() + time;
  for (auto next = Clock::now() + 1s; next < end + 1s; next += 1s) {
    std::this_thread::sleep_until(std::min(next, end));
    if (is_interrupted()) return fail("interrupted");
    const auto west = lab.status(Site::kWest);
    TRY(west);
    const auto& lag = west->at("lag_seconds");
    say("    west: lag {:<8}  committed cut {}", lag.is_null() ? "unknown" : in_words(lag),
        west->at("committed_cut").dump());
  }
  return {};
}

Status lose_a_host(const Lab& lab) {
  const Examiner examiner(lab, {}, kLongestHandover);
  TRY(examiner.wait_until_movable(Site::kEast));
  const Member host = lab.layout().nodes_of(Site::kEast).front();
  say("\n   {} dies, with its disks. Nobody acts.", host.name);
  const auto lost_at = Clock::now();
  TRY(lab.wipe({host}));
  for (;; std::this_thread::sleep_for(1s)) {
    if (is_interrupted()) return fail("interrupted");
    const auto east = lab.status(Site::kEast);
    TRY(east);
    if (east->at("serving") == true) break;
    if (Clock::now() - lost_at > kLongestHandover) return fail("no handover: {}", east->dump());
    say("    east: {} databases wait for it, the others take mail",
        east->at("unserved_databases").size());
  }
  say("    After {} a neighbour serves them, with every write that was acknowledged.",
      config::format_duration(Clock::now() - lost_at));
  return show_lag(lab, 3s);
}

Status strike(const Lab& lab, const Request& request) {
  TRY(show_lag(lab, request.healthy));
  if (request.options.hosts >= kHostsToLoseOne) TRY(lose_a_host(lab));
  say("\n3. The link drops. The east goes on taking mail.");
  TRY(set_link_cut(lab.layout().slot, true));
  TRY(show_lag(lab, kLinkToSite));
  say("\n4. {} s later the east dies: every node, and its etcd.", kLinkToSite / 1s);
  return lab.kill(*lab.select({name_of(Site::kEast)}));
}

Status suffer_disaster(const Lab& lab, const Request& request, const Path& record) {
  const std::string config = lab.layout().config_file();
  const auto exports = workload::site_exports(config, name_of(Site::kEast));
  TRY(exports);
  say("\n2. Mail arrives at {} writes a second, on {} volumes.", request.writes_per_second,
      exports->size());
  std::atomic<bool> over;
  auto load = std::async(
      std::launch::async, workload::run_load,
      workload::LoadOptions{
          .exports = *exports,
          .record = record,
          .phases = {{request.writes_per_second, request.healthy + 5min}},
          .watch_lag = {name_of(Site::kWest)},
          .config_path = config,
          .stop = &over,
          .relocate = [&] { return workload::site_exports(config, name_of(Site::kEast)); }});
  const Status struck = without_exceptions([&] { return strike(lab, request); });
  over = true;
  const auto report = load.get();
  TRY(struck);
  TRY(report);
  say("    It had acknowledged {} writes ({}), 99% of them within {}.", report->acknowledged,
      config::format_size(report->bytes), config::format_duration(report->latency.p99));
  return {};
}

Status recover(const Lab& lab, const Path& record) {
  say("\n5. The operator promotes the west.");
  const auto started = Clock::now();
  const auto promoted = run(lab.site_command("tidemark", "promote", Site::kWest, {"--yes"}));
  TRY(promoted);
  say("{}    The west takes writes after {}.", *promoted,
      config::format_duration(Clock::now() - started));

  say("\n6. Every byte of the west is compared with what the load recorded.");
  const auto exports = workload::site_exports(lab.layout().config_file(), name_of(Site::kWest));
  TRY(exports);
  const auto report = workload::run_check({.exports = *exports, .record = record});
  TRY(report);
  if (!report->passed()) return fail("the promoted copy is WRONG: {}", report->violation);
  const workload::Loss& loss = report->loss;
  say("\nThe copy is consistent: it holds no write without all that came before, on any host.");
  say("Kept: {} of {} acknowledged writes.", report->acknowledged - loss.writes,
      report->acknowledged);
  say("Lost: the last {} before the east died ({} writes, {}). The link was down for {} s of it.",
      in_words(loss.seconds), loss.writes, config::format_size(loss.bytes), kLinkToSite / 1s);
  say("None of {} lag readings was below the true lag.", report->lag_samples);
  return {};
}

Status tell(const Request& request, const Path& dir) {
  Options options = request.options;
  options.settings.insert(options.settings.begin(), "replication.source_copies=2");
  say("1. Starting {} mailbox servers in the east and {} standby nodes in the west, {} apart.",
      options.hosts, options.standby_nodes,
      config::format_duration(options.link.passage.round_trip));
  const auto lab = Lab::up(dir, options, 120s);
  TRY(lab);
  TRY(suffer_disaster(*lab, request, dir / "record"));
  return recover(*lab, dir / "record");
}

Status demo(const Request& request) {
  if (!request.options.replicate) return fail("the demo needs replication");
  return in_scratch_folder("demo", [&](const Path& dir) { return tell(request, dir); });
}

}  // namespace

void add_demo_command(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command =
      add_command(app, "demo", "Lose a host, the link and the east, under mail load",
                  [request] { return demo(*request); });
  command->add_option("--rate", request->writes_per_second, "Writes a second")
      ->check(CLI::Range(1.0, 1e7))
      ->capture_default_str();
  add_duration_option(*command, "--healthy", request->healthy, "How long before the first loss");
  add_lab_options(*command, request->options);
}

}  // namespace tidemark::lab
