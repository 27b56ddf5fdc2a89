#include <algorithm>
#include <ranges>

#include "access/order_log.h"
#include "cli/command.h"
#include "cli/decree.h"
#include "cli/output.h"
#include "cli/reader.h"
#include "config/quantity.h"
#include "inspect/moment.h"

namespace tidemark::cli {
namespace {

using access::proto::Entry;

constexpr std::size_t kNodesAtOnce = 3;  // Each has all of it, but for the last moments.

struct LogOptions {
  std::string since = "30d";
  bool all = false;
};

// What a caller wrote must not move the reader's cursor, or pass for a line of its own.
std::string printable(std::string text) {
  auto is_odd = [](unsigned char c) { return c < ' ' || c > '~'; };
  std::ranges::replace_if(text, is_odd, '?');
  return text;
}

Result<access::Canvass::Answers> ask_a_few(Session& session, Nanos since) {
  const std::vector<std::string> nodes = session.config().nodes_of(session.site());
  const auto present = canvass(session, nodes, {});
  if (present.replies.empty()) {
    return fail("no node of {} answers. {}: {}", session.site(), nodes.front(),
                present.problems.at(nodes.front()));
  }
  const auto few = std::views::keys(present.replies) | std::views::take(kNodesAtOnce);
  std::vector<std::string> asked;
  std::ranges::copy(few, std::back_inserter(asked));
  access::proto::Request request;
  request.set_since_unix_ms((session.env().clock.wall() - since) / 1ms);
  auto answers = canvass(session, asked, request);
  if (!answers.replies.empty()) return answers;
  return fail("{}: {}", asked.front(), answers.problems.at(asked.front()));
}

void show(const Entry& entry) {
  const std::string time = inspect::format_moment(entry.unix_ms() * 1ms);
  const std::string outcome = !entry.outcome().empty() ? entry.outcome()
                              : entry.is_visit()       ? "let-in"
                                                       : "unknown";
  report().push_back({{"time", time},
                      {"key", entry.key()},
                      {"role", entry.role()},
                      {"address", entry.host()},
                      {"login", or_null(entry.login())},
                      {"command", entry.words()},
                      {"outcome", outcome},
                      {"error", or_null(entry.error())}});
  if (speaks_json()) return;
  fmt::print("{}\n", printable(fmt::format("{} {} ({}) from {}: {} => {}{}{}", time, entry.key(),
                                           entry.role(), entry.host(), entry.words(), outcome,
                                           entry.error().empty() ? "" : ": ", entry.error())));
}

Status print_log(const Invocation& invocation, const LogOptions& options) {
  const auto since = config::parse_duration(options.since);
  if (!since) return fail("--since: {}", since.error().message);
  if (*since <= 0ns) return fail("--since takes an age, such as 30d");
  const auto session = open_to_read(invocation);
  TRY(session);
  const auto answers = ask_a_few(**session, *since);
  TRY(answers);
  access::OrderLog log({.bytes = SIZE_MAX, .days = SIZE_MAX});
  bool is_cut_short = true;
  for (const auto& [node, reply] : answers->replies) {
    is_cut_short &= reply.has_dropped_days();
    for (const Entry& entry : reply.entries()) log.take(entry);
  }
  std::multimap<std::int64_t, const Entry*> by_time;
  for (const auto& [number, day] : log.days()) {
    for (const auto& [id, entry] : day.entries) {
      const bool is_plain_visit = entry.is_visit() && entry.outcome().empty();
      if (options.all || !is_plain_visit) by_time.emplace(entry.unix_ms(), &entry);
    }
  }
  report() = Json::array();
  for (const auto& [time, entry] : by_time) show(*entry);
  if (is_cut_short) fmt::print(stderr, "tidemark: the log is full, and earlier days are gone\n");
  return {};
}

}  // namespace

void add_log_command(CLI::App& app) {
  auto options = std::make_shared<LogOptions>();
  CLI::App& command = add_site_command(
      app, "log", "List the orders given in either site: by whom, from where, and how they ended",
      [options](const Invocation& invocation) { return print_log(invocation, *options); });
  command.add_option("--since", options->since, "How far back")->capture_default_str();
  command.add_flag("--all", options->all, "Also each key's first other call of a day");
}

}  // namespace tidemark::cli
