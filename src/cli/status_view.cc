#include "cli/status_view.h"

#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "config/quantity.h"

namespace tidemark::cli {
namespace {

using Json = nlohmann::ordered_json;

std::string headline(const admin::SiteStatus& status, const admin::Answers& answers) {
  if (answers.nodes.empty()) return fmt::format("No node of site {} answers.", status.site);
  if (status.role == wire::Role::kDeposed) {
    return fmt::format("Site {} is fenced and takes no writes: {} was promoted.", status.site,
                       status.epoch.source_site());
  }
  if (status.state == admin::State::kUnreplicated) return "Replication is off.";
  const std::string loss = status.lag ? fmt::format("at most the last {} of writes",
                                                    config::format_duration(*status.lag))
                                      : "an unknown amount";
  if (status.is_promotable) {
    return fmt::format("Site {} can be promoted now, and would lose {}.", status.site, loss);
  }
  const std::string lacking = admin::name_a_few(status.shards_without_image);
  if (status.role == wire::Role::kTarget) {
    return fmt::format("Site {} CANNOT be promoted now: it has no good copy of {}.", status.site,
                       lacking);
  }
  if (!lacking.empty()) {
    return fmt::format("Site {} is the source, and is NOT known to be protected: {}.", status.site,
                       lacking);
  }
  return fmt::format("Site {} is the source. A failover now would lose {}.", status.site, loss);
}

Json json_of(const admin::proto::NodeStatus& answer) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  std::ignore = google::protobuf::util::MessageToJsonString(answer, &text, options);
  return Json::parse(text, nullptr, false);
}

}  // namespace

std::string status_as_text(const admin::SiteStatus& status, const admin::Answers& answers) {
  std::string text = headline(status, answers) + "\n\n";
  auto row = [&](std::string_view label, const auto& value) {
    text += fmt::format("  {:<15}{}\n", label, value);
  };
  row("state", to_string(status.state));
  if (!answers.nodes.empty()) {
    row("role", fmt::format("{}, in epoch {}", to_string(status.role), status.epoch.number()));
    row("committed cut", status.committed_cut);
    row("lag", status.lag ? config::format_duration(*status.lag) : "unknown");
    row("backlog", config::format_size(status.backlog_bytes));
    if (!status.slowest_shard.empty()) row("held back by", status.slowest_shard);
    row("nodes", fmt::format("{} of {} answer{}", answers.nodes.size(),
                             answers.nodes.size() + answers.silent.size(),
                             status.leader.empty() ? "" : "; " + status.leader + " leads"));
  }
  for (const std::string& problem : status.problems) row("problem", problem);
  return text;
}

std::string status_as_json(const admin::SiteStatus& status, const admin::Answers& answers,
                           bool details) {
  const bool is_known = !answers.nodes.empty();
  Json json{{"site", status.site},
            {"role", is_known ? Json(to_string(status.role)) : Json("unknown")},
            {"epoch", is_known ? Json(status.epoch.number()) : Json()},
            {"state", to_string(status.state)},
            {"promotable", status.is_promotable},
            {"serving", status.is_serving},
            {"committed_cut", status.committed_cut},
            {"lag_seconds", status.lag ? Json(to_seconds(*status.lag)) : Json()},
            {"backlog_bytes", status.backlog_bytes},
            {"slowest_shard", status.slowest_shard.empty() ? Json() : Json(status.slowest_shard)},
            {"leader", status.leader.empty() ? Json() : Json(status.leader)},
            {"problems", status.problems},
            {"asked_at_boot_ns", answers.asked_at.count()},
            {"answered_at_boot_ns", answers.answered_at.count()}};
  if (details) {
    for (const auto& [node, answer] : answers.nodes) json["nodes"][node] = json_of(answer);
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace tidemark::cli
