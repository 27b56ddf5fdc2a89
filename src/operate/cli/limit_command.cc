#include "bandwidth/cap.h"
#include "cli/command.h"
#include "cli/output.h"
#include "config/quantity.h"

namespace tidemark::cli {
namespace {

constexpr std::uint64_t kLeastCap = 100'000;

Status set_limit(const Invocation& invocation, const std::string& rate) {
  std::optional<std::uint64_t> cap;
  if (rate == "none") {
    cap = 0;
  } else if (rate != "config") {
    const auto parsed = config::parse_rate(rate);
    TRY(parsed);
    if (*parsed < kLeastCap) return fail("a cap must be at least 100 kB/s; \"none\" lifts it");
    cap = *parsed;
  }
  const auto session = Session::open(invocation);
  TRY(session);
  TRY((*session)->await<Status>(
      [&](auto done) { bandwidth::set_cap((*session)->env(), invocation.site, cap, done); }));
  if ((*session)->look_at(invocation.site).role != wire::Role::kSource && cap.value_or(0) != 0) {
    fmt::print(stderr,
               "tidemark: site {} is not the source, so this caps nothing until it is promoted\n",
               invocation.site);
  }
  report() = {{"site", invocation.site}, {"cap_bytes_per_second", or_null(cap)}};
  fmt::print("From about a second on, site {} ships with {}.\n", invocation.site,
             !cap        ? "the cap in its config"
             : *cap == 0 ? "no cap"
                         : "a cap of " + config::format_size(*cap) + "/s");
  return {};
}

}  // namespace

void add_limit_command(CLI::App& app) {
  auto rate = std::make_shared<std::string>();
  add_site_command(app, "limit", "Change the bandwidth cap of a running site",
                   [rate](const Invocation& invocation) { return set_limit(invocation, *rate); })
      .add_option("rate", *rate, "Such as 150MB/s; or \"none\"; or \"config\" to go back")
      ->required();
}

}  // namespace tidemark::cli
