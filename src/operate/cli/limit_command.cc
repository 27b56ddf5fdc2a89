#include "bandwidth/cap.h"
#include "cli/command.h"
#include "cli/decree.h"
#include "cli/output.h"
#include "config/quantity.h"

namespace tidemark::cli {
namespace {

constexpr std::uint64_t kLeastCap = 100'000;
constexpr std::uint64_t kLeastWriteLimit = 100'000;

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

// It comes after any that a node has, whatever the clocks say.
Status limit_database(const Invocation& invocation, const std::string& database,
                      const std::string& rate) {
  const auto limit = rate == "none" ? 0 : config::parse_rate(rate);
  TRY(limit);
  if (rate != "none" && *limit < kLeastWriteLimit) {
    return fail("a limit must be at least 100 kB/s; \"none\" lifts it");
  }
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  auto has_it = [&](const auto& shard) {
    return std::ranges::count(shard.second.volumes, database, &config::Volume::database) > 0;
  };
  if (*limit != 0 && std::ranges::none_of(session.config().shards, has_it)) {
    return fail("the group has no database {}", config::quote(database));
  }
  access::proto::Decree decree;
  decree.set_kind(access::proto::Decree::WRITE_LIMIT);
  decree.set_name(database);
  decree.set_value(*limit);
  decree.set_unix_ms(session.env().clock.wall() / 1ms);
  const auto known = canvass(session, session.config().nodes_of(invocation.site), {});
  for (const auto& [node, reply] : known.replies) {
    for (const access::proto::Decree& earlier : reply.decrees()) {
      if (earlier.kind() != decree.kind() || earlier.name() != database) continue;
      decree.set_unix_ms(
          std::max(decree.unix_ms(), std::min(earlier.unix_ms(), INT64_MAX - 1) + 1));
    }
  }
  report() = {{"database", database},
              {"limit_bytes_per_second", *limit == 0 ? Json() : Json(*limit)}};
  TRY(proclaim(session, decree));
  fmt::print(
      "From about a second on, database {} takes writes {}, in whichever site serves it.\n",
      database,
      *limit == 0 ? "with no limit" : fmt::format("at up to {}/s", config::format_size(*limit)));
  return {};
}

}  // namespace

void add_limit_command(CLI::App& app) {
  auto words = std::make_shared<std::vector<std::string>>();
  auto run = [words](const Invocation& invocation) {
    return words->size() == 1 ? set_limit(invocation, words->front())
                              : limit_database(invocation, words->front(), words->back());
  };
  add_site_command(app, "limit",
                   "Cap the bandwidth of a running site, or slow one database's writes", run)
      .add_option("rate", *words,
                  "Such as 150MB/s; or \"none\"; or \"config\" to go back. With a database's name "
                  "before it, it limits that one's writes")
      ->expected(1, 2)
      ->required();
}

}  // namespace tidemark::cli
