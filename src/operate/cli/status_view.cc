#include "cli/status_view.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "admin/drain_marks.h"
#include "config/quantity.h"
#include "os/clock.h"
#include "status/block_health.h"
#include "status/older_image.h"
#include "status/problem_code.h"

namespace tidemark::cli {
namespace {

constexpr std::size_t kScreenColumns = 80;
constexpr std::size_t kListRows = 7;  // For problems, and then for exposures.

template <typename T>
std::string row(std::string_view label, const T& value) {
  return fmt::format("  {:<15}{}\n", label, value);
}

struct List {
  std::string text;
  std::size_t rows_left = 0;
};

// As many whole lines as fit in `room` rows of the screen. The first always shows if `room` is all.
List list(std::string_view label, const std::vector<std::string>& lines, std::size_t room) {
  List made{.rows_left = room};
  for (std::size_t shown = 0; shown < lines.size(); ++shown) {
    const std::string next = row(label, lines[shown]);
    const std::size_t rows = (next.size() + kScreenColumns - 2) / kScreenColumns;
    if (rows > made.rows_left && made.rows_left < kListRows) {
      const std::size_t hidden = lines.size() - shown;
      return {made.text + row(label, fmt::format("{} more with --all", hidden))};
    }
    made.text += next;
    made.rows_left -= std::min(rows, made.rows_left);
  }
  return made;
}

List list_problems(const status::Outlook& outlook, bool shows_all) {
  status::Problems problems = outlook.here.problems;
  // The first is the cause of the lag. Why a database stays down must not be hidden behind the
  // rest.
  auto is_of_a_handover = [](const auto& one) { return one.code == status::Code::kHandover; };
  if (!problems.empty())
    std::stable_partition(problems.begin() + 1, problems.end(), is_of_a_handover);
  return list("problem", {problems.begin(), problems.end()}, shows_all ? SIZE_MAX : kListRows);
}

std::string describe_link(const status::Outlook& outlook) {
  const std::uint64_t cap = *outlook.bandwidth_cap;
  std::string text = cap == 0 ? "no cap" : "capped at " + config::format_size(cap) + "/s";
  if (const status::Progress& progress = outlook.progress; progress.wire_rate) {
    text += fmt::format("; carries {}/s, or {}/s uncompressed",
                        config::format_size(std::llround(*progress.wire_rate)),
                        config::format_size(std::llround(*progress.shipped_rate)));
  }
  return text;
}

std::string describe_other_site(const status::SiteStatus& there) {
  if (there.state == status::State::kUnreachable) return there.site + " does not answer";
  if (there.role != wire::Role::kStandby) {
    return fmt::format("{} is {}, in epoch {}", there.site,
                       there.role == wire::Role::kSource ? "the source" : "fenced",
                       there.epoch.number());
  }
  if (!there.promotable()) return "unknown whether " + there.site + " can be promoted";
  return there.site + (there.is_promotable ? " can be promoted" : " CANNOT be promoted");
}

std::string describe_local_copies(const status::Outlook& outlook) {
  const status::SiteStatus& status = outlook.here;
  const auto current = std::ranges::count_if(
      status.local_copies, [](const auto& entry) { return entry.second.problem().empty(); });
  const auto ready = std::ranges::count_if(std::views::values(outlook.shards),
                                           &status::Whereabouts::can_hand_over);
  return fmt::format("{} of {} current; {} could take over now", current,
                     status.local_copies.size(), ready);
}

std::string list_whereabouts(const status::Outlook& outlook, bool shows_all) {
  std::string text;
  std::vector<std::string> moved;
  for (const auto& [shard, place] : outlook.shards) {
    if (place.node != place.home) moved.push_back(shard + " on " + place.node);
    if (!shows_all || place.local_copy.empty()) continue;
    text += row("shard", fmt::format("{} on {}, with {}: {}", shard, place.node,
                                     fmt::join(place.databases, ", "), place.describe_handover()));
  }
  return moved.empty() ? text : row("not at home", status::name_a_few(moved)) + text;
}

std::string list_moves(const status::Outlook& outlook) {
  std::string text;
  for (const status::MoveProgress& move : outlook.moves) {
    text += row(move.is_unasked ? "rebuilding" : "moving", move.describe());
  }
  for (const auto& [node, answer] : outlook.seen.here.answers->nodes) {
    for (const auto& [shard, why] : std::map<std::string, std::string>(
             answer.stray_copies().begin(), answer.stray_copies().end())) {
      text += row("old copy", fmt::format("{} is still on {}, as {}", shard, node, why));
    }
  }
  return text;
}

std::string describe(const admin::proto::Absence& absence) {
  const std::string shards = status::name_a_few({absence.shards().begin(), absence.shards().end()});
  const std::string what = absence.is_only_a_voter()
                               ? fmt::format("{} as the third voter of {}", absence.node(), shards)
                               : fmt::format("the copies of {} on {}", shards, absence.node());
  if (!absence.obstacle().empty()) return fmt::format("not {}, as {}", what, absence.obstacle());
  return fmt::format(
      "{}, in {} unless it returns", what,
      config::format_duration(std::chrono::ceil<std::chrono::seconds>(Nanos{absence.due_in_ns()})));
}

std::string list_absences(const status::Outlook& outlook) {
  std::string text;
  for (const auto& absence : outlook.absences) text += row("to rebuild", describe(absence));
  const std::set<std::string> drained = admin::drained_nodes_in(*outlook.seen.here.answers);
  if (drained.empty()) return text;
  return text + row("drained", status::name_a_few({drained.begin(), drained.end()}));
}

Json absences_of(const status::Outlook& outlook) {
  Json absences = Json::array();
  for (const admin::proto::Absence& one : outlook.absences) {
    absences.push_back(
        {{"node", one.node()},
         {"shards", std::vector<std::string>(one.shards().begin(), one.shards().end())},
         {"voter_only", one.is_only_a_voter()},
         {"seconds_left", one.has_due_in_ns() ? Json(to_seconds(Nanos{one.due_in_ns()})) : Json()},
         {"waits_for", or_null(one.obstacle())}});
  }
  return absences;
}

Json moves_of(const status::Outlook& outlook) {
  Json moves = Json::array();
  for (const status::MoveProgress& move : outlook.moves) {
    moves.push_back({{"shard", move.shard},
                     {"from", move.from},
                     {"to", move.to},
                     {"rebuild", move.is_unasked},
                     {"copied_bytes", move.copied_bytes},
                     {"waits_for", or_null(move.waits_for)}});
  }
  return moves;
}

Json json_of(const admin::proto::NodeStatus& answer) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  std::ignore = google::protobuf::util::MessageToJsonString(answer, &text, options);
  return Json::parse(text, nullptr, false);
}

Json local_copies_of(const status::SiteStatus& status) {
  Json copies = Json::object();
  for (const auto& [shard, copy] : status.local_copies) {
    copies[shard] = {{"node", copy.node()},
                     {"current", copy.problem().empty()},
                     {"problem", or_null(copy.problem())}};
  }
  return copies;
}

Json shards_of(const status::Outlook& outlook) {
  Json shards = Json::object();
  for (const auto& [shard, place] : outlook.shards) {
    shards[shard] = {{"node", place.node},
                     {"home", place.home},
                     {"databases", place.databases},
                     {"serving", place.may_serve ? Json() : Json(place.is_serving)},
                     {"can_hand_over", place.can_hand_over()},
                     {"handing_over", place.is_handing_over},
                     {"obstacle", or_null(place.any_obstacle())}};
  }
  return shards;
}

// Scripts know the roles by these names.
std::string_view json_name_of(wire::Role role) {
  if (role == wire::Role::kSource) return "source";
  return role == wire::Role::kStandby ? "target" : "deposed";
}

Json standing_of(const status::SiteStatus& status) {
  const bool is_known = status.state != status::State::kUnreachable;
  return {{"site", status.site},
          {"role", is_known ? Json(json_name_of(status.role)) : Json("unknown")},
          {"epoch", is_known ? Json(status.epoch.number()) : Json()},
          {"state", to_string(status.state)},
          {"promotable", or_null(status.promotable())},
          {"older_image", or_null(status.older_image.transform(status::option_for))},
          {"serving", is_known ? Json(status.serves_every_shard) : Json()}};
}

// Sums and lists over the nodes that answer. Over none, they are not zero or empty, but unknown.
constexpr std::array kFromTheNodes{"committed_cut",
                                   "newest_cut",
                                   "left_behind",
                                   "moves",
                                   "to_rebuild",
                                   "drained_nodes",
                                   "unprotected_volumes",
                                   "unconfirmed_volumes",
                                   "pending_volumes",
                                   "drill",
                                   "bad_blocks",
                                   "bad_blocks_found",
                                   "bad_blocks_mended",
                                   "disputed_files",
                                   "bytes_without_checksums",
                                   "certificate_seconds_left"};

Json unserved_databases_of(const status::Outlook& outlook) {
  return outlook.is_service_unknown() ? Json() : Json(outlook.unserved_databases);
}

}  // namespace

std::string answer_as_text(const status::Outlook& outlook, bool shows_all) {
  const status::SiteStatus& status = outlook.here;
  const status::Answers& answers = *outlook.seen.here.answers;
  std::string text = headline(outlook) + "\n\n" + row("state", to_string(status.state));
  if (!answers.nodes.empty()) {
    text +=
        row("role", fmt::format("{}, in epoch {}", to_string(status.role), status.epoch.number()));
    if (!outlook.unserved_databases.empty()) {
      const std::vector<std::string>& names = outlook.unserved_databases;
      text += row("NOT served",
                  shows_all ? fmt::to_string(fmt::join(names, ", ")) : status::name_a_few(names));
    }
    if (status.state == status::State::kFenced) {
      text += row("next", "`tidemark rejoin` makes it the standby; `salvage` first, if you wish");
    }
    if (status.fitness.has_drill) text += row("drill", "running: see `tidemark drill status`");
    text += row("committed cut", status.committed_cut);
    text += row("lag", status.lag ? config::format_duration(*status.lag) : "unknown");
    if (const auto& newest = status.newest) {
      text += row("newest lag", newest->lag ? config::format_duration(*newest->lag) : "unknown");
      text += row("left behind", shows_all ? fmt::to_string(fmt::join(newest->left_behind, ", "))
                                           : status::name_a_few(newest->left_behind));
    }
    const auto& backlog = outlook.backlog_bytes;
    text += row("backlog", backlog ? config::format_size(*backlog) : "unknown");
    if (!status.slowest_shard.empty()) text += row("held back by", status.slowest_shard);
    text += row("nodes", fmt::format("{} of {} answer{}", answers.nodes.size(),
                                     answers.nodes.size() + answers.silent.size(),
                                     status.leader.empty() ? "" : "; " + status.leader + " leads"));
    if (!status.local_copies.empty()) text += row("local copies", describe_local_copies(outlook));
    for (const auto& [shard, copy] : status.local_copies) {
      if (!shows_all) break;
      text += row("local copy", fmt::format("{} on {}: {}", shard, copy.node(),
                                            copy.problem().empty() ? "current" : copy.problem()));
    }
    text += list_whereabouts(outlook, shows_all);
    text += list_moves(outlook) + list_absences(outlook);
    text += row("blocks", describe(status::total_blocks(answers)));
  }
  return text + list_problems(outlook, shows_all).text;
}

std::string prospects_as_text(const status::Outlook& outlook, bool shows_all) {
  std::string text;
  if (const std::string progress = describe_progress(outlook); !progress.empty()) {
    text += row("progress", progress);
  }
  if (const auto left = outlook.seen.here.progress.checksums_left) {
    text += row("checksums", "about " + config::format_duration(*left) + " left");
  }
  if (const std::string keeping = describe_keeping(outlook); !keeping.empty()) {
    text += row("older cuts", keeping);
  }
  if (outlook.history && outlook.history->reach > 0ns) {
    text += row("history", "goes back " + config::format_duration(*outlook.history->reach));
  }
  if (outlook.bandwidth_cap) text += row("link", describe_link(outlook));
  if (outlook.there) text += row("other site", describe_other_site(*outlook.there));
  if (outlook.here.state == status::State::kUnreachable) return text;
  if (outlook.here.role != wire::Role::kDeposed && outlook.may_be_down &&
      !outlook.unconfirmed_databases.empty()) {
    text += row("may be down", status::name_a_few(outlook.unconfirmed_databases));
  }
  return text + row("machines", describe_survival(outlook)) +
         list("at risk", outlook.exposures, list_problems(outlook, shows_all).rows_left).text;
}

std::string verdict_as_text(const status::Outlook& outlook, const status::Verdict& verdict) {
  std::string text = fmt::format("{}: {}", to_string(verdict.health), headline(outlook));
  if (verdict.health != status::Health::kOk) text += fmt::format(" ({})", verdict.reason);
  // A bar starts the performance data, where U stands for unknown.
  std::ranges::replace_if(text, [](char c) { return c == '|' || c == '\n'; }, ' ');
  const std::optional<Nanos>& lag = outlook.here.lag;
  return fmt::format("{} | lag={}\n", text, lag ? fmt::format("{:.6f}s", to_seconds(*lag)) : "U");
}

Json status_as_json(const status::Outlook& outlook, const status::Verdict& verdict, bool details) {
  const status::SiteStatus& status = outlook.here;
  const status::Answers& answers = *outlook.seen.here.answers;
  const status::Progress& progress = outlook.progress;
  const status::BlockTotals blocks = status::total_blocks(answers);
  Json problems = Json::array();
  Json codes = Json::array();
  for (const status::Problem& problem : status.problems) {
    problems.push_back(problem.text);
    codes.push_back(to_string(problem.code));
  }
  Json json = standing_of(status);
  if (status.role == wire::Role::kSource && outlook.is_service_unknown()) json["serving"] = nullptr;
  json.update(
      {{"committed_cut", status.committed_cut},
       {"lag_seconds", or_null(status.lag)},
       {"unconfirmed_lag_seconds", or_null(outlook.unconfirmed_lag)},
       {"newest_cut", status.newest ? status.newest->cut : status.committed_cut},
       {"newest_lag_seconds", or_null(outlook.newest_lag())},
       {"left_behind", outlook.left_behind()},
       {"kept_bytes", outlook.keeping ? Json(outlook.keeping->bytes) : Json()},
       {"whole_image_seconds_left", outlook.keeping ? or_null(outlook.keeping->time_left) : Json()},
       {"history_seconds", outlook.history ? or_null(outlook.history->reach) : Json()},
       {"mirrored_shards", or_null(outlook.mirrored_shards)},
       {"local_copies", local_copies_of(status)},
       {"shards", shards_of(outlook)},
       {"moves", moves_of(outlook)},
       {"to_rebuild", absences_of(outlook)},
       {"drained_nodes", admin::drained_nodes_in(answers)},
       {"second_copy_lag_seconds", or_null(status.second_copy_lag)},
       {"backlog_bytes", or_null(outlook.backlog_bytes)},
       {"slowest_shard", or_null(status.slowest_shard)},
       {"leader", or_null(status.leader)},
       {"problems", problems},
       {"problem_codes", codes},
       {"unprotected_volumes", status.coverage.unprotected_volumes},
       {"unconfirmed_volumes", status.coverage.unconfirmed_volumes},
       {"pending_volumes", status.coverage.pending_volumes},
       {"unserved_databases", unserved_databases_of(outlook)},
       {"unconfirmed_databases", outlook.unconfirmed_databases},
       {"drill", status.fitness.has_drill},
       {"certificate_seconds_left", or_null(status.fitness.certificate_time_left.transform(
                                        [](auto left) { return left.count(); }))},
       {"silent_etcd_members", or_null(status.fitness.silent_etcd_members)},
       {"bad_blocks", blocks.bad},
       {"bad_blocks_found", blocks.found},
       {"bad_blocks_mended", blocks.mended},
       {"disputed_files", blocks.disputed_files},
       {"bytes_without_checksums", blocks.unknown_bytes},
       {"checksums_seconds_left", or_null(outlook.seen.here.progress.checksums_left)},
       {"scrub_age_seconds", or_null(blocks.scrub_age)},
       {"catch_up_seconds", or_null(progress.time_left)},
       {"drain_bytes_per_second", or_null(progress.drain_rate)},
       {"shipped_bytes_per_second", or_null(progress.shipped_rate)},
       {"wire_bytes_per_second", or_null(progress.wire_rate)},
       {"compared", or_null(progress.compared)},
       {"comparing_seconds_left", or_null(progress.comparing_left)},
       {"bandwidth_cap_bytes_per_second", or_null(outlook.bandwidth_cap)},
       {"survives_one_loss", or_null(outlook.survives_one_loss)},
       {"exposures", outlook.exposures},
       {"databases_down_after_a_loss", or_null(outlook.down_after_a_loss)},
       {"other_site", outlook.there ? standing_of(*outlook.there) : Json()},
       {"health", to_string(verdict.health)},
       {"health_reason", or_null(verdict.reason.text)},
       {"health_code", verdict.reason.text.empty() ? Json() : Json(to_string(verdict.reason.code))},
       {"asked_at_boot_ns", os::to_boottime(answers.asked_at).count()},
       {"answered_at_boot_ns", os::to_boottime(answers.answered_at).count()}});
  if (answers.nodes.empty()) {
    for (const char* field : kFromTheNodes) json[field] = nullptr;
  }
  if (details) {
    json["nodes"] = Json::object();
    for (const auto& [node, answer] : answers.nodes) json["nodes"][node] = json_of(answer);
  }
  return json;
}

}  // namespace tidemark::cli
